# `gateway observations import` fails if its file is in the gateway's data directory

Status: fixed

- **Found by:** the independent test of the fix for [concurrent imports](bug-concurrent-imports-damage-periods.md), which caused it. No release has it.
- **Symptom:** The command waited 30 s, and failed with `farm.sqlite: another process has locked it`.
- **Cause:** It locked the file's directory, which its own database locks for each commit. That also blocked a running gateway's commits.
- **Fix:** A command does not lock its gateway's data directory for the shared files.
- **What failed first:** Nothing.
- **Cost:** Two gateways' imports can still overlap if their shared files are in one gateway's data directory.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_scouting_file_can_be_in_the_data_directory`

# On a read-only disk, a custom trainer's jobs fail

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** Three of four valid uploads got `invalid_update`.
- **Cause:** Each trainer process needed a temporary file for its traceback.
- **Fix:** A non-blocking pipe replaces the file.
- **Test:** `tests/gateway/test_job_outcomes.py::test_trainer_process_starts_without_a_writable_directory`

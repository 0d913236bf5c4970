# `sensor run` never reads the last row of a table of current values that has no final newline

Status: fixed

- **Found by:** the independent test of the fix for [a file's first read](bug-first-read-trusts-incomplete-line.md), which caused it. No release has it.
- **Symptom:** A file with one row per sensor was replaced every 5 s. After 65 s, the gateway had 13 readings of the first sensor, and none of the last.
- **Cause:** The last line counted only after 10 s without a change.
- **Fix:** Once an unterminated file has replaced another, its writer is known to omit the newline, and a sensor's only row is read at once. A final newline, or growth within a line, ends that.
- **What failed first:** Nothing.
- **Cost:** The first such row after a start is still left out if it is replaced within 10 s. If such a writer rewrites the file in place, a read within the last cell takes the truncated value, as in 0.3.0.
- **Test:** `tests/sensor/test_file_hardware.py::test_only_row_is_read_if_each_replacement_omits_the_newline`, `tests/sensor/test_file_hardware.py::test_only_row_after_the_rotation_of_a_growing_file_is_not_read`

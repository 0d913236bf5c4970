# A restart of `sensor run` forgets the row that it read half written

Status: fixed

- **Found by:** the fix for [incomplete lines](bug-incomplete-line-stays-stored.md), and its independent test.
- **Symptom:** The file ended in `8` of `81`, and grew by 199 rows while the sensor was stopped. No check-in had that row again.
- **Cause:** The times of the rows to resend were only in memory.
- **Fix:** The state file has them, from each boot and each job's start. They include the newest row of a file without a final newline.
- **What failed first:** Nothing.
- **Cost:** Such a file uses up to four of the 42 rows of a full check-in. Earlier releases ignore the new key.
- **Test:** `tests/sensor/test_file_hardware.py::test_row_that_was_read_incomplete_is_sent_again_after_a_restart`

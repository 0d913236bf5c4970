# `sensor run` forgets a half-written row of a replaced file, if it stops before its next job

Status: fixed

- **Found by:** the independent test of the fix for [incomplete lines](bug-incomplete-line-stays-stored.md).
- **Symptom:** A replaced file ended in `8` of `81`. The sensor stopped, and returned 199 rows later. No check-in had that row again.
- **Cause:** The times of the rows to resend were saved only with other state, such as at a boot or a job's start.
- **Fix:** They are saved whenever they change, before the rows are sent.
- **What failed first:** Nothing.
- **Cost:** One write of the state file per reload that corrects a row, or finds a new last row without a newline. A failed write is logged, and repeated at the next read.
- **Test:** `tests/sensor/test_file_hardware.py::test_incomplete_row_of_a_replaced_file_is_sent_again_after_a_restart`

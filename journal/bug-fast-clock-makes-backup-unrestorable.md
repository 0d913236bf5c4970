# One round under a fast clock makes the backup unrestorable

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** `cluster restore` refused a right clock as 30 days slow.
- **Cause:** the check protected numbers that rested on the clock, and trusted the leader's last time.
- **Fix:** the check is gone, because the numbers now rest on a [high-water mark](restore-numbers.md).
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_from_under_a_fast_clock_is_restored`

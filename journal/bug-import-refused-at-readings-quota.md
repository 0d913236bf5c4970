# At the quota, every import of readings is refused

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** An hourly import of 42 KiB exited with code 2.
- **Cause:** An import never evicted.
- **Fix:** It evicts like any write. It is refused, whole and with the day that does not fit, only if the eviction reaches one of its own days. A file that repeats a stored day, as a cumulative export does, leaves out its oldest days instead, with a note.
- **Cost:** None known.
- **Test:** `tests/gateway/store/test_writes.py::test_write_at_the_quota_evicts_only_the_oldest_day`, `tests/gateway/store/test_import.py::test_cumulative_export_is_still_imported_at_the_quota`

# On a full disk, `farm quarantine` and `farm release` succeed without updating the high-water mark

Status: fixed

- **Found by:** a sweep of eleven commands over the number of free pages of a tmpfs.
- **Symptom:** both exited with 0. The mark, from which a restore resends quarantines, lacked the quarantined farm or kept the released one.
- **Cause:** the handler for a damaged mark also covered the write.
- **Fix:** a failed write fails the command.
- **Cost:** none. The cluster has the change by then.
- **Test:** `tests/deployment/test_cluster_directory.py::test_quarantine_record_reports_a_full_disk`

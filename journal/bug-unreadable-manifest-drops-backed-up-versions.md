# A backup run that may not read the manifest drops intact versions

Status: fixed

- **Found by:** the independent test of the fixes to backups.
- **Symptom:** the cluster had pruned a version that the backup lacked. Instead of asking for another directory, the run exited with 0, and the backup lost version 0.
- **Cause:** any error in reading the manifest counted as damage, as it once had [for a model](bug-unreadable-file-drops-backed-up-versions.md).
- **Fix:** one function tells damage from other errors for both files.
- **Cost:** backups fail until the permission is corrected.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_drops_no_intact_pruned_version`

# One damaged file of a pruned version stops every later backup

Status: fixed

- **Found by:** the independent test of the operator's tools. No release had it.
- **Symptom:** each run failed with "no replica has model", and `cluster restore` refused the backup.
- **Cause:** a backup [keeps the versions](bug-backup-after-prune-loses-backed-up-versions.md) that the cluster has pruned, and then required one that neither had.
- **Fix:** the backup then starts at the first full copy after the damaged version.
- **Cost:** a run reads those versions twice.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_drops_only_the_pruned_versions_up_to_a_damaged_one`

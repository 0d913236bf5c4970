# After a restore and a prune, a complete backup cannot be updated

Status: fixed

- **Found by:** an independent reading of the code; reproduced on a real pilot. No release had it.
- **Symptom:** "ends at version 2, and the cluster has pruned the versions before 1000007: choose another directory".
- **Cause:** the check took the numbers that a restore skips for versions that the backup had missed.
- **Fix:** it looks up the newest pruned version in the round records.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_keeps_its_versions_after_a_prune`

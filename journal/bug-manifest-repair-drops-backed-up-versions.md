# The repair of a damaged manifest drops the intact versions that the cluster has pruned

Status: fixed

- **Found by:** the independent test of the fixes to restores.
- **Symptom:** after `model prune` and a run that repaired the manifest, a restore lacked versions 0 to 2, whose files the backup held.
- **Cause:** only the previous manifest stated the backup's oldest version. Without it, the run took the cluster's.
- **Fix:** that run keeps every version from the first full copy after which no file is missing or damaged.
- **Cost:** it reads those versions twice.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_drops_no_intact_pruned_version`

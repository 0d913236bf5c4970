# The backup that follows `model prune` makes its own older versions unrestorable

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** after a restore, a version whose blob was in the backup could not be exported.
- **Cause:** the manifest took over the cluster's pruning.
- **Fix:** it keeps the earlier manifest's. If the cluster has pruned a version that the directory never got, the command asks for another directory.
- **Cost:** a restore from that directory serves the pruned versions again.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_keeps_its_versions_after_a_prune`

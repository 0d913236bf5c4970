# A repeated backup never repairs a damaged manifest

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** after one flipped bit, every later backup exited 2.
- **Cause:** the old manifest was the only proof that the directory belongs to this cluster.
- **Fix:** without it, every round record in the directory must be in the cluster's history.
- **Test:** `tests/deployment/test_repeated_restores.py::test_backup_repairs_a_damaged_manifest_only_of_its_own_cluster`

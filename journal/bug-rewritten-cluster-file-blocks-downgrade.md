# After going back to 0.1.0, its commands refuse the cluster directory

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** After an upgrade, a growth and the restore of the old backup, `certificate revoke` of 0.1.0 failed on the unknown field `precision_bits` in `cluster.toml`.
- **Cause:** Recording the members rewrote the whole file, with the defaults of every newer setting.
- **Fix:** Only `replicas` and `partition_count` are replaced. The advice to go back to a copy of the cluster directory is gone, because that copy lacks the later revocations.
- **What failed first:** Nothing.
- **Cost:** None. Release 0.1.0 still accepts only one or three replicas.
- **Test:** `tests/deployment/test_growth_bundles.py::test_change_of_members_adds_no_setting_that_an_earlier_release_would_refuse`

# Replicas that `restore --alone` removes keep their access

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** a removed replica read the model and wrote a blob, and `certificate renew` went on renewing it.
- **Cause:** the restore knows names but no serial numbers, and workers refused only by serial number.
- **Fix:** workers refuse a removed name. Completing the restore revokes its certificates in the authority and on the cluster.
- **Test:** `tests/deployment/test_repeated_restores.py::test_restore_alone_revokes_the_other_replicas`

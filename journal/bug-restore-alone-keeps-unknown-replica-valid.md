# `restore --alone` does not revoke a replica that was added while the survivor was down

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** the lost replica's certificate still read the model, and the next `replica add` handed out its bundle again.
- **Cause:** only the names in the survivor's own list were removed, and so revoked.
- **Fix:** completing a restore revokes every replica that is no member, and until then workers serve only members. `replica add` never reuses a name that the authority has revoked.
- **What failed first:** the backup's list is not enough: the replica may have been added after the backup.
- **Test:** `tests/deployment/test_repeated_restores.py::test_restore_alone_follows_the_changes_that_the_replica_missed`

# `restore --alone` into another authority takes the backup's partition count

Status: fixed

- **Found by:** a lead from reading the code, reproduced on real processes.
- **Symptom:** a cluster that was created with 1 partition started with the backup's 2. No release had it.
- **Cause:** a replica with the same name and address looked like [one that had missed a growth](bug-restore-alone-after-missed-growth-strands-gateways.md).
- **Fix:** the manifest has a digest of the root certificates, and the backup's member list is ignored if it differs from the replica's.
- **What failed first:** rejected on paper: comparing the authority's age with the backup's, since a backup may follow `cluster init`.
- **Cost:** one field, which earlier releases ignore. A manifest that release 0.3.0 wrote lacks it, and still counts as the same authority's, because too few partitions would cut off gateways.
- **Test:** `tests/deployment/test_repeated_restores.py::test_restore_alone_follows_the_changes_that_the_replica_missed`

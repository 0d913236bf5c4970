# A replica that was suspended during a restore serves its old version

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** After version 1047 was fetched, new gateways got version 2. The replica never rebuilt.
- **Cause:** Its workers moved to a peer's etcd, which belonged to the new cluster. That cluster's revisions were lower, so each incremental read was empty and confirmed the old view.
- **Fix:** A response and its witness must have the cluster id of the replica's own member. A supervisor restarts its gate when a majority has another id. See [etcd witnesses](etcd-witnesses.md).
- **Test:** `tests/supervisor/test_untrusted_members.py::test_replica_that_was_suspended_during_a_restore_is_rebuilt`, `tests/storage/test_etcd_witness.py::test_members_of_another_cluster_confirm_nothing`

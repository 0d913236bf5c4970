# A replica whose etcd has stalled counts as ready, so a removal stops the cluster

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** with the etcd process of one of three replicas paused, `status` promised one more tolerated failure. The removal of a healthy replica then left two voters, one of them paused, and nothing could undo it.
- **Cause:** the workers move on to a peer's member, so their health showed nothing. The steps of a change used only their progress.
- **Fix:** a supervisor whose own member has failed three reads in a row reports that, and its replica is not ready. Because that takes seconds, an etcd member is also removed only right after a majority of the others has applied a write.
- **What failed first:** nothing.
- **Cost:** one more read of etcd per replica every 2 s.
- **Test:** `tests/supervisor/test_stalled_member.py::test_replica_with_a_paused_etcd_member_counts_in_no_majority`

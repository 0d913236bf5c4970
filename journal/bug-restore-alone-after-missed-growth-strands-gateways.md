# `restore --alone` on a replica that missed `cluster grow` cuts off most gateways

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** the restored cluster had 1 partition instead of 3, and a gateway of partition 2 tried that closed port for ever.
- **Cause:** the restore took the member list only from the bundle, and a gateway learned a new list only from its own partition.
- **Fix:** `--alone` takes the backup's list if it is newer and has this replica. A restore may still lower the count, so a gateway that gets no reply for 20 s asks partition 0 of each replica for the list.
- **Cost:** in an outage, a gateway outside partition 0 tries one more connection to each replica every 20 s.
- **Test:** `tests/deployment/test_repeated_restores.py::test_restore_alone_follows_the_changes_that_the_replica_missed`, `tests/client/test_gateway.py::test_gateway_of_a_closed_partition_gets_the_list_from_partition_0`

# Three kinds of fault never moved etcd's leader

Status: fixed

- **Found by:** the independent review of the changed fault tests, when the test of the missing fence hung with proxies.
- **Symptom:** no test failed. But a disk from before a restore got no six elections, and neither a slow replica nor one with a flipped bit was made etcd's leader first.
- **Cause:** the harness called etcd on the replicas' port, where the proxy closes a connection from any other process. Each fault ignored the error, as if another fault had stopped a member.
- **Fix:** the harness uses the clients' port, and the schedule with two restores asserts that the leader has moved.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/faults/test_restore_schedule.py::test_promises_hold_and_no_round_is_abandoned_with_a_disk_from_before_restore`

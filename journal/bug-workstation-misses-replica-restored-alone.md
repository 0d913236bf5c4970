# Commands do not find a replica without etcd that was restored alone

Status: fixed

- **Found by:** following [Scale out](../docs/how-to/scale-out.md#failures) on six real replicas, after killing all voters.
- **Symptom:** the sixth replica was restored with `--alone` and ran, but `certificate revoke`, the guide's next step, reached no replica for three minutes. The cluster stayed paused.
- **Cause:** a command asks only the voters of its list. The existing test first called `wait_until_ready`, which asks every member, and so stored the newer list.
- **Fix:** before it gives up, a client of a cluster with groups asks every member for a newer list.
- **Rejected:** asking after each failed pass. A frozen member would then add seconds to every poll of a rollback, which needs a gap between rounds.
- **Limit:** a gateway knows its group and three other voters. With the sixth replica restored, the other groups' gateways stayed away and blocked `replica add`, until they got the operator's `members.json`. With the third, all returned. The guide now says both.
- **Test:** `tests/end_to_end/test_groups.py::test_groups_keep_every_update_through_failures_a_split_and_a_restore`

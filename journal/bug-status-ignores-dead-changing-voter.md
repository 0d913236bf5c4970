# `status` promises a tolerated failure while a joining or leaving replica is dead

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** three ready replicas of four etcd voters were said to tolerate one more failure.
- **Cause:** only the majorities of the blobs were counted.
- **Fix:** etcd's majority counts too.
- **Cost:** while a fourth or sixth replica is still a learner, the figure is one too low.
- **Test:** `tests/supervisor/test_member_steps.py::test_dead_replica_that_may_vote_counts_as_a_failure`

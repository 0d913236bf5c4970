# After an announcement that takes seconds to commit, jobs can start that long before the opening that `status` shows

Status: fixed

- **Found by:** the independent record of clients' requests, on five replicas and overloaded cores. It showed in one round.
- **Symptom:** No replica answered for about 3 s as a round was announced. Two replicas first gave the scheduled opening, and then all gave one 2.4 s later. Three of 524 jobs started between the two. The round published, and its recorded opening is the earlier one.
- **Cause:** By reading: a worker ignores an age of the `round` value that exceeds the time since its last linearizable read by over 1 s, and takes it as zero. So the cluster's clock steps back by the commit's delay. A gateway can keep the earlier time.
- **Fix:** If the wall clock and the worker's own time agree on the age within 1 s, it may exceed the read's bound by up to 10 s.
- **What failed first:** The first idea also required that the worker's time is no estimate, which left a worker that had just started stepping back.
- **Cost:** A worker that started with a wall clock under 10 s ahead keeps that error until the leader next writes its time, instead of until the next value of `round`. Only the unit test has shown the fix.
- **Test:** `tests/coordinator/state/test_takeover.py::test_cluster_clock_does_not_step_back_after_a_slow_commit`

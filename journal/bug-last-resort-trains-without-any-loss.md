# A nearly empty battery trains in most rounds, although no job is ever lost

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** a battery at 1% got a job in 4 of 5 rounds, beside a quorum of full ones.
- **Cause:** the healthy sensors were discounted by the default success rate of offloads, 0.9, and any fraction of a lacking update took a last resort.
- **Fix:** only measured losses discount them, and less than half an update does not count as lacking.
- **Cost:** a round with exactly a quorum of healthy sensors has no spare job, so its first loss is replaced later.
- **Test:** `tests/planner/test_reachability.py::test_last_resort_gets_no_job_beside_a_quorum_of_sensors_that_lose_none`

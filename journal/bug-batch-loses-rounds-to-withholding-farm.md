# Under policy `batch`, one farm that withholds its updates stops every round

Status: fixed

- **Found by:** fault schedule 21006.
- **Symptom:** 24 rounds in a row were abandoned, the last six with 130 jobs and 87 to 94 updates of 100.
- **Cause:** `batch` planned once, and one farm's share exceeds its margin.
- **Fix:** `batch` has the floor of `incremental`: its other sensors poll, and replace lost jobs. The liveness check no longer exempts it.
- **What failed first:** learning each farm's losses across rounds was rejected without a trial: a farm could withhold every second round.
- **Cost:** one more poll per sensor without a job. In `hulda` (simulated, seeds 1 and 2), 0.905 J per update instead of 0.891, at the same delay.
- **Test:** `tests/planner/test_farm_limit.py::test_batch_replaces_the_jobs_of_a_farm_that_withholds_its_updates`

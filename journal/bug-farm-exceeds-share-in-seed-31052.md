# One farm supplies most of a version beside enough eligible sensors

Status: fixed

- **Found by:** fault schedule 31052 (policy `batch`, three partitions).
- **Symptom:** one farm of seven had 61 updates at a quorum of 100, beside 131 eligible sensors.
- **Cause:** by reading, since that run's record is gone: any estimated shortfall, however small, removed the limit altogether. In the test below, a farm that had to supply at most 51 jobs got 130.
- **Fix:** the limit [rises only as far as needed](bug-small-quorum-lifts-farm-limit.md). The schedule passed its one run after the fix. It was not run before it, and depends on timing. A partition that stalls for long still raises the limit by its whole part.
- **Test:** `tests/planner/test_farm_limit.py::test_limit_rises_only_by_what_the_other_farms_cannot_supply`

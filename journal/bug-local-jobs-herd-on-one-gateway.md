# Local jobs all queue at one gateway, and every round is abandoned

Status: fixed

- **Found by:** the independent test of the record of clients' requests under load.
- **Symptom:** 14 jobs at one gateway and none at its sibling, for a quorum of 20.
- **Cause:** a local job had one gateway, that of its shortest airtime.
- **Fix:** admission tries the farm's other gateways for a local job too, and [the schedule](reachable-quorum.md) counts them.
- **Cost:** see [the schedule](reachable-quorum.md).
- **Test:** `tests/planner/test_reachability.py::test_local_jobs_that_exceed_one_channel_use_the_sibling`

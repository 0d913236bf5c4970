# With a small quorum, one honest farm supplies every update

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** one farm of six got all 9 jobs for a quorum of 5.
- **Cause:** the limit was rounded down, the margin for losses then did not fit, and the limit was removed altogether.
- **Fix:** the limit rises by the jobs that the quorum and its margin need, less one for the rounding. Each partition tells the others what a limit 1, 2, 4... higher would add.
- **What failed first:** raising it by each partition's own counts alone gave a farm 2 jobs of 5 with three partitions.
- **Cost:** a partition's forecast has one more field, which is empty while no farm is at its limit.
- **Test:** `tests/planner/test_farm_limit.py::test_small_quorum_keeps_the_limit`

# One start with a fast clock releases a primary cell's allowance

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** after a replica had started once with its clock 200 days fast, a cell on its first day had a budget of 2,191 J instead of 9.6 J.
- **Cause:** the cluster clock keeps a step, and the battery table credited it as elapsed life.
- **Fix:** if the owner's clock has started or stepped since a sensor's previous report, the owner logs `max_elapsed_s` with the report: the time since the step, plus a period for each round since that report and one more. No more than that is released.
  The remaining life still follows the cluster's date, so while that date is wrongly past a cell's service life, the cell is treated like any other battery.
- **What failed first:** rejected by reasoning: releasing by the fall of the remaining life, which is just as wrong while the clock is fast.
- **Cost:** the share of an outage of the cluster is spread over the remaining life instead of being released at once. One more column in the log's reports.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_step_of_the_clock_releases_no_allowance`

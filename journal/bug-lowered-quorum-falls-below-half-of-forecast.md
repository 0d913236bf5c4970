# A small, scarce fleet's quorum falls far below half of its forecast

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** Simulated, a quorum went 12, 2, 12 although the forecast was 9 updates. The manual promises about half at least. It has not been shown on real processes.
- **Cause:** The margin for losses was subtracted after the limit of one half.
- **Fix:** The limit applies after the margin. The quorum still alternates in a scarce fleet, since it must return to `quorum` whenever the forecast reaches that.
- **What failed first:** Nothing.
- **Cost:** In 160 random simulated fleets of 24 rounds, quorums below half of both neighbours fell from 383 to 205, and published rounds went from 3,684 to 3,689. `solar` with seeds 701 and 702 publishes 547 rounds instead of 549, and its p99 delay is 266 s instead of 258 s. `mixed_batteries`, `tiny` and 40 random scenarios publish as many rounds as before.
- **Test:** `tests/planner/test_next_quorum.py::test_falling_forecast_of_a_small_fleet_lowers_the_quorum_to_half_of_it_at_most`

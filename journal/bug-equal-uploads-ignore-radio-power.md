# Among equally long uploads, the planner does not always choose the cheaper radio

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** `plan` on 100 sensors with equal links and different `tx_power_w` chose offloads of up to 0.023 J, and left out the four cheapest, of 0.004 J or less. No budget is exceeded.
- **Cause:** A gateway's slots and cores are ranked by airtime alone. The price chooses only among the jobs that finish in time in that order.
- **Fix:** If `tx_power_w` differs, sensors are ranked again by energy, and a gateway keeps that order if as many jobs finish by the target. `incremental` lowers its price to that order's, and takes the dearer jobs out of the predicted queues.
- **What failed first:** A price from the jobs that finish by the expected end was infinite, as they do not cover the margin. Applied while sensors were still unknown, the rule made a first round take up to 71 s instead of 23 s, so it now waits until the fleet is known.
- **Cost:** None with equal radios. Simulated with powers that differ fivefold, as means of 16 seeds: in `quorum_at_capacity`, an update took 0.123 J instead of 0.130 J, the median round 30.6 s instead of 30.7 s, and the 99th percentile 44.1 s instead of 41.2 s.
  `demo` saved no energy, and took 5.41 messages per sensor instead of 4.93. It remains a heuristic: only two orders are tried.
- **Test:** `tests/planner/test_cheapest.py::test_cheap_radios_win_among_equally_long_uploads`

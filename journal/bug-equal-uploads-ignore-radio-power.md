# Among equally long uploads, the planner does not always choose the cheaper radio

Status: open

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** `plan` on 100 sensors with equal links and different `tx_power_w` chose offloads of up to 0.023 J, and left out the four cheapest, of 0.004 J or less. No budget is exceeded.
- **Cause:** A gateway's slots and cores are ranked by airtime alone. The price chooses only among the jobs that finish in time in that order.
- **Fix:** None yet. Left to try: rank again by price, and keep that order if as many jobs finish by the target.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/planner/test_cheapest.py::test_cheap_radios_win_among_equally_long_uploads`

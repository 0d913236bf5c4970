# One start of a replica with a fast clock takes a primary cell's surplus for good

Status: fixed

- **Found by:** the independent test of the farm's fixes.
- **Symptom:** After a start with a clock 10 years fast, a new cell at 99% had a budget of 0 J and the state `no_surplus`. In release 0.3.0, it recovers when its gauge falls.
- **Cause:** The step counted as idle use, and [no reading resets that count any more](bug-small-gauge-dip-overspends-cell.md).
- **Fix:** Idle use is counted for the time that also shortens the life. The rest of a real outage stays in the remaining life, so its idle use is still set aside.
- **Cost:** None.
- **Test:** `tests/coordinator/state/test_cell_dates.py::test_step_of_the_clock_is_not_counted_as_idle_use`

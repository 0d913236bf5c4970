# One small dip of a stuck gauge erases the count of a primary cell's jobs

Status: open

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** a 100 J cell whose gauge read 100%, and once 99%, got jobs of 160 J; without the dip, 80 J. Release 0.3.0 does the same.
- **Cause:** any new lowest reading sets `counted_j` to 0. [The bound after a dip](bug-restarted-count-overspends-stuck-cell.md) applies only if the gauge then rises by more than a step plus 5%.
- **Fix:** none. Left to try: at a fall, lower the count only by the fall. That is safe, but never releases what a cell has saved against its estimates, and its effect on a fleet has not been measured.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_cell_with_a_stuck_gauge_lasts_its_service_life_although_its_count_starts_again`

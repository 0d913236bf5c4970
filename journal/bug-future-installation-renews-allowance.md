# An `installed_on` in the future restarts a cell's count, again at each change of gateway

Status: fixed

- **Found by:** the independent test of the fixes to cells and to the operator's tools.
- **Symptom:** On real processes, one of two gateways had a date three days ahead. A cell with an allowance of 29.7 J a day got seven jobs of 20 J in 36 s.
  In the battery table alone, a mistyped year that was corrected a day later let a 1,500 J cell with a stuck gauge use 2,250 J.
- **Cause:** With [the earlier fix](bug-changed-service-life-restarts-cell-count.md), such a date started a count, and the next report with another date made the table forget it.
- **Fix:** A date more than a day ahead starts no count and is not stored. It starts one when it comes.
- **What failed first:** Nothing.
- **Cost:** A cell that was replaced under a date in the future keeps the former cell's count until the date comes or is corrected.
- **Test:** `tests/coordinator/state/test_cell_corrections.py::test_installation_date_in_the_future_keeps_the_count`, `tests/coordinator/state/test_cell_corrections.py::test_replacement_that_was_declared_in_advance_starts_a_count_on_its_date`

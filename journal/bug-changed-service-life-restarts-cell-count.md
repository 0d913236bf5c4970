# A longer `service_life_days`, or two gateways with different `installed_on`, restart a cell's count

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** On real processes, cells with 60 J left had budgets of 86 J after a longer life was imported, and 99 J after a check-in at a sibling with an earlier date.
- **Cause:** A cell counted as new whenever its life ended a day later than in the previous report. A replacement whose life ended no later did not.
- **Fix:** A cell is new if its installation is a day later than any declared so far, apart from a date in the future. An extension spreads the unspent allowance over the added time. A gateway of 0.3.0 declares only the end, so the former rule applies to it.
- **What failed first:** Nothing.
- **Cost:** One more column in a checkpoint. A count that started late in a life that was declared too short keeps its assumed use: in the battery table alone, a cell used 500 of its 1,500 J. A correction cannot be told from a real extension.
  A date in the future [still restarted the count](bug-future-installation-renews-allowance.md).
- **Test:** `tests/coordinator/state/test_cell_corrections.py::test_extended_service_life_keeps_the_count`, `tests/coordinator/state/test_cell_corrections.py::test_gateways_with_different_installation_dates_do_not_renew_the_allowance`

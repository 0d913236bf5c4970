# Correcting `battery_capacity_j` takes a primary cell's surplus for good, or erases its count

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** On real processes, four cells with 60 J left had budgets of 0, 20, 20 and 100 J after a correction. `explain` showed one losing 19 MJ a day.
- **Cause:** [The earlier fix](bug-lowered-capacity-erases-cell-count.md) scaled the readings only down, and took a gauge step to mean a gauge in percent. The assumed even use stayed in joules of the wrong capacity, and the trend took the change for a loss.
- **Fix:** Readings and their trend are scaled both ways, if the new reading has changed with the capacity. The even use is stored as a fraction of the capacity, apart from the count.
- **What failed first:** Nothing.
- **Cost:** One more column in a checkpoint. A report does not state its unit, so a gauge that dips or spikes in the very report of the change can be misjudged.
- **Test:** `tests/coordinator/state/test_cell_corrections.py::test_cell_uses_its_real_charge_after_a_wrong_capacity`, `tests/coordinator/state/test_cell_corrections.py::test_corrected_capacity_is_no_loss_of_charge`

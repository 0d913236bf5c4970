# One spike of a stuck gauge erases the count of a cell that was installed half full

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** On real processes, a cell with 60 J left had a budget of 98 J after one reading of 100%. In the battery table alone, a 1,500 J cell got jobs of up to 2,985 J.
- **Cause:** Any reading raised the highest one, from which the count runs.
- **Fix:** A higher reading counts only once such readings have lasted a day longer than the others. A gauge that is too high for most of the time still overstates the charge: it cannot be told from one whose first readings were too low.
- **What failed first:** Rejected by reasoning: never exceeding the first reading, since one in a frost, or one of 0, would limit the cell for life.
- **Cost:** After a low first reading, the allowance recovers a day later. One more column in a checkpoint. `mixed_batteries`, simulated with two seeds, is unchanged to three digits.
- **Test:** `tests/coordinator/state/test_cell_corrections.py::test_spike_of_a_stuck_gauge_returns_no_energy`, `tests/coordinator/state/test_cell_corrections.py::test_cell_recovers_from_low_first_readings`

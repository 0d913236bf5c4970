# Lowering `battery_capacity_j` erased the count of a primary cell with a stuck gauge

Status: fixed

- **Found by:** the independent review of the fixes to cells, by reading.
- **Symptom:** In the battery table alone, a 3,000 J cell that was declared with 6,000 J for 20 of 100 days was overspent.
- **Cause:** The smaller reading in joules looked like a fall of the gauge, which covered the count.
- **Fix:** The stored readings of a gauge in percent shrink with the capacity.
- **What failed first:** The first fix [locked out other cells](bug-corrected-capacity-locks-out-cell.md). The same review noted that [a gauge's spike erases the count](bug-gauge-spike-erases-cell-count.md).
- **Cost:** None.
- **Test:** `tests/coordinator/state/test_cell_dates.py::test_corrected_capacity_keeps_the_count_of_a_cell`

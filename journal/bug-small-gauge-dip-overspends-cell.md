# One small dip of a stuck gauge erased the count of a primary cell's jobs

Status: fixed

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** a 100 J cell whose gauge read 100%, and once 99%, got jobs of 160 J; without the dip, 80 J. Release 0.3.0 does the same. A large dip did so too, for a cell that was installed half full, or behind a gateway of 0.3.0.
- **Cause:** any new lowest reading, and any recovery of the gauge, started the count again.
- **Fix:** a second count runs from the highest reading, and no reading resets it. The charge is the lower of the two bounds.
- **What failed first:** rejected by reasoning: lowering the one count by each fall, which a dip deeper than the count still erases; and trusting a gauge after several falls, since a gauge that falls slowly looks like a cell whose declared costs are too high.
- **Cost:** what a cell saves against its declared costs is no longer released. In the battery table alone, a 30 kJ cell with an exact gauge gets jobs of 17,736 J in five years, and ends with 2,628 J, most of it set aside for retries. It got 19,983 J before, or 39,477 J if jobs cost half of their estimate. Two more columns in a checkpoint.
- **Test:** `tests/coordinator/state/test_measurement_times.py::test_no_sequence_of_readings_returns_the_energy_that_a_cell_has_used`

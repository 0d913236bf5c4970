# The restart of a full primary cell nearly triples its prices

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** after one job of 2.03 J and a restart, a new 30 kJ cell had `cost_scale` 2.74.
- **Cause:** the test for a brown-out took a cell's allowance for what its battery held. It was written twice.
- **Fix:** one function makes that test, with a cell's real charge. A scale that was already learned decays as before.
- **Cost:** none.
- **Test:** `tests/planner/ledger/test_energy.py::test_reboot_of_a_full_cell_with_a_small_allowance_is_no_brownout`

# A firmware update with another `train_j` locks a sensor out for about 700 rounds

Status: fixed

- **Found by:** the independent test of the planner and its budgets.
- **Symptom:** after a restart with `train_j` 3 instead of 2, a sensor with a 6 J store had `cost_scale` 2.96, and got no further job.
- **Cause:** a changed profile reset the scale, but kept the last measurement and the old job's estimate. The reboot was then learned as a brown-out, and its ratio applied to the new profile.
- **Fix:** a changed cost also discards that measurement and estimate.
- **Cost:** the one job before a change of profile teaches nothing.
- **Test:** `tests/planner/ledger/test_energy.py::test_reboot_with_a_changed_declaration_is_no_brownout`

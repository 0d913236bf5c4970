# Offline, a sensor whose slice grows to the whole model is predicted with another variety's block

Status: fixed

- **Found by:** the independent test of budgets and the planner.
- **Symptom:** On real processes, a risk was 0.895 during the outage, but 0.804 before and 0.819 after it, all with one version.
- **Cause:** [The earlier fix](bug-offline-slice-change-blanks-risks.md) used the slice's cached blocks, and a block weighs more the fewer there are.
- **Fix:** A slice that is not wholly cached uses block 0 alone.
- **What failed first:** Nothing.
- **Cost:** Until the fetch, such a sensor also lacks its former variety's block.
- **Test:** `tests/gateway/forecast/test_changed_slices.py::test_partly_cached_whole_model_is_not_predicted_with_the_block_of_another_variety`

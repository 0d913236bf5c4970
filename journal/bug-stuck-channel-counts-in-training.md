# A stuck hygrometer's values train the model

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** Rounds published from four days of one value, and the risk was 0.74 instead of 0.5.
- **Cause:** Jobs, scores and corrections screened only each observation's window, which is shorter than a stuck run.
- **Fix:** All three read through `read_screened_windows`, which screens each window with three days of stored rows on both sides. Uploads and the file of `model predict` get the same context.
- **What failed first:** Rejected: one day of context, which misses a run that ends at a window's first row.
- **Cost:** A separate window reads seven days instead of one.
- **Test:** `tests/gateway/forecast/test_plot_history.py::test_stuck_values_count_as_missing_in_the_corrections`, `tests/gateway/jobs/test_own_rows.py::test_job_gets_no_stuck_value_from_the_store`, `tests/gateway/jobs/test_own_rows.py::test_observation_with_only_stuck_values_is_not_scored`

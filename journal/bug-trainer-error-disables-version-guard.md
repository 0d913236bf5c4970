# A trainer's error on one plot lets a bad version into the farm's forecast

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** After a rollback to version 0, another plot fell from 0.84 to 0.0 with no error.
- **Cause:** One exception or NaN dropped all losses and corrections, and a version without losses was accepted. One exception also dropped every pending score.
- **Fix:** Losses and errors are per plot (`PlotFailures`), and versions are compared on the plots where both work. A version is held, with the reason, if only it fails on a plot, or if errors leave under 8 observations. A plot without its correction has no risk. An error of only the served version is retried once.
- **Cost:** With 8 or more observations and an `evaluate_slice` that always fails, the forecast stays on its first trained version.
- **Test:** `tests/gateway/forecast/test_failures.py::test_error_on_one_plot_leaves_the_check_and_the_corrections_of_the_others`, `tests/gateway/forecast/test_failures.py::test_version_that_cannot_be_checked_is_not_served`, `tests/gateway/forecast/test_failures.py::test_transient_error_lets_no_bad_version_pass`, `tests/gateway/jobs/test_own_rows.py::test_trainer_error_costs_only_the_scores_of_its_plot`

# If `fit_corrections` times out for the whole farm, a plot without observations shows an uncorrected risk

Status: fixed

- **Found by:** a review of the gateway's fixes.
- **Symptom:** The scouted plots had the error and no risk. The unscouted one had 0.5 and no error.
- **Cause:** Only plots with examples were marked, but the others depend on the farm's correction too.
- **Fix:** A failure of the whole fit is every plot's error.
- **Cost:** None.
- **Test:** `tests/gateway/forecast/test_failures.py::test_unscouted_plot_has_no_risk_if_the_fit_of_the_whole_farm_times_out`

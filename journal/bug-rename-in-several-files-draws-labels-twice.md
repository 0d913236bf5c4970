# A renamed plot keeps only the draws of its first scouting file

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes with `label_epsilon = 1`, a renamed plot's results came in two files. Jobs got another label for 8 of 32.
- **Cause:** [The fix for renamed plots](bug-renamed-plot-draws-labels-twice.md) compared values also for the rows that it had confirmed. Those have none, so they counted as different, and the second import deleted all pending rows.
- **Fix:** Only pending rows are compared. Also, a plot whose own results a job may have had keeps their draws when it gets another plot's sensor. Only a test showed that case. [A later rule](bug-corrected-plot-reveals-equal-results.md) replaced the comparison of values.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_renamed_plot_has_labels_for_later_results_only`, `tests/deployment/sensors/test_scouting_files.py::test_plot_keeps_its_labels_when_it_gets_the_sensor_of_another`

# A rename that also corrects one result randomizes all of them again

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes with `label_epsilon = 1`, jobs got another label for 10 of 32 results, of which one had changed.
- **Cause:** [The fix for renamed plots](bug-renamed-plot-draws-labels-twice.md) took any differing value for another plot. The imports of the two cases are identical.
- **Fix:** Neither draw is safe, so jobs and scores do not get the new id's results at the times for which a job may have had the former id's. `<farm>.labels.json` takes that to other gateways, and both imports print a note. An import of the former values confirms a rename, after which they can be corrected. [A later rule](bug-corrected-plot-reveals-equal-results.md) replaced the comparison of values.
- **What failed first:** Rejected: inheriting the draws of the equal rows alone. Between two plots, a differing label would then prove a differing result.
- **Cost:** If a corrected `plot_id` takes a plot's last sensor to a plot that never had one, the days on which both were scouted are lost to training. The sensor may sit out until the next result. The forecast's corrections still use all, and `label_epsilon = inf` withholds nothing.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_corrected_plot_id_does_not_reveal_whether_both_plots_have_equal_results`

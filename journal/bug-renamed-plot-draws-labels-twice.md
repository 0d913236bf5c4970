# Renaming a plot randomizes all its results again

Status: fixed

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** After the documented rename, jobs got another label for 7 of 32 results, also on a replacement. Two independent draws double a result's epsilon. The results were also scored again, by versions that had trained on them.
- **Cause:** A draw is a function of the plot's id.
- **Fix:** When a plot loses its last sensor to a plot that had none, the gateway lists the results that a job may have had. If the new plot has the same values at all the times that both have, those results keep the former id's draws and epsilons, and get no second score. `<farm>.labels.json` takes the former id to other gateways.
- **What failed first:** Rejected: always inheriting the draws. A corrected `plot_id` looks like a rename, and two plots with equal draws reveal where their results differ. Also rejected: withholding those results, which would make the sensors sit out after each correction.
- **Cost:** One more table in `farm.sqlite`. Results with a differing value are [now withheld](bug-rename-with-correction-draws-labels-twice.md). The comparison [leaked, and was replaced](bug-corrected-plot-reveals-equal-results.md) by a rule that withholds a renamed plot's earlier results.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_renamed_plot_gets_no_second_labels_and_is_not_scored_again`, `tests/deployment/sensors/test_scouting_files.py::test_renamed_plot_gets_no_second_labels_on_a_replacement`

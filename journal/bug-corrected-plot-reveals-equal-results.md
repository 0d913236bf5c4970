# A corrected `plot_id` reveals whether both plots have the same results

Status: open

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes, a plot's only sensor was corrected to another plot with the same 32 results, and kept all 32 labels. With one differing result it gets none of them. So whoever sees the updates learns whether the plots agree on all common days, and from all results but one, the last.
- **Cause:** [The fix for renamed plots](bug-renamed-plot-draws-labels-twice.md) tells a rename from a correction by the true values.
- **Fix:** None yet. Left to try: never inherit a draw, and always withhold those results, which takes every renamed plot's history from training.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_corrected_plot_id_does_not_reveal_whether_both_plots_have_equal_results`

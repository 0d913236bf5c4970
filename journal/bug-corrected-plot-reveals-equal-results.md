# A corrected `plot_id` reveals whether both plots have the same results

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes, a plot's only sensor was corrected to another plot with the same 32 results, and kept all 32 labels. With one differing result it gets none of them. So whoever sees the updates learns whether the plots agree on all common days, and from all results but one, the last.
- **Cause:** [The fix for renamed plots](bug-renamed-plot-draws-labels-twice.md) tells a rename from a correction by the true values.
- **Fix:** No draw is inherited, and no value is compared. The gateway stores, for each sensor, the plot id under which it first had each period, up to that plot's newest result. A result has a label only if one of its plot's sensors had that time on this plot id, or none had it on another. A new sensor takes over its plot's periods. The draws are those of 0.3.0.
- **What failed first:** Rejected on paper:
  - Keying the draw on the sensor, or on a plot's first name: a correction then gives two plots one draw, which reveals where they differ.
  - Giving jobs the former plot's labels: after a correction they are another plot's.
  - A record per sensor and result: it grows with their product. Periods take one row per sensor and change, but also withhold days on which only one of the plots was scouted.
- **Cost:** A renamed plot's history is lost to training and scores, and its sensors may sit out until the next result. The same holds for a plot that has only sensors from other plots. The former `plot_id` brings it back. The forecast's corrections still use all, and a gateway that has always had `label_epsilon = inf` withholds nothing.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_corrected_plot_id_does_not_reveal_whether_both_plots_have_equal_results`, `tests/deployment/sensors/test_scouting_files.py::test_result_has_a_label_only_under_the_first_plot_id_of_a_sensor`, `tests/deployment/sensors/test_scouting_files.py::test_new_sensor_gets_the_labels_that_its_retired_predecessor_had`, `tests/deployment/sensors/test_scouting_files.py::test_store_of_an_earlier_release_keeps_its_labels_until_a_rename`

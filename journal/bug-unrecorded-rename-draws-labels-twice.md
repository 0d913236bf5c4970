# A gateway that never had a plot's former name can randomize its results again

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes with `label_epsilon = 1`, a new gateway gave another label for 17 of 32 results if the first one had imported the renamed results before the sensors, and for 14 if it had never seen the new name. A second draw doubles a result's epsilon.
- **Cause:** A rename is detected in `farm.sqlite`, and reaches `<farm>.labels.json` only with that gateway's next import of observations. From the code, it is also not detected if the new name is in use, as when plots are renumbered or a plot's sensors are renamed in two imports.
- **Fix:** No rename is detected any more. Every import of observations merges [the sensors' periods](bug-corrected-plot-reveals-equal-results.md) with those in `<farm>.labels.json`, so the file has the former name before any rename. Its entries only grow and take precedence, so a gateway with the former name reverses nothing, and keeps the history that it had. Renumbered plots, a reused name and a rename in two imports fall under the same rule.
  [A plot that got its first sensor after the last import](bug-sensor-enrolled-after-import-hides-rename.md) is missing from the file, so the sensor directory has a copy.
  Two cases equal ordinary use unless values are compared. Results that are renumbered before their sensors equal corrections. A plot with a new name and only new sensor ids equals a new plot.
- **What failed first:** Rejected: listing values in the file, because comparing them is the other leak.
- **Cost:** That of the rule, and one entry per sensor in the file. A wrong `plot_id` on one gateway can withhold, on the others, the results that it imported first.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_replacement_keeps_the_labels_of_an_unrecorded_rename`, `tests/deployment/sensors/test_scouting_files.py::test_gateway_with_the_former_name_keeps_its_history_and_does_not_reverse_the_rename`

# A gateway that never had a plot's former name can randomize its results again

Status: open

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes with `label_epsilon = 1`, a new gateway gave another label for 17 of 32 results if the first one had imported the renamed results before the sensors, and for 14 if it had never seen the new name. A second draw doubles a result's epsilon.
- **Cause:** A rename is detected in `farm.sqlite`, and reaches `<farm>.labels.json` only with that gateway's next import of observations. From the code, it is also not detected if the new name is in use, as when plots are renumbered or a plot's sensors are renamed in two imports.
- **Fix:** None yet. Left to try: list each plot's sensors and values in `<farm>.labels.json`, and detect renames from that file. A gateway that still has the former name must not reverse the entry.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_replacement_keeps_the_labels_of_an_unrecorded_rename`

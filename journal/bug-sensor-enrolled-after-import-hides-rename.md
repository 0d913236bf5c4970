# A new gateway can randomize a renamed plot's results again, if its first sensor came after the last import of observations

Status: open

- **Found by:** the fix for [unrecorded renames](bug-unrecorded-rename-draws-labels-twice.md). Only a test has shown it.
- **Symptom:** A gateway imports a plot's results, then its first sensor, and no observations after that. Another gateway that only ever has the plot's new name draws those results again.
- **Cause:** `sensor import` does not know the directory of the scouting files, so `<farm>.labels.json` lacks the sensor.
- **Fix:** None yet. Any import of observations on the first gateway, before the second one runs, prevents it. Left to try: keeping the periods in the coordinator.
- **What failed first:** Rejected on paper: withholding every plot that is new to the file while the file has a plot without sensors. That is the ordinary state of a farm whose gateways serve different plots.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_replacement_detects_the_rename_of_a_plot_that_got_its_sensor_after_the_last_import`

# A new gateway can randomize a renamed plot's results again, if its sensor came after the last import of observations

Status: fixed

- **Found by:** the fix for [unrecorded renames](bug-unrecorded-rename-draws-labels-twice.md), and the independent test of that fix.
- **Symptom:** A gateway imports a plot's results, then its first sensor, and no observations after that. On real processes with `label_epsilon = 1`, a gateway that only ever had the plot's new name gave another label for 13 of 32 results. After `sensor replace`, it did for 12.
- **Cause:** `sensor import` and `sensor replace` do not know the directory of the scouting files, so `<farm>.labels.json` lacks the sensor.
- **Fix:** Both commands merge the periods with `label-periods.json` in the farm's sensor directory, which all its gateways use. That copy has the lowest precedence, so it changes no period that a gateway has. A bundle takes the periods to `gateway install --replace-sensors`. [A sensor that neither command has enrolled on the gateway](bug-bundled-sensor-hides-rename.md) is still missing.
- **What failed first:** Rejected on paper: withholding every plot that is new to the file while the file has a plot without sensors. That is the ordinary state of a farm whose gateways serve different plots.
- **Cost:** One more file, which shows the holder of the sensor directory each plot's newest scouting time. If it is damaged, both commands refuse until it is restored or removed.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_replacement_detects_the_rename_of_a_plot_that_got_its_sensor_after_the_last_import`, `tests/deployment/sensors/test_scouting_files.py::test_sensor_directory_does_not_change_the_periods_of_a_gateway`, `tests/deployment/sensors/test_scouting_files.py::test_damaged_file_of_periods_is_refused_before_a_sensor_changes`

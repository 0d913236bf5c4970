# A new device with a retired id gets no labels on another plot

Status: fixed

- **Found by:** a rerun of the script for [a job on a retired sensor's rows](bug-job-trains-on-retired-sensors-rows.md).
- **Symptom:** On real processes, a sensor was retired and its id imported on a plot with 12 results. The new device got no job in 90 s, and the import gave no cause. With a new id it trains.
- **Cause:** [The periods](bug-corrected-plot-reveals-equal-results.md) were keyed on the sensor id alone, so a move looked like a rename.
- **Fix:** A secret that follows a retired one gets a `.reused` file in the sensor directory. Each gateway then keys the device's periods on its id and a digest of its secret. `sensor import` also reports withheld results when it only adds sensors, and so does `gateway install --replace-sensors`.
- **What failed first:** Rejected on paper: a digest for every sensor, or for each one with a `.retired` file. An upgraded gateway has no digests, so its replacement would not find its periods.
- **Cost:** One empty file per reused id. A plot that is renamed by retiring all its sensors equals a new plot, as it already did with new ids.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_new_device_with_a_retired_id_has_its_own_periods`, `tests/deployment/sensors/test_scouting_files.py::test_id_that_an_earlier_release_has_reused_keeps_its_periods`, `tests/deployment/sensors/test_scouting_files.py::test_import_of_new_sensors_reports_withheld_results`

# Two imports at once can damage `label-periods.json`

Status: fixed

- **Found by:** the independent test of [the copy of the periods](bug-sensor-enrolled-after-import-hides-rename.md).
- **Symptom:** Two real `sensor import` commands for two gateways of a farm overlapped, one with a delayed write. Both succeeded, and the next one refused the file as damaged.
- **Cause:** Both wrote the same temporary file, and each wrote only the periods that it had read at its start. From the code, `<farm>.labels.json` has the same race.
- **Fix:** The sensor commands merge their periods into the file under a lock on its directory. `gateway observations import` locks the directory of the scouting file.
- **What failed first:** Nothing.
- **Cost:** An import waits for a concurrent one. Machines whose shared file system does not share directory locks still must not import at once.
- **Test:** `tests/deployment/sensors/test_scouting_files.py::test_shared_periods_are_written_under_a_lock`, `tests/deployment/sensors/test_scouting_files.py::test_sensor_directory_keeps_the_periods_of_a_concurrent_import`

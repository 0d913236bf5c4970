# `sensor run` sends the readings of another farm's sensor with the same id

Status: fixed

- **Found by:** a lead from an independent test.
- **Symptom:** A shared file had the sensor's id only under another `farm_id`. The gateway stored 42 of those rows.
- **Cause:** The sensor did not know its farm.
- **Fix:** If the file of readings has rows of another farm, `sensor import` writes `farm_id` into the sensor's file, and the sensor reads only that farm's rows.
  [A file that gets such rows later](bug-file-gains-farm-after-import.md) needs another import.
- **What failed first:** Not built: writing the key always would force an upgrade of every logger that gets a new configuration.
- **Cost:** `sensor run` of an earlier release refuses a configuration with that key. The import parses each file that has the word `farm`: 0.14 s for 35,000 rows.
  A file that has another name for the sensor's own farm is refused until `farm_id` is set to that name.
- **Test:** `tests/deployment/sensors/test_shared_readings.py::test_id_that_only_another_farm_has_is_refused`, `tests/deployment/sensors/test_shared_readings.py::test_farm_id_is_written_only_for_a_file_with_another_farm`

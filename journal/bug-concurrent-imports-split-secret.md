# Two simultaneous `sensor import` commands leave a gateway with the key of a lost secret

Status: fixed

- **Found by:** the independent test of the fix for [concurrent imports](bug-concurrent-imports-damage-periods.md).
- **Symptom:** Two gateways imported 100 new sensors into one sensor directory at once. In one of three runs of 0.3.0, both succeeded, 68 files lacked a gateway, and one gateway had the key of an overwritten secret. In another run, on later code, both failed on a temporary file.
- **Cause:** Each command read the sensors' files, created secrets and wrote the files without a lock.
- **Fix:** `sensor import`, `sensor replace` and `sensor retire` lock the sensor directory.
- **What failed first:** Nothing.
- **Cost:** These commands wait for each other, without a timeout. A refused import can leave an empty sensor directory. There is no lock on a file system without `flock`, or if the sensor directory is [the gateway's data directory](bug-scouting-file-in-data-directory.md).
- **Test:** `tests/deployment/sensors/test_enrollment.py::test_sensor_files_are_used_under_a_lock`, `tests/deployment/sensors/test_enrollment.py::test_sensor_directory_can_be_the_data_directory`

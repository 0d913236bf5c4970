# `sensor run` reads another farm's sensor with the same id, if its file gains that farm after the import

Status: fixed

- **Found by:** the fix for [shared files](bug-sensor-reads-rows-of-another-farm.md), and its independent test.
- **Symptom:** It happens only while the file has no row of the sensor itself. A file with rows of both is refused.
- **Cause:** `sensor import` writes `farm_id` only if the file already has another farm.
- **Fix:** A sensor without `farm_id` refuses a file with rows of several farms. It does not start, or keeps its last readings and logs `readings_not_reloaded`.
  [A file that has only another farm](bug-file-has-only-another-farm.md) has its own entry.
- **What failed first:** Rejected on paper: always writing the key, which sensors of earlier releases refuse.
- **Cost:** A sensor whose id is unique in such a file also needs `farm_id`, or another import.
- **Test:** `tests/deployment/sensors/test_shared_readings.py::test_rows_of_a_farm_that_appears_after_the_import_are_not_read`

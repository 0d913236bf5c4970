# `sensor run` reads another farm's sensor with the same id, if its file gains that farm after the import

Status: open

- **Found by:** the fix for [shared files](bug-sensor-reads-rows-of-another-farm.md), and its independent test.
- **Symptom:** It happens only while the file has no row of the sensor itself. A file with rows of both is refused.
- **Cause:** `sensor import` writes `farm_id` only if the file already has another farm.
- **Fix:** None yet. Another import ends it, and so does setting `farm_id`. Left to try: the gateway's reply names the farm.
- **What failed first:** Rejected on paper: always writing the key, which sensors of earlier releases refuse. Also refusing a file of several farms without the key, which stops sensors whose ids are unique.
- **Cost:** None.
- **Test:** `tests/deployment/sensors/test_shared_readings.py::test_rows_of_a_farm_that_appears_after_the_import_are_not_read`

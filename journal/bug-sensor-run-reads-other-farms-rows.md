# `sensor run` sends the rows of another farm's sensor with its id

Status: fixed

- **Found by:** the independent test of the farm's devices.
- **Symptom:** All 121 stored readings were those of the other farm.
- **Cause:** The sensor's file has no `farm_id`, so both farms' rows formed one series.
- **Fix:** `load_readings` refuses a file in which two farms have one sensor id. A file that has the id only under another farm is still read.
- **What failed first:** Rejected: `farm_id` in the sensor's file, since sensors of earlier releases refuse an unknown key.
- **Test:** `tests/gateway/forecast/test_prediction.py::test_sensor_refuses_a_file_in_which_two_farms_have_its_id`

# A refused import names a retired sensor's row instead of the row that refuses it

Status: fixed

- **Found by:** a lead from reading the code, reproduced on real processes.
- **Symptom:** with `ERR` in a retired sensor's row and in an enrolled sensor's, the error named the former, which alone would have been skipped. No release had it.
- **Cause:** if the second parse, without the retired sensors, failed too, the error of the first was reported.
- **Fix:** the second error is reported, unless the file has no row of an enrolled sensor.
- **Cost:** none.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_invalid_row_of_a_retired_sensor_does_not_refuse_the_rows_of_others`

# A broken logger stops a farm's scheduled import even after it is retired

Status: fixed

- **Found by:** the independent test of the farm's fixes.
- **Symptom:** Its `ERR` cell, empty time or future time refused the whole export. No release has this bug.
- **Cause:** [Retired ids are now read](bug-retired-sensor-readings-cannot-be-corrected.md), and their later rows were dropped only after validation.
- **Fix:** A file that is valid only without the retired sensors is read without them, as in 0.3.0, and a note gives the error.
- **What failed first:** Rejected: dropping the later rows before validation, which an unreadable time prevents.
- **Cost:** On a gateway with a retired sensor, an invalid file is parsed twice.
- **Test:** `tests/gateway/forecast/test_retirements.py::test_invalid_row_of_a_retired_sensor_does_not_refuse_the_rows_of_others`

# `model predict` mixes the rows of two farms

Status: fixed

- **Found by:** the independent test of the connectors and the forecast.
- **Symptom:** A wet plot had a risk of 0.50 instead of 0.95.
- **Cause:** The gateway's `farm_id` was not passed to `load_readings`.
- **Fix:** It is passed. Without a gateway's file, a file in which two farms have one sensor id is refused.
- **Test:** `tests/gateway/forecast/test_prediction.py::test_rows_of_other_farms_are_skipped_or_refused`

# One trainer error with a lone surrogate breaks the forecast of all plots

Status: fixed

- **Found by:** reading the code; reproduced by the test.
- **Symptom:** Encoding the forecast raised `UnicodeEncodeError`.
- **Cause:** The plot's `error` had the trainer's text.
- **Fix:** That of [the check-in](bug-surrogate-in-trainer-error-locks-out-sensor.md).
- **Test:** `tests/gateway/test_device_faults.py::test_surrogate_in_a_trainers_error_leaves_the_forecast_encodable`

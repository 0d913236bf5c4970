# A check-in that gets 4.00 still stores its readings

Status: fixed

- **Found by:** the independent test of the gateway and its sensors.
- **Symptom:** A refused request removed a plot's risk.
- **Cause:** The readings and `oldest_reading_unix_s` were stored before the gauge was converted, and the latter also before the readings were decoded.
- **Fix:** Both checks come first.
- **Cost:** None known.
- **Test:** `tests/gateway/jobs/test_check_in_readings.py::test_rejected_check_in_changes_nothing`

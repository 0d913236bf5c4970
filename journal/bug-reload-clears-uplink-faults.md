# An import of sensors or observations clears the faults that `doctor` shows

Status: fixed

- **Found by:** a review of the code and the documents.
- **Symptom:** Reproduced: after a reload, a sensor whose uplinks all were dropped had no fault.
- **Cause:** `set_sensors` emptied the errors.
- **Fix:** It removes only those of retired sensors.
- **Cost:** None known.
- **Test:** `tests/gateway/mqtt/test_attribution.py::test_fault_of_a_sensor_outlasts_a_reload_until_it_is_retired`

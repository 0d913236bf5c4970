# An MQTT sensor that is retired during a round still starts a job

Status: fixed

- **Found by:** a review of the gateway's fixes.
- **Symptom:** The gateway queued its job after it had loaded the retirement.
- **Cause:** The sensor's task kept the record from the round's opening.
- **Fix:** Each check-in reads the present record, so a changed plot or slice counts too.
- **Cost:** None.
- **Test:** `tests/gateway/mqtt/test_sensors.py::test_sensor_that_is_retired_after_its_check_in_runs_no_job`

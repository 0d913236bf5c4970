# One trainer error with a lone surrogate locks a sensor out

Status: fixed

- **Found by:** the independent test of suspected faults on the farm.
- **Symptom:** Every later check-in got 5.00.
- **Cause:** Each reply repeats the job's error, which CBOR could not encode.
- **Fix:** The text of a trainer's failure is escaped where it enters the parent process.
- **Test:** `tests/gateway/test_job_outcomes.py::test_surrogate_in_a_trainers_error_reaches_the_sensor_escaped`

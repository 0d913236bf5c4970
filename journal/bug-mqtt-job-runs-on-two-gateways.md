# With two gateways on one broker, a sensor's job runs on both

Status: fixed

- **Found by:** the independent test of the farm's programs.
- **Symptom:** both gateways trained, and one got `duplicate`. Each copy took a slot, and one round was abandoned for lack of slots.
- **Cause:** that of [a retry at a sibling](bug-retry-at-sibling-gets-second-job.md). Both gateways check in for the sensor, and the second check-in replaced an offer that the first gateway had handed over.
- **Fix:** the same. The second gateway's check-in also does not count the job as lost.
- **Cost:** none besides that fix's.
- **Test:** `tests/coordinator/state/test_mqtt_check_ins.py::test_job_runs_on_one_gateway_and_is_not_lost_by_the_check_in_of_the_other`

# With two gateways on one broker, a sensor's job runs on both

Status: fixed

- **Found by:** the independent test of the farm's programs.
- **Symptom:** both gateways trained, and one got `duplicate`. Each copy took a slot, and one round was abandoned for lack of slots.
- **Cause:** that of [a retry at a sibling](bug-retry-at-sibling-gets-second-job.md). Both gateways check in for the sensor, and the second check-in replaced an offer that the first gateway had handed over.
- **Fix:** the same. The second gateway's check-in also does not count the job as lost.
- **Cost:** that fix's. The first gateway's report must arrive before the second can get the job. In one run of 100 sensors on an overloaded machine, all eight rounds published, after 108 to 202 scaled seconds, against 31 to 49 before the fix on a larger one.
  In the state machines alone, the same farm's rounds took 21 s with the rule and 22 to 29 s without, which suggests that the load caused the difference.
- **Test:** `tests/coordinator/state/test_mqtt_check_ins.py::test_job_runs_on_one_gateway_and_is_not_lost_by_the_check_in_of_the_other`

# A gateway that dies after the announcement costs the round, although its sensors reach its sibling

Status: fixed

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** 30 sensors with 18 J checked in at the working sibling. 28 got `no_link`, and the round was abandoned with 2 jobs for a quorum of 16. Release 0.3.0 assigned the quorum.
- **Cause:** since [a retry gets no other job](bug-retry-at-sibling-gets-second-job.md), a sensor was bound to its offer until the holder released it. Offers include spares, so they can cover nearly a whole farm.
- **Fix:** a farm with several gateways gets offers [only while the round could spare their sensors](offers-with-siblings.md); release 0.4.0 gave it none. Until a holder is heard, a sensor that has left it is not sent back there either.
- **What failed first:** ending the binding after 60 s of the holder's silence, once two sensors had left it. That ran an MQTT sensor's job twice, and gave [a retry behind a stalled backhaul another job](bug-retry-behind-silent-holder-gets-other-job.md).
- **Cost:** as in that entry.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_sensor_gets_a_job_at_a_sibling_if_its_gateway_has_died_since_the_announcement`

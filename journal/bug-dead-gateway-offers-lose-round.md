# A gateway that dies after the announcement costs the round, although its sensors reach its sibling

Status: open

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** 30 sensors with 18 J checked in at the working sibling. 28 got `no_link`, and the round was abandoned with 2 jobs for a quorum of 16. Release 0.3.0 assigned the quorum, as does this release if the gateway dies before the announcement. At a quorum of 8, the round published.
- **Cause:** since [a retry gets no other job](bug-retry-at-sibling-gets-second-job.md), a sensor is bound to its offer until the holder releases it. Offers include spares, so they can cover nearly a whole farm.
- **Fix:** none. The coordinator cannot tell a first check-in from a retry after a lost reply, so the promises that a retry gets the same job and that no round is abandoned beside idle sensors conflict here. Left to try: lift the binding from the round's second third. Budgets would hold, since the sensor is charged the larger limit and runs one job, but a late retry could get another job.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_sensor_gets_a_job_at_a_sibling_if_the_holder_of_its_offer_has_died`

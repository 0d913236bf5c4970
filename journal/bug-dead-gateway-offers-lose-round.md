# A gateway that dies after the announcement costs the round, although its sensors reach its sibling

Status: fixed

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** 30 sensors with 18 J checked in at the working sibling. 28 got `no_link`, and the round was abandoned with 2 jobs for a quorum of 16. Release 0.3.0 assigned the quorum.
- **Cause:** since [a retry gets no other job](bug-retry-at-sibling-gets-second-job.md), a sensor was bound to its offer until the holder released it. Offers include spares, so they can cover nearly a whole farm.
- **Fix:** the binding ends once the holder has been silent for 60 s (or a third of the deadline) since the sensor woke, and the sensors show that it is down too: two have left it, or this one reports no link to it.
  Until the holder is heard, a sensor that has left it is not sent back there either. The guard and the audit use the same rule.
- **What failed first:** the reference sensor still lists its link to a dead gateway, so it got its offered job there at once, before any timeout. The holder of an MQTT sensor's offer runs it without a reply, so ending that binding ran the job twice; it now stays.
  A timeout alone was rejected by reasoning: any retry behind a stalled backhaul would get another job.
- **Cost:** such a round is delayed by up to 90 s, by reading. A dead holder cannot be told from one whose backhaul stalls while the radio loses its replies to two sensors. Those then get another job than the one that they never heard of; the dearer of the two is charged.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_sensor_gets_a_job_at_a_sibling_if_the_holder_of_its_offer_has_died`, `tests/coordinator/state/test_job_delivery.py::test_sensors_with_a_link_to_a_silent_holder_get_other_jobs_only_if_several_have_left_it`

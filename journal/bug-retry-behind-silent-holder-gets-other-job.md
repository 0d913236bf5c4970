# If the radio loses the reply with a job, and that gateway then stays silent for a minute, the retry at its sibling gets another job

Status: open

- **Found by:** the fix for [a dead gateway's offers](bug-dead-gateway-offers-lose-round.md), and its independent review.
- **Symptom:** a gateway hands over an offer in a reply that is lost, and its backhaul stalls. The sensor retries at the sibling, and gets a job there, although a retry should get the same job.
- **Cause:** after 60 s of silence, the holder counts as down.
- **Fix:** none yet. Left to try: make no offers in a farm with several gateways, as for gateways of 0.2.0, so that the coordinator knows every job. That costs polls and round time.
  None is possible while gateways hand over offers without the backhaul. In one history the holder dies before the sensor wakes, and liveness demands a job at the sibling.
  In the other it sends the lost reply first, and only the same job is allowed. The sensor, the sibling and the coordinator receive the same messages in both, and waiting or refusing loses the round in the first.
  The sensor hears of only one job, and so runs only one: it records a job's round before its first step, and [a report of that round keeps it bound](bug-started-job-gets-second-job-at-sibling.md).
  The dearer job is charged, also after the late report of the hand-over, and both gateways keep the slot.
- **What failed first:** waiting for the holder's release, which lost the round.
- **Cost:** by reading, `explain` names the first job once its hand-over has been reported.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_retry_behind_a_stalled_backhaul_gets_no_other_job`, `tests/coordinator/state/test_job_delivery.py::test_late_hand_over_does_not_lower_the_charge_of_the_job_that_replaced_it`

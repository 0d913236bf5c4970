# If the radio loses the reply with a job, and that gateway then stays silent for a minute, the retry at its sibling gets another job

Status: fixed

- **Found by:** the fix for [a dead gateway's offers](bug-dead-gateway-offers-lose-round.md), and its independent review.
- **Symptom:** a gateway hands over an offer in a reply that is lost, and its backhaul stalls. The sensor retries at the sibling, and gets a job there, although a retry should get the same job.
- **Cause:** after 60 s of silence, the holder counts as down.
- **Fix:** a gateway gets no offers while another gateway of its farm can serve jobs. The coordinator then knows every job that a sensor may have heard of, and the holder's timeout is removed.
  Offers from before a sibling joined are cancelled, and bind their sensors until the release.
  Such farms [now get offers again](offers-with-siblings.md) while the round could spare the sensors that they bind.
- **What failed first:** every rule that keeps the offers. The holder may have died before the sensor woke, or sent the lost reply first, and all others receive the same messages in both histories. Waiting loses the round in the first, and a timeout gives another job in the second.
- **Cost:** such farms get no job in the first reply, and none during a backhaul outage. Simulated `herding` (three gateways per farm, 12 rounds, three seeds): the median round went from 46.1 to 46.5 s,
  requests per gateway and round from 18 to 135, messages per sensor from 2.76 to 3.53, and an update from 0.210 to 0.229 J. 40 random scenarios published as many rounds on average, at a median of 53.0 s instead of 53.1 s.
  If a farm's only gateway dies in the round in which a second one joins, the sensors with its offers sit out that round, as they would without the second.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_retry_behind_a_stalled_backhaul_gets_no_other_job`, `tests/coordinator/state/test_offers.py::test_offers_are_cancelled_when_a_sibling_joins_that_could_not_replace_them`

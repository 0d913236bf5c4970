# In the round in which a new farm connects, another farm can supply an update or two beyond its share

Status: fixed

- **Found by:** repeated runs of the suite on 2 cores.
- **Symptom:** `share.jobs_exceeded` in 2 of 6 runs of one schedule: a farm had 14 and 15 updates at a quorum of 40, whose share is 13.3 with six farms, beside 92 and 94 eligible sensors.
- **Cause:** the limit never rose; it fell. We replayed the log of the run with 15 updates through the planner. The sixth farm's gateway, slowed by the load and then killed, first connected 35 s into the round.
  By then all 15 jobs had been assigned, within the limit of 16 for five farms. The checker judged them by the six farms at the round's end. The other run's log is gone.
  The planner had a real gap beside it: offers for offloads stayed with their gateways after the limit had fallen, and could still be handed over.
- **Fix:** the reply to a gateway's next report cancels the offers above the limit. A job that has started cannot be undone, so the checker counts the farms that had connected when the farm asked for its last job or offer.
  Only the round in which a farm first connects is judged differently: 1 of the 21 in that history.
- **What failed first:** our guess that `compute_limit_increase` was at fault: it was 0 in every plan of that round. The first test used local jobs, whose offers the price already cancelled.
- **Cost:** none.
- **Test:** `tests/planner/test_farm_limit.py::test_offers_above_the_limit_are_cancelled_when_a_new_farm_lowers_it`, `tests/faults/test_checker.py::test_new_farm_lowers_the_share_only_for_later_jobs`

# A retry through the farm's other gateway gets another job

Status: fixed

- **Found by:** the independent test of the record of clients' requests under load.
- **Symptom:** one gateway handed over an offer, and the radio lost the reply. Before that gateway's report arrived, the retry through its sibling got an offload there, or a local job.
- **Cause:** the selector replaced an outstanding offer for any relay. Only the connection that holds the offer knows whether to drop the replacement.
- **Fix:** through any other gateway or connection, a sensor with an unresolved offer can get only that offer's mode and gateway. If that job is not possible, it polls until the holder has released the offer.
  The guard checks this. An offer that a new profile, a lower capacity or a disabled gateway has overtaken binds nothing, since it cannot run.
- **What failed first:** rejected by reasoning: lifting the rule once the holder has been silent for a while. A dead holder and a stalled one look the same.
- **Cost:** if a gateway dies while it holds offers, their sensors [wait for a job at its sibling](bug-dead-gateway-offers-lose-round.md).
  A sensor that moves away from a working gateway got its job after 3.6 s instead of 0.55 s, in the test below.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_retry_at_a_sibling_gets_no_other_job_than_the_unreported_hand_over`, `tests/coordinator/state/test_job_delivery.py::test_sensor_that_moves_to_a_sibling_gets_a_job_there_once_its_offer_is_released`

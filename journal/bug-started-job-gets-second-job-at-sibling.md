# A sensor that has started its job gets a second one if its gateway dies

Status: fixed

- **Found by:** the independent review of the fixes to the planner.
- **Symptom:** a gateway handed over an offer, and was killed before its report. The sensor checked in at the sibling with this round as its `last_job_round_id`, and got another job there after 8.5 s.
- **Cause:** the rule for [a holder that is down](bug-dead-gateway-offers-lose-round.md) also freed a sensor whose own report proved the hand-over.
- **Fix:** such a sensor stays bound to its offer.
- **What failed first:** nothing.
- **Cost:** it polls with backoff until the holder reports or the round closes.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_sensor_that_has_run_its_offer_gets_no_second_job_if_the_holder_has_died`

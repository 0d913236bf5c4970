# A battery that has become a last resort is still handed its offer

Status: fixed

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** a battery that fell from 25% to 1% between two rounds got its job, with the reason `fastest`, in a round that did not need it.
- **Cause:** the test for a last resort ran only when the offer was made, on the previous round's report.
- **Fix:** the [job terms](job-terms.md) have `min_energy_j`, the charge below which the sensor is a last resort. The gateway, and the simulator's, release an offer below it. A gateway of release 0.3.0 ignores the field until it is upgraded.
- **What failed first:** encoding the field always. A message of release 0.3.0 must keep its encoding.
- **The scenario was wrong too:** it gave a job in 4 of 7 later runs. It repeated the fall with one sensor, which so rose from 1% to 25% within a period, and a battery that regains that much within a day is by the promise no last resort. With a new sensor for each fall, it holds in 7 of 7 runs, and fails in 3 of 3 on release 0.3.0.
- **Cost:** one more field in `Offer`. It has a default, so the encoder now makes a Python call per offer.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_offer_is_released_if_the_battery_has_become_a_last_resort`

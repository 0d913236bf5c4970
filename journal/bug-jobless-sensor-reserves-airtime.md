# One airtime request of a sensor without a job blocks its gateway's channel for the round

Status: fixed

- **Found by:** reading the gateway's service. It was reproduced on a gateway daemon over CoAP.
- **Symptom:** after one such request for 60% of the round, another sensor's was refused as `late`.
- **Cause:** a job may have come through a sibling, so the gateway took every reservation, and kept it although no transfer followed.
- **Fix:** if the gateway does not know a sensor's job, and that sensor's unused reservations exceed a quarter of the time left, the newest is provisional. Other requests get 5.03 until its transfer starts.
  If that does not happen within 4 s and a tenth of the airtime, it is cancelled, and the sensor's further reservations delay nobody.
- **What failed first:** rejected by reasoning: refusing such a sensor loses the jobs that come through siblings, and shortening its reservation would make real uploads overlap.
- **Cost:** behind a long upload that came through a sibling, other sensors repeat their request with backoff until it has started.
- **Test:** `tests/gateway/jobs/test_airtime.py::test_sensor_without_a_job_cannot_reserve_the_rest_of_the_round`, `tests/gateway/jobs/test_airtime.py::test_long_reservation_for_an_unknown_job_holds_only_if_its_transfer_starts`

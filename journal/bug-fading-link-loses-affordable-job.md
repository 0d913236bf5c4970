# A slowly fading link costs a sensor a job that it can afford many times

Status: fixed

- **Found by:** the independent review of the fixes to budgets.
- **Symptom:** a sensor with 18 J reported 0.1% less goodput at each poll. After four polls it got a final `low_energy` for a job of 0.51 J. Release 0.3.0 delivered the job.
- **Cause:** each repricing charged exactly the cost of the relayed poll, so the next poll exceeded it again, until the gateway's limit of three repricings.
- **Fix:** a repricing raises the price by at least 10%, but by no more than half of the energy that the job leaves to spend. A repriced job can therefore be charged up to 10% above its cost. A link that keeps falling by 10% at each of four polls still loses its job. `test_sensor_whose_link_fades_at_every_poll_stops_polling` had asserted the symptom, and now uses a fall of 20%.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_affordable_job_is_delivered_although_the_link_fades_slowly_at_every_poll`

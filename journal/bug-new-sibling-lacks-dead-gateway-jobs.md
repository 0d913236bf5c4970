# If a farm's only gateway dies in the round in which a second joins, its offered sensors sit out that round

Status: open

- **Found by:** the independent test of [the end of offers in farms with several gateways](bug-retry-behind-silent-holder-gets-other-job.md), in the state machines.
- **Symptom:** The sensor asks the new gateway and gets no job. It gets one in the next round, or once the dead gateway is revoked.
- **Cause:** The offer dates from when the farm had one gateway, which may have handed it over. Nothing releases it any more.
- **Fix:** None yet. Left to try: refuse a second gateway's check-ins until the farm's offers have ended, so that it joins between rounds.
- **What failed first:** A timeout of 60 s for the holder, which gave a retry another job.
- **Cost:** None.
- **Test:** `tests/coordinator/state/test_job_delivery.py::test_sensor_gets_a_job_at_a_new_sibling_if_the_holder_of_its_offer_has_died`

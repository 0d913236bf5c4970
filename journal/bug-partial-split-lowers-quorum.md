# A round that is announced during `cluster grow` gets a lowered quorum

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** two partitions could each supply 60 updates. After one had split, the next round's quorum of 100 was lowered.
- **Cause:** a split starts without estimates, and the leader took the other partition's forecast for the fleet's.
- **Fix:** no forecast counts while only some partitions have split, as none does once all have.
- **Cost:** that round is abandoned if the fleet really cannot reach the quorum.
- **Test:** `tests/coordinator/state/test_growth.py::test_forecast_of_only_the_unsplit_partitions_lowers_no_quorum`

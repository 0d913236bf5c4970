# `gateway install --replace-sensors` brings back a retired sensor's key

Status: fixed

- **Found by:** the independent test of the farm.
- **Symptom:** A stolen sensor checked in again after the next rollout.
- **Cause:** The bundle kept the record, and the gateway remembered no retired key.
- **Fix:** An import drops the keys that the sensor directory has as retired. That misses a bundle that saw no import, so `farm.sqlite` also keeps a digest of each retired key, and the installation refuses a bundle that has one. Keys retired under earlier releases have no digest.
- **What failed first:** Rejected on paper: comparing the two stores' retirements by id, which refuses a new device under an old id.
- **Cost:** One migration of `farm.sqlite`.
- **Test:** `tests/deployment/test_rollout.py::test_bundle_does_not_bring_back_a_retired_key`

# After `cluster grow`, a restarted pilot refuses its gateway of 0.2.0

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** it logged `new_gateway_waits`, and published nothing in 90 s. No release had this.
- **Cause:** that gateway keeps its old port, and the partition that only forwards its requests looked for it in its own registry.
- **Fix:** only the farm's partition decides.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_witness_is_identified_by_its_certificate_at_its_own_partition`

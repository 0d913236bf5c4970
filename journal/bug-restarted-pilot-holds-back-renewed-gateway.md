# A restarted pilot treats a gateway with a renewed certificate as new, and needs an operator

Status: fixed

- **Found by:** the independent test of the fixes to a pilot's growth.
- **Symptom:** the only gateway was offline while its certificate was renewed and the old one expired. The pilot restarted. The gateway returned and got its renewal, but was not admitted. No release had this.
- **Cause:** the pilot recognized a gateway only by the serial number of its last declaration.
- **Fix:** it also recognizes every other certificate of the same renewal. They have one key, and are revoked together.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_restart_admits_a_gateway_whose_renewal_the_registry_lacks`

# `gateway install --replace-sensors` lowers the key generation

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** Every sensor refused the gateway, and its stolen predecessor's keys were back.
- **Cause:** The bundle's records were copied unchecked.
- **Fix:** A bundle with a lower generation is refused before anything changes.
- **Cost:** None.
- **Test:** `tests/deployment/test_rollout.py::test_bundle_does_not_lower_the_key_generation`

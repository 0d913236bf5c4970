# A gateway of 0.2.0 that is enrolled again after a growth trains with the pilot's snapshot

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** it was revoked for the growth and enrolled again, as `replica add` advises. The snapshot then published version 2 with its update, and the cluster returned with version 1.
- **Cause:** a restarted pilot recognized an earlier gateway by its name, and release 0.2.0 states no member list.
- **Fix:** the gateway must also have the certificate that the pilot has recorded.
- **What failed first:** nothing.
- **Cost:** a gateway whose certificate is replaced while its pilot is down waits, like a new one, for another gateway or for `status`.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_witness_is_identified_by_its_certificate_at_its_own_partition`

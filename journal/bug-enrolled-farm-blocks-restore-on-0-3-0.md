# The upgraded workstation cannot complete a restore on earlier replicas

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** with an enrolled farm whose label key the backup lacked, replicas of 0.3.0 answered "unknown field `unknown_key_farm_ids`", and the cluster stayed down. With a renewed gateway, those of 0.2.0 answered 404. Those of 0.1.0 refused every revocation for its `is_complete`.
- **Cause:** the workstation is upgraded first, but sent requests that only later replicas know. The test of [the same mistake](bug-new-workstation-cannot-restore-0-3-0.md) had no gateway.
- **Fix:** only replicas of this release get the farms, a missing endpoint for renewals is skipped, and `is_complete` is sent only after a restore.
- **Test:** `tests/deployment/test_earlier_replicas.py::test_restore_with_a_renewed_gateway_needs_only_the_requests_of_0_2_0`, `tests/deployment/test_earlier_replicas.py::test_revocation_without_a_restore_has_only_the_field_of_0_1_0`

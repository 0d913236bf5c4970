# `fleet gateways` and `doctor` call working gateways silent after a restore, or on an older cluster

Status: fixed

- **Found by:** reading the source.
- **Symptom:** `never` and "no contact in the last 12 h". The tests show it on constructed replies.
- **Cause:** a missing contact time meant "never", but a restore empties the partitions, and replicas before 0.3.0 recorded none.
- **Fix:** they say "not since the restore" and "unknown".
- **What failed first:** nothing.
- **Cost:** the new JSON key `is_restored`.
- **Test:** `tests/deployment/test_fleet_checks.py::test_restored_cluster_knows_only_the_contacts_since_the_restore`, `tests/deployment/test_fleet_checks.py::test_contact_that_an_older_release_did_not_record_is_unknown`

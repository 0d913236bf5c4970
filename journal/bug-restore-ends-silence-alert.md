# A farm that does not return after a restore raises no alert

Status: fixed

- **Found by:** the independent test of the operator's tools, with Prometheus on the real metrics.
- **Symptom:** A restore resolved `JoulefedFarmsSilent` for good, although the farm's gateway stayed down. Only `doctor` and `fleet gateways` named it.
- **Cause:** The metric counted the farms in the registry, which a restore empties.
- **Fix:** A backup, and the record of its restore, list each gateway with its certificate's serial number. The metric adds those farms until they connect, or all those certificates are revoked.
  `gateway revoke` includes the listed certificate, which may be another authority's.
- **What failed first:** Nothing. Counting the farms of the backup's label keys was rejected, because no revocation would have resolved the alert.
- **Cost:** One more field in the manifest and in the records. After a restore, each owner reads that record at each scrape. A backup of an earlier release lists no gateways.
- **Test:** `tests/deployment/test_backup.py::test_label_keys_outlive_restores_even_if_their_farms_do_not_connect_in_between`

# A revoked operator regains full access after a restore

Status: fixed

- **Found by:** the independent test of access and privacy.
- **Symptom:** the certificate exported the model, changed settings, and ended the wait for the revocations itself.
- **Cause:** the wait stopped only gateways, and any operator's certificate could end it.
- **Fix:** a restore adopts the revocations in the replica's bundle. Workers and supervisors then [serve only their status](restore-numbers.md) until a request carries the authority's signature.
- **What failed first:** refusing the status too: the guide's user needs it to see that the replicas are ready, and the workstation to learn what to sign.
- **Cost:** until the restore is complete, clients outside the cluster directory get 423, Prometheus too. A program can no longer end the wait without the authority's key.
- **Test:** `tests/deployment/test_repeated_restores.py::test_revoked_operator_stays_refused_and_cannot_complete_a_restore`

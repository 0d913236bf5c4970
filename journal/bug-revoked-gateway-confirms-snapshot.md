# A revoked gateway makes a pilot's snapshot admit a new gateway, whose batch is then lost

Status: fixed

- **Found by:** the independent test of the fixes to a pilot's growth.
- **Symptom:** an offline gateway was revoked, and the pilot grew. Its machine returned first, from a snapshot, and that gateway connected. The snapshot then acknowledged the batch of a new gateway with a bundle from before the growth, and lost it.
- **Cause:** a request of any gateway that the snapshot knew ended the wait of all new ones, but a growth does not wait for a revoked gateway.
- **Fix:** only an operator's request ends that wait. Known gateways are served meanwhile.
- **What failed first:** it was recorded as [having no fix](bug-pilot-snapshot-serves-old-client.md).
- **Cost:** after each restart of a cluster of one or two, new gateways need one operator's command, also while the others train. So do those that a restore has forgotten, or that only replicas of 0.1.0 have seen.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_gateway_that_is_revoked_later_does_not_confirm_a_snapshot`

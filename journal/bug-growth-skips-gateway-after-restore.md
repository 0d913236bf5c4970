# A gateway for which a pilot's growth did not wait can train with the pilot's snapshot, and lose its updates

Status: open

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** a gateway is offline across a restore and a growth. The first machine returns to a snapshot, and starts before its peers. It accepts that gateway's batch and publishes, and loses both when a peer reaches it.
  By reading, the same holds for a revoked gateway that still runs. It also holds for one that has never relayed a check-in and has an earlier bundle or release 0.2.0, if one of those has reached the pilot first, or if the snapshot includes the memory, predates the first start, or is that of both of two replicas.
- **Cause:** `replica add` waits only for the unrevoked gateways that the cluster knows to have relayed a check-in, and a restore forgets them.
- **Fix:** left to try: keep in the backup which gateways have relayed a check-in, or wait after a restore for every gateway that was enrolled before it; and admit a new gateway only after an operator's request, also at the first start and with two replicas. A revoked gateway gets no list, so the growth would have to wait for it before its revocation.
- **What failed first:** the wait for every enrolled gateway, in cddf042: no pilot could grow before all its gateways were installed.
- **Cost:** none.
- **Test:** `tests/deployment/test_growth_bundles.py::test_growth_waits_for_a_gateway_that_a_restore_has_forgotten`

# A gateway for which a pilot's growth did not wait can train with the pilot's snapshot, and lose its updates

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** machines return to a snapshot, and start before their peers. They accept a batch, and lose it when a peer reaches them. Real processes showed it in three ways:
  1. The gateway is offline across a restore and a growth.
  2. The snapshot predates the first start, and the gateway is new, with a bundle from before the growth.
  3. The snapshots are those of two replicas that have grown to five, with the same gateway.

  A growth also skipped a gateway of 0.1.0 that had connected before an upgrade, but had no sensors yet. Every release records the time of a check-in, so the upgrade was not the cause.
- **Cause:** each gateway must hold up the growth, or be held back by the snapshot. The growth waited only for those that the cluster knew to have relayed a check-in, and a restore forgets them. Only a restarted single replica held back the others.
- **Fix:** a growth waits for each unrevoked gateway, unless the cluster can prove that it has never connected. It cannot for one that was enrolled before the last restore, or whose farm has used all 16 slots.
  A cluster of one or two holds back the others after a restart of all its replicas, and at a first start that follows a reboot. Replicas pass a confirmation on to each other.
  An entry of 0.1.0 has no serial number, so the authority says whether that gateway is revoked. The remaining cases [were fixed later](bug-snapshot-admits-new-gateway.md), or [have no fix](bug-pilot-snapshot-serves-old-client.md).
- **What failed first:**

  | option | result |
  | --- | --- |
  | Wait for every enrolled gateway (cddf042) | No pilot could grow before all its gateways were installed. |
  | Keep the connected gateways in the backup (on paper) | It misses those that first connect after the backup. |
  | Hold back new gateways in a cluster of any size (308b563) | After a power cut, three replicas served their only gateway, a new one, only after an operator's request. |
  | Hold back new gateways at every first start (on paper) | No new cluster would serve before an operator's request. |
- **Cost:** after a restore, a gateway that was enrolled before it must connect or be revoked before a growth, even if it was never installed. `replica add` says so after 60 s, and registers nothing.
  A restarted cluster of two needs one operator's request before it admits a new one. The data directory has one more file, and the authority one for each restore.
- **Test:** `tests/deployment/test_growth_bundles.py::test_growth_waits_for_a_gateway_that_a_restore_has_forgotten`, `tests/deployment/test_growth_bundles.py::test_growth_registers_nothing_until_the_gateway_is_revoked`,
  `tests/coordinator/api/test_snapshot_admission.py::test_restart_holds_back_only_the_gateways_that_have_never_connected`, `tests/coordinator/api/test_snapshot_admission.py::test_first_start_is_unconfirmed_only_after_a_reboot_or_a_delay`

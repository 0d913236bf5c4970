# A removed replica that joins a resumed snapshot of its pilot can lose a new gateway's updates

Status: fixed

- **Found by:** the analysis of [the fix for resumed snapshots](bug-snapshot-admits-new-gateway.md), and its independent test. Real processes lost an acknowledged batch in one run, and kept it when the removed replica did not start.
- **Symptom:** A pilot's memory is saved while a second replica is registered or joining. That replica is removed, and the pilot grows with others. The snapshot resumes with its old clock, and the removed replica starts and joins it.
  The two then serve a gateway whose bundle predates the removal, even if its clock shows the gap.
- **Cause:** Only a list with one active replica compares clocks. The later growth does not wait for that gateway, because the workstation's copy of its bundle has learned of the removal, and an earlier copy has not.
- **Fix:** The check of a growth counts every removed replica, whatever a bundle knows. So after a removal, a pilot grows only once each uninstalled gateway has connected or is revoked. The removal of a registered replica that has a bundle makes the same check, because another may join with no further command.
  A removal from a pilot also skips 21 generations. Otherwise the snapshot's list, after the four steps of a join, would look newer than the one that a gateway has stored for the later growth.
  On real processes, `replica add` now refuses and names the gateway. Once that gateway had connected, the pilot grew, and the same return lost no batch.
  [A known gateway that stays offline while one of two registered replicas is removed](bug-removed-replica-serves-known-gateway.md) has its own entry.
- **What failed first:** On paper, comparing clocks in a list of two: a gateway's marker stays on one replica when its partition moves, and two removed replicas make a list of three.
- **Cost:** After a mistyped address in `replica add`, a pilot grows only after each uninstalled gateway has connected or is revoked. The command names them.
- **Test:** `tests/deployment/test_growth_bundles.py::test_growth_waits_for_an_uninstalled_gateway_that_was_enrolled_before_a_removal`,
  `tests/deployment/test_growth_bundles.py::test_uninstalled_gateway_holds_up_the_removal_of_a_registered_replica_if_another_stays`,
  `tests/deployment/test_growth_bundles.py::test_list_after_a_removal_is_newer_than_that_of_a_snapshot_that_the_replica_has_joined`

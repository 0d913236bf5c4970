# A removed replica that joins a resumed snapshot of its pilot can lose a new gateway's updates

Status: open

- **Found by:** the analysis of [the fix for resumed snapshots](bug-snapshot-admits-new-gateway.md), and its independent test. Real processes lost an acknowledged batch in one run, and kept it when the removed replica did not start.
- **Symptom:** A pilot's memory is saved while a second replica is registered or joining. That replica is removed, and the pilot grows with others. The snapshot resumes with its old clock, and the removed replica starts and joins it.
  The two then serve a gateway whose bundle predates the removal, even if its clock shows the gap.
- **Cause:** Only a list with one active replica compares clocks. The later growth does not wait for that gateway, because the workstation's copy of its bundle has learned of the removal, and an earlier copy has not.
- **Fix:** None yet. Delete a removed replica's bundle from its machine. Left to try: a list of two needs an operator's request after its second replica becomes active.
- **What failed first:** On paper, a growth that waits for each gateway that was enrolled before a removal. After a mistyped address in `replica add`, a pilot could then grow only after revoking every uninstalled gateway.
- **Cost:** None.
- **Test:** `tests/deployment/test_growth_bundles.py::test_growth_waits_for_an_uninstalled_gateway_that_was_enrolled_before_a_removal`

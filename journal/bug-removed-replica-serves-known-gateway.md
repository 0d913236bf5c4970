# One of two registered replicas that is removed and joins a resumed snapshot of its pilot can lose an offline gateway's updates

Status: open

- **Found by:** the analysis of [the fix for new gateways](bug-removed-replica-joins-resumed-pilot.md). The test below shows only that the removal proceeds beside a briefly silent gateway; the loss was not run.
- **Symptom:** A pilot's memory is saved while two replicas are registered, and a known gateway is offline from then on. One replica is removed, and the other joins. The snapshot resumes, and the removed replica starts and joins it. The two serve that gateway.
- **Cause:** The gateway has stored the snapshot's own list, so no command waits for it. The snapshot's wait for a growth ends when any second replica is active.
- **Fix:** Partial. That removal is refused while a gateway has been silent for over 12 hours, or cannot store a list. A shorter silence is normal for a gateway without sensors, so one that has left more recently is missed. Delete a removed replica's bundle from its machine. Left to try: after a gap, a pilot waits until every replica that was then registered has joined or is removed.
- **What failed first:** On paper, refusing the removal until each gateway knows two active members. With two mistyped addresses, neither could ever be removed.
- **Cost:** Such a gateway must connect or be revoked before that removal.
- **Test:** `tests/deployment/test_growth_bundles.py::test_removal_of_one_of_two_registered_replicas_waits_for_an_offline_gateway`

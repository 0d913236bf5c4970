# One of two registered replicas that is removed and joins a resumed snapshot of its pilot can lose an offline gateway's updates

Status: fixed

- **Found by:** the analysis of [the fix for new gateways](bug-removed-replica-joins-resumed-pilot.md). A test showed only that the removal proceeds beside a briefly silent gateway; the loss was not run.
- **Symptom:** A pilot's memory is saved while two replicas are registered, and a known gateway is offline from then on. One replica is removed, and the other joins. The snapshot resumes, and the removed replica starts and joins it. The two serve that gateway.
- **Cause:** The gateway has stored the snapshot's own list, so no command waits for it. The snapshot's wait for a growth ends when any second replica is active.
- **Fix:** After a gap, a pilot takes no step of a join until every registered replica answers, with a list that is no newer than its own. The one that has joined the real cluster is then either silent, or has the newer list.
  A gap is a jump of the pilot's clock, or a registered replica whose clock is over 10 s ahead. If [no clock shows it](bug-resumed-pilot-shows-no-clock-gap.md), only the earlier, partial fix applies:
  the removal is refused while a gateway has been silent for over 12 hours, or cannot store a list.
- **What failed first:** On paper, refusing the removal until each gateway knows two active members. With two mistyped addresses, neither could ever be removed.
  Also on paper, holding back the gateways for longer: the marker of the gap is only on the pilot, and the replica that joins has a right clock and takes half of the partitions.
  Requiring the answers even without a gap would cover every clock, but would stop an ordinary growth whose machines are installed one at a time.
- **Cost:** After a real pause of over 10 s during a growth, or beside a new machine with a fast clock, both new replicas must run before either joins. `status` names the missing one.
- **Test:** `tests/supervisor/test_resumed_snapshot.py`, and on real processes, with the marker of a jump instead of a snapshot,
  `tests/deployment/test_outdated_pilot.py::test_pilot_with_a_gap_in_its_clock_admits_a_replica_only_once_the_other_answers`

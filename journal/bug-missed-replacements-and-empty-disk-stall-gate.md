# One empty disk keeps the cluster down, if a replica missed two replacements

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** All three replicas stayed in `waiting` after a power cut.
- **Cause:** The lagging replica's voters shared only itself with the newest list. Rule 2 could not exclude that it elects itself, and rejected the only group.
- **Fix:** Such a group now starts, as in [a power cut during a change](bug-power-cut-in-member-change-needs-operator.md). One lagging member cannot win alone, because only a pilot's list has a single voter, and rule 2 ignores such a disk.
- **Test:** `tests/supervisor/start_gate/test_gate.py::test_replica_that_missed_two_replacements_starts_beside_the_newest_log`

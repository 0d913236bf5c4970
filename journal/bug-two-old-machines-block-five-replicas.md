# Two machines that return to snapshots from before a growth to five keep the cluster down

Status: fixed

- **Found by:** reading the code, then on real processes.
- **Symptom:** after a power cut, the two old machines returned first and elected a leader. When the other three had started, the gate chose the old two again and again. Nothing was lost, and no round published.
- **Cause:** their election gave them the highest term, and rule 2 ignored only the log of a sole voter.
- **Fix:** rule 2 also ignores a log whose voters are fewer than half of the members, if a majority has other logs. So that no current log looks like that, a rebuild waits instead of leaving fewer voters.
- **What failed first:** on paper, letting an old machine mark its data once it finds its member list outdated. The second loses its quorum when the first stops, and never finds out.
- **Cost:** of five replicas, a third is rebuilt only after one of two others has become a voter again.
- **Test:** `tests/supervisor/start_gate/test_gate.py::test_two_machines_from_before_a_growth_to_five_do_not_outvote_the_others`

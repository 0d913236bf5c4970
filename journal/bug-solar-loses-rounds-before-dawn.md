# The scenario `solar` publishes fewer rounds than before commit 70f3ccc

Status: fixed

- **Found by:** the measurements of release 0.3.0.
- **Symptom:** 274 of 288 rounds, against 279. In the first 124 rounds of seed 702, 8 were abandoned, against 6 before that commit.
- **Cause:** every lost round is one before dawn, at `min_quorum`. Earlier in the night the quorum swung (500, 1,245, 500, against 500, 502, 502), which spent what later rounds needed.
- **Fix:** that of [the lowered quorum](bug-healthy-fleet-lowers-quorum.md). The quorums are now 890, 733 and 639, and 6 of those rounds are abandoned. Seeds 1, 2, 701 and 702 together publish 1,096 rounds instead of 1,093. The rest of the original difference was not remeasured.
- **Test:** `tests/planner/test_next_quorum.py::test_dip_in_energy_counts_once`

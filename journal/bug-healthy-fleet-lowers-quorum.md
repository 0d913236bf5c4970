# A healthy fleet publishes a version from a few updates

Status: fixed

- **Found by:** the independent check of the backhaul under load.
- **Symptom:** with 600 sensors, a quorum of 150 and `min_quorum=3`, a version had 3 to 5 updates. In the tests below, the quorum fell to its minimum.
- **Cause:** a round that closes early hides the sensors that wake later, which lowered the known fleet and the attendance. Any dip then counted in the ledger, again as the forecast's error, and four times as a decline.
- **Fix:** the decline is measured without the attendance. A negative error counts only if it recurs. Sensors of a farm that was heard stay known one round longer, the forecast is at least the last round's updates unless energy falls, and the decline takes at most half of it.
- **Cost:** a fleet that loses energy to a new, recurring drain lowers its quorum one round later.
- **Test:** `tests/planner/test_next_quorum.py::test_round_that_closes_before_most_sensors_wake_does_not_lower_the_quorum`, `tests/planner/test_next_quorum.py::test_dip_in_energy_counts_once`

# A fleet's first round is lost to the slow links of the first sensors that wake

Status: fixed

- **Found by:** the property test of [the schedule](reachable-quorum.md), in 1 of 300 simulated fleets.
- **Symptom:** two uploads of over 500 s each took both channels, and a quorum of 5 was missed. Later rounds published.
- **Cause:** a first round takes the sensors seen so far as a sample of the fleet, even if there is only one.
- **Fix:** while unknown sensors still arrive within the wake window, a job whose airtime exceeds that window waits for its end.
- **What failed first:** nothing.
- **Cost:** such a job starts up to one wake window later.
- **Test:** `tests/planner/test_reachability.py::test_first_round_waits_for_better_links_than_those_of_its_first_sensors`

# A fleet that needs its nearly empty batteries loses every second round

Status: fixed

- **Found by:** the search for [the stalled fleet](bug-undelivered-jobs-stall-small-fleet.md), in the state machines. It has not been shown on real processes.
- **Symptom:** with 12 of 60 seeds, rounds with a quorum of 4 were abandoned with 3 jobs, although 6 updates were possible.
- **Cause:** the quota of last resorts counts on every healthy sensor that has yet to wake, even one whose last job is still charged. The schedule thus had only the three sensors that could train locally, and their offers took all slots.
- **Fix:** while the expected sensors are fewer than the quorum, the schedule includes the last resorts, and a farm in which some have yet to wake gets no offers.
- **What failed first:** including them in the schedule alone left 2 seeds, in which the last resorts' own jobs were still charged.
- **Cost:** such a farm relays each check-in.
- **Test:** `tests/planner/test_reachability.py::test_offers_leave_the_slots_to_last_resorts_if_the_expected_sensors_are_too_few`

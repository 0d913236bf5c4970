# A round is abandoned beside idle sensors if it loses more jobs than its margin, too late to replace them

Status: open

- **Found by:** the independent record of clients' requests, at commit 6e10ce5, on three replicas and busy cores. A second run with no fault of a replica or a gateway showed it in one round of 35.
- **Symptom:** 14 jobs gave 8 updates for a quorum of 9, beside eight idle sensors. The deadline was 12 s, and the scripted sensors failed three times as often as usual.
  It repeats at will if local jobs take over half of the round and 7 of the 15 are lost. Without those losses, the round publishes.
- **Cause:** The margin covers the measured losses, and the liveness rule had no condition on them. In the recorded round, the idle sensors that still had time were on a farm that was above its share.
  Its last replacement was decided 1.9 s before the close, and took 2.2 s.
  Take two rounds that are equal until the idle sensors' last start. A local job is silent until its upload, so no participant can tell them apart. In one the running jobs then succeed, and in the other they fail.
  The second needs jobs for all but six idle sensors. In the first, those jobs end the round no sooner and cost energy.
- **Fix:** none. The fault model now states the condition.
  None is possible if the idle sensors are on a farm at its share while the others have a quorum, as in the recorded round: the jobs would break the promise of a farm's share.
  Otherwise, as on the single farm of the test, no promise forbids those jobs. Only their energy does, so the entry is open.
- **What failed first:** simulated, with 30 sensors, a quorum of 9, a deadline of 12 s and 45% of the jobs lost. A margin of 2.5 standard deviations in the floor, with polls in time for a local job, published 218 of 300 rounds, against 210.
  A job for every sensor at its last polls, without the farms' limit, published 96 of 100, against 76. It took 27% more jobs, and gives up the promise of a farm's share.
  A floor without a limit in a sensor's last third, within the farms' limit, leaves no sensor of the test's farm idle. But it takes 30 jobs instead of 15 also if none is lost.
  With farms of 40 and five times 4 sensors, it still abandoned the round beside 37 idle sensors of the large farm.
  At a deadline of 600 s, the unchanged planner published all of 1,000 simulated rounds of 60 sensors, with 10% or 30% lost.
- **Test:** `tests/planner/test_liveness_property.py::test_round_is_not_abandoned_beside_idle_sensors_whatever_is_lost`

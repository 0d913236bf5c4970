# A schedule reported a farm above its share while a partition was blocked

Status: fixed

- **Found by:** fault schedule 48028, on three replicas, at commit 1f9f120. A second run gave the same report. The fault was the checker's.
- **Symptom:** `share.jobs_exceeded`: one of seven farms had 38 updates at a quorum of 100, beside 116 eligible sensors. No other rule was broken.
- **Cause:** By the history, only three farms got decisions in that round. Two other gateways waited over 3 s for the answer to their check-ins, until the round had closed. The planner raised the limit, and each of the three farms got 30 to 50 jobs.
  The promise allows that if a gateway had to wait. The checker looked for a wait only among the gateways that got an answer while the round was open, so it missed these.
- **Fix:** it also counts another farm's check-in that waited while jobs were assigned. The history of that run no longer exists.
- **Test:** `tests/faults/test_checker.py::test_unanswered_check_in_of_another_farm_in_the_round_allows_a_higher_share`

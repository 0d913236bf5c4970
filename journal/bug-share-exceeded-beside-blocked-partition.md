# A schedule reported a farm above its share while a partition was blocked

Status: not reproduced

- **Found by:** fault schedule 48028, on three replicas, at commit 1f9f120. A second run gave the same report. The status means that no broken promise was shown.
- **Symptom:** `share.jobs_exceeded`: one of seven farms had 38 updates at a quorum of 100, beside 116 eligible sensors. No other rule was broken.
- **Cause:** By the history, only three farms got decisions in that round. Two other gateways waited over 3 s for the answer to their check-ins, until the round had closed. The planner raised the limit, and each of the three farms got 30 to 50 jobs.
  The promise allows that if a gateway had to wait. The checker looks for a wait only among the gateways that got an answer while the round was open, so it missed these.
- **Left to do:** let the checker count them. It is unchanged, so this schedule still fails.

# A replica with a hung disk or a stalled etcd raises no alert, and passes `doctor`

Status: fixed

- **Found by:** the independent test of the limits and alerts.
- **Symptom:** With one replica's file system frozen, `status` rightly showed that no further failure was tolerated. `doctor` called the replica `ok`, and Prometheus had no critical alert, not even a pending one.
- **Cause:** Its workers move on to a peer's etcd member, and go on answering. Only `status` read the errors that the supervisor reports.
- **Fix:** The worker of partition 0 asks its supervisor at each scrape, and exports `joulefed_replica_failing`, which also fires `JoulefedReplicaDown`. `doctor` shows the same errors.
- **What failed first:** The suspicion was that such a replica counts as ready; it does not, also while rounds are paused. Rejected: failing the scrape, which would hide `JoulefedDiskLow`.
- **Cost:** One request to the supervisor per scrape. `alerts.yml` must be replaced.
- **Test:** `tests/supervisor/test_stalled_member.py::test_replica_with_a_paused_etcd_member_counts_in_no_majority`

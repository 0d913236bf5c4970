# A leader that cannot reach one group abandons every round

Status: fixed

- **Found by:** reading `SumsCollector.collect_until_deadline`, which takes any failure for the loss of a group. Then `benchmarks/fault_schedules.py --replicas 6 --kinds cut_leader_from_group`.
- **Symptom:** only the links between the leader and the workers of one group were cut, as by a firewall that lacks the addresses of a new group. That group kept its majority, and accepted updates.
  Every round with one of them was abandoned at its deadline as `updates_unavailable`. None published in four minutes.
- **Cause:** the leader read a group's sums and log only directly. Its own partition was healthy, so no standby replaced it.
- **Fix:** after a failed read, the leader asks the other voters for the blob, and verifies its digest (`worker/relayed_reads.py`). It then sums that group's log itself, so such a round is slower.
  Resigning was rejected: the leader cannot tell this case from a lost group, where each voter would resign in turn, and rebalancing would return the role to it after every round.
- **Test:** `tests/coordinator/worker/test_relayed_reads.py`, and the kind `cut_leader_from_group`.

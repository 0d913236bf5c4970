# Beside a lost group, one model without its quorum delays all others until the deadline

Status: fixed

- **Found by:** the round delays of `benchmarks/fault_schedules.py --seeds 33004 --replicas 6 --models`. No rule of the checker bounds a delay.
- **Symptom:** a candidate's trial farms were mostly in the lost group. Every round then closed at 1,425 s of a deadline of 1,500 s, instead of about 150 s, although both serving models had their quorums.
- **Cause:** a partition without a forecast for the round may supply any number of updates, so the leader took the candidate for reachable.
- **Fix:** the leader ignores a partition that has not opened the previous round either. So the round of the loss and the next can still take until their deadlines.
  Ignoring one that has only missed the current round would abandon a model during an ordinary failover.
- **Test:** `tests/coordinator/state/test_rounds.py::test_model_without_its_quorum_does_not_wait_for_a_lost_partition`

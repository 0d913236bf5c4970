# A former voter stored every version again after it had deleted partition 0

Status: fixed

- **Found by:** `benchmarks/fault_schedules.py --seeds 73102 --replicas 6 --dense`.
- **Symptom:** `add_group_without_source` timed out, because its replica never stopped storing a partition that had left. It had one model blob of each of 124 rounds. Rounds went on, and nothing was lost.
- **Cause:** the replica lost its vote while it was stopped. At its start it ran a worker of partition 0, which handed over its blobs and deleted them. That worker then read the versions for its process,
  and a read from a peer stores the blob if it is of the worker's own partition.
- **Fix:** a read stores nothing once the partition has moved away.
- **Test:** `tests/storage/test_moved_blobs.py::test_a_silent_source_that_stays_delays_no_move_and_hands_over_the_only_copy`

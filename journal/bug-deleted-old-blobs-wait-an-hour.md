# A blob that is deleted from an older round is missing for up to an hour

Status: fixed

- **Found by:** the independent test of the core's fixes.
- **Symptom:** Files of rounds 1 and 2 of five were deleted on a running replica. None was back after 130 s, although replicas copy what they lack every two minutes.
- **Cause:** That comparison covered the two newest rounds. Older ones were compared hourly, and the scrub reads only the files that exist.
- **Fix:** It also covers each round whose local directory has another modification time than at the previous comparison.
- **What failed first:** Rejected: comparing all rounds each time, which lists about 100,000 files on both replicas.
- **Cost:** One `stat` call per round, peer and comparison. A loss that leaves the modification time unchanged is still found hourly.
- **Test:** `tests/storage/test_replication.py::test_blob_deleted_from_an_old_round_is_copied_at_the_next_comparison`

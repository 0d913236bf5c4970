# While an owner's disk is full, the logs on the other replicas exceed the quota

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** With `segment_quota_bytes` of 8 MB and the leader's disk full, the other two replicas held 18.4 MB after 12 rounds, and 1 MB more after each.
- **Cause:** Such an owner goes on committing through its peers. It chooses the oldest retained round for all replicas, from the sizes on its own disk.
- **Fix:** A worker also counts the log blobs that it has stored on a majority. A round's size is the larger of the two figures.
- **What failed first:** Rejected: counting failed local writes. Repair repeats them, so rounds within the quota would be deleted.
- **Cost:** None measured. A replica that takes over with a full disk does not know the sizes of the rounds that it has missed, so those stay in excess until they are the oldest.
- **Test:** `tests/storage/test_replication.py::test_round_sizes_count_each_written_blob_once_without_a_local_copy`

# A repaired blob counts twice against the quota, so logs and receipts expire early

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** The owner's log blobs were corrupt, and an audit repaired them. They were within `segment_quota_bytes`, but the next round deleted the oldest. A retry of its batch got `expired`; without the corruption it got `duplicate`.
- **Cause:** Every write added its size to the round, also one that replaced a file. Only the scrub corrected that, up to a day later.
- **Fix:** Only the write that creates the file adds its size. Repair measures a round again after it has copied blobs into it.
- **What failed first:** Nothing. Measuring at each checkpoint was rejected, because a commit must not wait for the owner's own disk.
- **Cost:** One `access` call per write. A file that was deleted by hand, and that a read restores before repair does, counts twice until the scrub.
- **Test:** `tests/storage/test_replication.py::test_round_sizes_count_a_rewritten_blob_once`

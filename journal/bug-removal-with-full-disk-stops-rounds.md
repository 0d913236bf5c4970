# A replica with a full disk counts as ready, so removing another stops the rounds

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** `status` said that one more failure is tolerated. A removal stayed in `draining`, and no round published.
- **Cause:** "ready" meant only that the workers had once caught up. etcd keeps running on a full disk while its files have free pages.
- **Fix:** a serving supervisor writes an unnamed file of 2 MiB every 2 s. While that fails, the replica is not ready and `status` shows the error. A removal that needs it is refused, or undone.
- **Cost:** that write, which is not synced.
- **Test:** `tests/supervisor/test_untrusted_members.py::test_replica_with_a_full_disk_is_not_ready_and_supports_no_removal`

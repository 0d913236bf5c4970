# After a power cut, a blob directory that one replica may not read keeps all replicas from serving

Status: fixed

- **Found by:** the independent test of the start gate's changes.
- **Symptom:** one round's directory lost its read permission on one of three replicas. After a restart of all, each was still "catching up" after 90 s. Nothing was lost.
- **Cause:** a catch-up needed each reachable peer to list each round. [The fix for a damaged directory](bug-unlistable-blob-directory-blocks-all-replicas.md) does not cover `EACCES`.
- **Fix:** a replica answers 423 for what it may not read, and its peers catch up without that round's listing, or that file. The directory may hold the only copy of a blob beside an old disk, so it does not count as empty:
  it stays in place, a read of that blob is unavailable instead of absent, its replica is not ready, and a change of members waits. Anti-entropy copies the blob once it is readable.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/storage/test_replication.py::test_directory_that_a_peer_may_not_read_holds_up_no_catch_up`

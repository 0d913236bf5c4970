# After a power cut, a blob directory that one replica may not read keeps all replicas from serving

Status: open

- **Found by:** the independent test of the start gate's changes.
- **Symptom:** one round's directory lost its read permission on one of three replicas. After a restart of all, each was still "catching up" after 90 s. Only the logs name the directory. Nothing was lost.
- **Cause:** a catch-up needs each reachable peer to list each round. [The fix for a damaged directory](bug-unlistable-blob-directory-blocks-all-replicas.md) does not cover `EACCES`.
- **Fix:** none yet; correct the permission. The directory may hold the only copy of a blob beside an old disk, so it must not simply count as empty.
  Left to try: go on without that listing if the other replicas have every blob that the committed log names.
- **What failed first:** no fix was tried.
- **Cost:** none.
- **Test:** `tests/storage/test_replication.py::test_directory_that_a_peer_may_not_read_holds_up_no_catch_up`

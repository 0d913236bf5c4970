# One unlistable blob directory keeps all replicas from serving

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** After a power cut, no round resumed within 70 s, although two disks were intact.
- **Cause:** The catch-up needs every peer's listing of every round, and repeated the failing one without end.
- **Fix:** A directory whose listing fails with `ENOTDIR`, `ELOOP`, `EIO`, `EBADMSG` or `EUCLEAN` has lost its blobs, like a corrupt file. Before the repair copies them from a peer, it renames the directory to `<name>-damaged-<time>`. A denied permission or a lack of descriptors proves no damage, so the replicas still wait for those.
- **What failed first:** Rejected on paper: renaming at any write. One transient `EIO` would move a pilot's only copy.
- **Test:** `tests/storage/test_replication.py::test_unlistable_directory_holds_up_no_catch_up_and_is_rebuilt`

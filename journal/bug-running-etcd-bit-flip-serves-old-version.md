# One flipped bit in a running etcd makes its replica serve an old version

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** One replica answered with version 1 while the others had 3, and all were ready.
- **Cause:** The bit was in the revision of `epoch`, so every commit failed on that member alone. Its workers believed it, and keys were compared only at a start.
- **Fix:** A second member confirms each read and swap. Each supervisor compares its member with the others every 2 s, and rebuilds it. See [etcd witnesses](etcd-witnesses.md).
- **What failed first:** The corrupt member stopped, a second replica was stopped cleanly right after it, and the cluster was down. A replica that gets SIGTERM now first helps to finish the rebuild.
- **Cost:** At least one more request to etcd for each read and swap. SIGTERM takes up to 15 s longer while a peer's corrupt member is rebuilt.
- **Test:** `tests/supervisor/test_untrusted_members.py::test_running_member_with_a_changed_revision_serves_nothing_old_and_is_rebuilt`, `tests/storage/test_etcd_witness.py::test_member_that_has_diverged_confirms_no_read_and_no_swap`, `tests/coordinator/worker/test_views.py::test_event_that_a_read_contradicts_is_never_served_and_ends_the_process`

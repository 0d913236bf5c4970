# A full disk beside an old disk loses acknowledged updates

Status: fixed

- **Found by:** the independent test of durability.
- **Symptom:** After a power cut, two replicas started without the full one. Version 3 became 1, and the full one later erased the only current log.
- **Cause:** After 10 s, a replica that could not run etcd reported no position, like an empty disk.
- **Fix:** It reports its position, from a temporary copy if necessary, or that the position is unknown. The others start only if they have the newest log. See [unknown disks](unknown-disks.md).
- **Cost:** After a restart of all replicas, the cluster waits for a machine that has the only newest log or cannot read its log.
- **Test:** `tests/supervisor/test_untrusted_members.py::test_peers_wait_for_the_only_current_log_while_its_disk_is_full`, `tests/supervisor/test_untrusted_members.py::test_peers_start_without_a_full_disk_whose_log_is_not_newer`

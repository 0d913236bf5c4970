# A disk from between two restores of release 0.2.0 rolls the cluster back

Status: fixed

- **Found by:** reading the code.
- **Symptom:** The disk wins the comparison of the logs. With such a disk made by forking a real cluster, the earlier code was not ready after 120 s. With the fix, it kept its version and receipt.
- **Cause:** Release 0.2.0 derived etcd's cluster and member ids from the backup, so the disk has the current ids and may have a higher term.
- **Fix:** A member writes `etcd/upgraded` before it first runs under a later release than 0.3.0. Rule 1 rebuilds a disk without that file, and rule 2 ignores one once a majority has it. Until that first start, the disks differ in nothing but their logs, so no rule can tell which is current.
- **Cost:** At the upgrade, each replica outside the first starting majority rebuilds its etcd member once.
- **Test:** `tests/supervisor/start_gate/test_gate.py::test_disk_that_never_ran_since_the_upgrade_does_not_outvote_those_that_did`

# A replica that never started, with a disk image from before the first start, erases the cluster

Status: fixed

- **Found by:** reading the code.
- **Symptom:** Shown on the gate's rules only: the two disks are chosen as founders, after which rule 1 rebuilds the third.
- **Cause:** An image from before the first start looked like a new bootstrap.
- **Fix:** Each bootstrap and restore gives the disk a random id, and each founder stores the ids of all founders. A disk that a started one lists founds nothing.
- **Cost:** Two of three disks lack the data then, so the cluster waits for the current disk or a restore.
- **Test:** `tests/supervisor/start_gate/test_gate.py::test_copy_from_before_the_first_start_founds_no_cluster_with_a_replica_that_never_started`

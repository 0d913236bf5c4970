# `replica remove` waited without a message while the whole cluster was down

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** With every replica killed during a removal, the command kept its last line and polled forever. `replica add --wait` has the same loop.
- **Cause:** The progress line described only the step of that replica.
- **Fix:** The line says when no replica is ready. The command still waits, since the change goes on once the replicas return.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/deployment/test_members.py::test_change_of_members_says_that_it_waits_for_a_cluster_that_is_down`

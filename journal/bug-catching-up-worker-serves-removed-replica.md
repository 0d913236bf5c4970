# A worker that is catching up serves a replica that is removed meanwhile

Status: fixed

- **Found by:** reading the code.
- **Symptom:** The removed replica could still list, read and write its blobs.
- **Cause:** Its poll passed on only the serial numbers in `control`. The removed names were read once, at the start.
- **Fix:** The poll and the view both pass the member list to `AccessControl`, and the poll runs until the view exists.
- **Cost:** None.
- **Test:** `tests/coordinator/api/test_access.py::test_worker_that_is_catching_up_refuses_a_replica_that_is_removed_meanwhile`

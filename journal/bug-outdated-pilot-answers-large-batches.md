# An outdated pilot refuses a saved batch as `not_assigned`

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** the retry of a batch of over 32 KiB got a final answer from a machine that had returned to its time as a pilot.
- **Cause:** only streams stated and checked the member generation.
- **Fix:** a POST does too, and so do the supervisors' changes of members.
- **Cost:** one more header. A gateway of 0.3.0 does not send it.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_large_batch_is_not_answered_by_a_replica_with_an_older_member_list`

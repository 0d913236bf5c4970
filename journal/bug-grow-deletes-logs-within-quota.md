# `cluster grow` deletes logs and receipts that fit the quota

Status: fixed

- **Found by:** the independent test of the replicated core.
- **Symptom:** with 53% of the quota in use, growing to four partitions deleted 4 of 7 rounds.
- **Cause:** each partition got an equal share, although the parent holds all earlier rounds.
- **Fix:** each head states its log's size. A partition may use what the others leave, and at least its share.
- **What failed first:** weighting each round by the partition count of its time: a parent that keeps few farms would hold its full quota while the new partitions fill theirs.
- **Cost:** a new field in the head. It is one checkpoint old, so the logs can exceed the quota by one round.
- **Test:** `tests/coordinator/log/test_quota.py::test_parent_keeps_the_rounds_that_fit_the_whole_quota`

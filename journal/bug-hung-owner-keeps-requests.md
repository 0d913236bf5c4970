# A gateway stayed with a replaced owner whose commit hung

Status: fixed

- **Found by:** fault schedule 47055, on three replicas, at commit 46e9741.
- **Symptom:** One partition's commits hung in a live process. Another replica took it over after 10 s, and rounds went on. One gateway got no answer to its check-ins for the 120 s until the schedule's timeout, while its watches were answered.
- **Cause:** An owner looked for a successor only between its steps, so the hung one kept its requests. Why that gateway's router did not follow the new owner by itself, as it does in other runs, was not established.
- **Fix:** An owner also watches its head. If its step has not ended 2 s after another replica is named there, it cancels the step and releases every request to the next owner. The schedule then passed, once. A hang while the owner reopens its log is not covered.
- **What failed first:** Nothing.
- **Cost:** None.
- **Test:** `tests/coordinator/worker/test_hung_commit.py::test_replaced_owner_releases_the_requests_of_a_hung_commit`

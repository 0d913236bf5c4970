# A client that is issued after a growth believes the pilot's snapshot

Status: fixed

- **Found by:** the independent test of the changes to a pilot's growth.
- **Symptom:** a pilot grew to three, and its snapshot started before the peers. `pause` with a bundle from after the growth succeeded, and the cluster was then not paused.
- **Cause:** `certificate issue` wrote no `members.json`, so the client stated generation 0.
- **Fix:** it writes the newest list of the cluster directory, as `gateway enroll` does.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** `tests/deployment/test_growth_bundles.py::test_client_that_is_issued_after_a_growth_has_its_member_list`

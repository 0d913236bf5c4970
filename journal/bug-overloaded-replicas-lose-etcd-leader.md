# On overloaded cores, rounds can stop while one of three replicas is paused

Status: open

- **Found by:** repeated runs of the suite on 2 cores.
- **Symptom:** In 3 of 6 runs, the test below published no round for a minute and timed out, and the logs that we read had `etcdserver: no leader`. Those three shared their disk with many other tests.
- **Cause:** Unknown. Our guess is that etcd's members miss their heartbeats, and that confirming each read with a second member adds to their load.
- **Fix:** None yet. The test counts as an expected failure if it times out after such a stall.
- **What failed first:** No fix was tried.
- **Cost:** None.
- **Test:** `tests/faults/test_planted_bugs.py::test_missing_fence_is_reported`

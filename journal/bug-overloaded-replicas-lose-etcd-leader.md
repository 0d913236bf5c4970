# On overloaded cores, a test's rounds stop while one of three replicas is paused

Status: fixed

- **Found by:** repeated runs of the suite on 2 cores.
- **Symptom:** the test below published no round for a minute, with `etcdserver: no leader` in the logs. It timed out in 1 of 7 runs with three copies on 2 cores, and in 6 of 6 with six.
- **Cause:** the test, not the product. Its event loop ran the proxies that carry all traffic between replicas, etcd's heartbeats included. Every 0.5 s it also ran the whole checker on that loop, for up to 2.7 s as the history grew. Each check cut all replicas off from each other for longer than the election timeout of 0.7 s.

  The same pauses without the planted bug, for 130 s per run, with all copies of a row on the same 2 cores:

  | release | checker on the loop | proxies | copies | `no leader` in the logs | published rounds |
  | --- | --- | --- | --- | --- | --- |
  | 0.3.0 | yes | yes | 4 | 174 to 322 | 8 to 11 |
  | this one | yes | yes | 4 | 240 to 530 | 3 to 6 |
  | this one | no | yes | 4 | 0 to 14 | 10 to 20 |
  | this one | no | no | 6 | 0 to 2 | 8 to 10 |

  So 0.3.0 loses its leader too. It publishes more between two outages, probably because it asks no second member; we did not isolate that.
- **Fix:** the checker runs in another process, and at most half of the time. A planted bug that needs no network fault runs without proxies. The expected failure is gone.
- **What failed first:** we suspected etcd's timeouts, fsync and the second member. Moving only the checker was not enough for six copies on 2 cores (12 of 12 timed out): the process with the proxies then got 8% of a core.
- **Cost:** none.
- **Test:** `tests/faults/test_planted_bugs.py::test_missing_fence_is_reported`

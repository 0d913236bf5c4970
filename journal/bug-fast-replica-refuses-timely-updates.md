# An owner that started with a fast clock refuses a whole round's timely updates

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** a replica restarted with its clock an hour fast, and took over a partition. Updates sent 13 s into an 80 s round got `Retry` until the close, and then `late`.
- **Cause:** a new worker dates `round` by its wall clock, and was corrected only when that key next changed, which is the close.
- **Fix:** the leader writes its time with its liveness record. A worker whose clock still rests on its wall clock adopts that time if it differs by more than the write's age can explain.
- **What failed first:** rejected by reasoning: only dropping the owner's test of the deadline. The same clock also tells the planner and the gateways that the round is over.
- **Cost:** one more small key in each swap of the leader's process. Replicas of release 0.3.0 read it as the liveness record of no replica.
- **Test:** `tests/coordinator/worker/test_leader_time.py::test_new_worker_follows_the_leader_before_the_round_changes`

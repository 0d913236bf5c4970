# An interrupted rollback under a fast clock stops the rounds

Status: fixed

- **Found by:** an independent reading of the code; reproduced in a unit test.
- **Symptom:** no round was announced until the leader's clock reached the time of the hold.
- **Cause:** the hold has the time of the worker that took the command.
- **Fix:** the leader moves a hold that is in its future to the present.
- **Test:** `tests/coordinator/worker/test_leader.py::test_hold_from_a_fast_clock_delays_no_round_for_long`

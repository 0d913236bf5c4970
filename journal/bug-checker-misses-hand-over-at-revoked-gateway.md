# The checker reported a lost job that a revoked gateway had handed over

Status: fixed

- **Found by:** one run of `tests/faults/test_schedules.py[erased_sensors_and_commands_during_stalls]` under load.
- **Symptom:** `budget.lost_assignment`: a sensor got a job at gateway B, and later `no_link`.
- **Cause:** the fault was the checker's. Gateway A relayed a check-in, and handed over its own offer before the reply, which assigned the job at B. The sensor heard only of A's job, and A's report made that the recorded one.
  A was then revoked, so `no_link` was true. The rule allowed that only for a revocation of B.
- **Fix:** it also allows `no_link` if the gateway of an earlier hand-over in that round is revoked. The recorded history passes.
- **Test:** `tests/faults/test_offer_rules.py::test_job_may_lose_its_link_if_the_gateway_of_its_hand_over_is_revoked`

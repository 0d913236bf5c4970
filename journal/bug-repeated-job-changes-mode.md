# A repeated decision can have the mode of one job and the price of another

Status: fixed

- **Found by:** `benchmarks/fault_schedules.py --seeds 7204 --replicas 6 --dense --models --deferred-checkpoints`, as `budget.second_job`, once. The seed does not fix the interleaving.
- **Symptom:** a sensor had an offer to offload for an added model. That model was retired, and a report that the gateway had sent before it received the offer got a local job at 1.82 J instead.
  The gateway handed over the offer at 0.55 J, and its update was accepted before the hand-over was reported. The reply to a check-in in between stated an offload at 1.82 J, which no plan had committed.
  One job ran, and the charge covered both, so no budget was exceeded.
- **Cause:** `Ledger.record_updates` took the model from the update and set the mode to match, because only model 0 has local jobs. The price stayed that of the newer job until the hand-over arrived.
- **Fix:** the update changes only the model, by which the planner counts it. Until the hand-over, a check-in gets the newest committed job, as with one model, and `get_jobs` states model 0 for a local one.
  A column for the update's model would have done the same, for a byte per sensor and a second source in every count.
- **Test:** `tests/planner/ledger/test_offers.py::test_update_that_overtakes_its_hand_over_leaves_a_job_that_was_committed`

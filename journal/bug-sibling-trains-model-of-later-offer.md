# A sibling's update was refused because it trained the model of a later offer

Status: fixed

- **Found by:** `benchmarks/fault_schedules.py --seeds 70013 --deliveries`, the first workload in which two real gateways of one farm train an added model.
- **Symptom:** `whole.false_refusal`: the update of a finished offload got `not_assigned`, so its sensor had spent the energy for nothing. No acknowledged update was lost.
- **Cause:** gateway A handed over an offer of model 0, to be run at its sibling B, while a reply that changed the offer to model 4 was on its way. B asked for the job's model before A's report arrived, and was told 4.
  That report then narrowed the job to model 0, and B's batch of model 4 was refused. Had the batch overtaken the report, it would have been accepted.
- **Fix:** a hand-over narrows the job's models only if the reporting gateway runs the job itself. Both offers were within the sensor's budget and the farm's shares, and an offload costs the sensor the same for each model.
  Making B wait for A's report would have lost the job whenever A is down.
- **Test:** `tests/planner/ledger/test_offers.py::test_update_of_a_sibling_may_be_for_the_model_that_it_was_told_before_the_hand_over`

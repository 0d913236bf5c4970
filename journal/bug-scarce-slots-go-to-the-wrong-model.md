# When the quorums need nearly all slots, a model can miss its quorum while another has a surplus

Status: open

- **Found by:** measuring four models near the gateways' capacity, and simulating trials on one farm with two partitions.
- **Symptom:** On real processes, quorums of 66 and 3 × 16 shared 120 slots. In one round of four, all 120 jobs succeeded, but `default` had 71 updates and one model 15.
  In the simulator, three trials with quorums of 25 on one farm of 60 slots get 11 versions in six rounds with one partition, and 5 with two. No budget is exceeded, and the other models publish.
- **Cause:** A slot is spent once its offer is handed over. With two partitions, the first plan has no counts of its peers, so it offers the trial's slots to every model:
  `default` took 2 to 8 of them, and the third trial up to 13. The round on real processes has one partition, and 18 simulated rounds of that fleet did not reproduce it, so its cause is unknown.
- **Fix:** Not built. The forecasts between rounds could carry each model's slots, so that the first plan knows which models the fleet can supply. Until then, keep the quorums below 80% of the slots that they share.
- **Test:** `tests/planner/test_models.py::test_two_of_three_trials_publish_on_a_farm_that_can_supply_only_two`

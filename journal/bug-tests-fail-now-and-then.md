# Some tests fail without a fault of the product, or pass only with one constant

Status: fixed

- **Found by:** a reading of the journal and of 6387b43, and repeated runs of the suite.
- **Symptom, cause and fix:** see the table. Durations are from a shared machine whose speed varied, with three tests on 2 cores.

| test | symptom | cause | fix |
| --- | --- | --- | --- |
| `saved.wrong_batch` | It could reject a correct batch. | In float32, a block's largest value can be rounded down by one level. | It compares each block's stored scale with the exact largest value. |
| the missing fence | 29 to 215 s in six runs, and one timeout. | [The checker blocked the network](bug-overloaded-replicas-lose-etcd-leader.md). The resumed owner often gave up its swap while its etcd member caught up. And only a randomly misrouted retry reached it. | Its etcd member resumes first, and the acknowledged batches are sent again to that owner. Six runs took 60 to 72 s. Without the planted bug, 100 s of the same steps report no lost update. |
| `release_handed_over_charges` | 10 to 67 s in 19 runs; other runs needed over 30 rounds, and one 202 s. | The bug shows only on a sensor that gets a hand-over, can afford one job and repeats its measurement. The checker on the event loop also slowed the rounds from 1 to 6 s. | In this test every job leaves its sensor that low, and 70% of the measurements are repeated. Seven runs took 14 to 57 s. |
| the differential gateway test | 2 of 10 cases failed with `REPLY_STEP_COUNT` at 2. | Two defects of the simulator. It answered an urgent first check-in only at the next regular report, up to 4.5 s late. And it booked a polled job after later hand-overs, which left the channel idle. | The simulator answers both in their own batch interval. Within one interval it takes offers first, and the replay now follows that order. The bounds are unchanged. With 1, 1.5, 2, 2.5, 3 and 4, no case has more than 4 differences, where 1% of the events, at least 6, may differ. |
| schedule seed 17 | One run had `budget.low_estimate`. | Probably [a check-in that a pause dropped](bug-offer-ignores-check-in-during-pause.md). | See there. |

- **What failed first:** resuming etcd first was not enough for the fence test (46 to 113 s in seven runs), because the clients stayed with the successor.
- **Cost:** six simulated rounds of `hulda` and `hulda_field` have the same median delay to 0.001 s, and energy per update within 0.2%.
- **Test:** `tests/simulation/test_gateway_core.py::test_core_and_simulated_gateways_agree_for_other_reply_step_counts`, `tests/faults/test_planted_bugs.py::test_missing_fence_is_reported`, `tests/faults/test_planted_bugs.py::test_released_charge_of_a_hand_over_is_reported`, `tests/faults/test_batch_rounding.py::test_largest_value_may_be_rounded_down`

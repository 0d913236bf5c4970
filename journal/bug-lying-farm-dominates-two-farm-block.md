# A lying farm exceeds its share of a block that at most one other farm trains

Status: no fix possible

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** one farm of six had 99% of a block that one other farm trained. It now has 50%, and its share is 33%.
- **Cause:** the limit followed from the number of farms that sent the block, and was 1 for two.
- **Fix:** in part. The limit follows from the connected farms, so it holds in every block that three or more farms train, and a false weight gains nothing beyond half in a block of two. A farm that trains a block alone still has all of it.
- **What failed first:** giving the heavier of two farms a third would end this symptom, but hands two thirds to a liar that understates its weight. Giving the rest to the previous version cost little in a simulation of six farms (held-out loss 0.425 against 0.421 after 12 rounds, 0.417 against 0.419 after 48). It was rejected because a block would no longer change by the average of its updates, which is also a promise, and which checkers of versions rely on for blocks that one sensor trains.
- **Cost:** two or three farms that alone train a block weigh the same, whatever their observations. A round's record states its rule (`has_fleet_limit`), so the audit still recomputes earlier versions.
- **Test:** `tests/learning/test_farm_weights.py::test_farm_has_at_most_a_third_of_a_block_without_a_majority`

## Why nothing more is possible

A block must change by a weighted average of its acknowledged updates. The weights sum to 1, so one of two farms has at least half.
Let farm A send -1 with a weight of 1,000, and farm B +1 with a weight of 8. Either A overstates its weight or B understates it, and the messages are the same.
A third for A needs a change of at least +1/3, and a third for B one of at most -1/3. Equal halves have the lowest worst case.

| way around the average | why it is no fix |
| --- | --- |
| A third for each, and the rest for the previous version | The two still weigh the same, so the block reaches the same value in 1.5 times as many rounds. A lone farm needs three times as many. |
| Leave out a block with fewer than three farms | An acknowledged update would enter no version. |
| Refuse such a batch | The first two batches of every block would be refused, and a variety of two farms would never train. |

Clipping bounds each round's change, and a quarantine and a rollback undo it.

# A lying farm exceeds its share of a block that at most one other farm trains

Status: open

- **Found by:** the independent test of suspected faults in budgets and commands.
- **Symptom:** one farm of six had 99% of a block that one other farm trained. It now has 50%, and its share is 33%.
- **Cause:** the limit followed from the number of farms that sent the block, and was 1 for two.
- **Fix:** in part. The limit follows from the connected farms, so it holds in every block that three or more farms train, and a false weight gains nothing beyond half in a block of two. A farm that trains a block alone still has all of it. No weighted average can do better, since its weights sum to 1. What is left is to stop averaging: give each farm its share, and the rest to the previous version.
- **What failed first:** giving the heavier of two farms a third would end this symptom, but hands two thirds to a liar that understates its weight. Giving the rest to the previous version cost little in a simulation of six farms (held-out loss 0.425 against 0.421 after 12 rounds, 0.417 against 0.419 after 48). It was rejected because a block would no longer change by the average of its updates, which is also a promise, and which checkers of versions rely on for blocks that one sensor trains.
- **Cost:** two or three farms that alone train a block weigh the same, whatever their observations. A round's record states its rule (`has_fleet_limit`), so the audit still recomputes earlier versions.
- **Test:** `tests/learning/test_farm_weights.py::test_farm_has_at_most_a_third_of_a_block_without_a_majority`

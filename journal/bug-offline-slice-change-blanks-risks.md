# An import that adds a block to slices blanks their risks until the backhaul returns

Status: fixed

- **Found by:** the independent test of the gateway.
- **Symptom:** After `sensor import` with `variety` and `slice_bytes` during an outage, each risk went from 0.49 to `null`.
- **Cause:** A prediction needed every block of the new slice, and the gateway caches only those of the former ones.
- **Fix:** The built-in model predicts and fits its corrections with [block 0 alone](bug-offline-whole-model-uses-other-variety.md) until the whole slice is cached. Jobs still wait for the whole slice. Another model's slice changes only with its plot.
- **Cost:** None known.
- **Test:** `tests/gateway/forecast/test_changed_slices.py::test_risk_stays_while_an_added_block_cannot_be_fetched`

# With few randomized labels, the shared block grew without bound

Status: fixed

- **Found by:** the [measurements of label privacy](label-privacy.md).
- **Symptom:** After 5,000 rounds on three sensors, the shared model was worse than the untrained one, whose loss is 0.69.
- **Cause:** A debiased label lies outside 0 to 1, so the loss has no minimum if the features separate the labels.
- **Fix:** A job on such labels does not raise the norm of block 0 beyond 16, or beyond its initial norm if that is more. The five released test vectors are unchanged.
- **What failed first:** A decay of block 0 would change every job's arithmetic, and one at publication would make a version differ from its batches' average. Both were rejected for that.
- **Cost:** One more step for firmware. A block that is already larger is not reduced; a rollback does that.
- **Test:** `tests/learning/test_model_limits.py::test_shared_block_converges_on_few_randomized_labels`

Simulated held-out loss of the shared model after 5,000 rounds, on the `pilots` of `benchmarks/forecast_quality.py`:

| limit | seed 11 | seed 12 | seed 13 |
| --- | --- | --- | --- |
| none (norms of 110, 314 and 214) | 0.964 | 2.273 | 1.253 |
| 64 | 0.708 | 0.860 | 0.717 |
| 32 | 0.571 | 0.705 | 0.613 |
| 16 | 0.526 | 0.620 | 0.543 |

A fleet of 80 plots reached a norm of 9.3 in 2,000 rounds, so the limit left it unchanged.

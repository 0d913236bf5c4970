# With few randomized labels, the shared block grows without bound

Status: open

- **Found by:** the [measurements of label privacy](label-privacy.md).
- **Symptom:** The block's norm keeps growing for as long as rounds run on the same few labels.
- **Cause:** A debiased label lies outside 0 to 1, so the loss has no minimum if the features separate the labels.
- **Fix:** None yet. The forecast's corrections rescale the block, and its check stops following the drift; an exported model has neither. Left to try: a decay of block 0 at publication. One in `train_slice` would change the arithmetic that firmware implements.
- **Test:** `tests/learning/test_model_limits.py::test_shared_block_converges_on_few_randomized_labels`

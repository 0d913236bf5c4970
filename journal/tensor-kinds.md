# Buffers in a state dictionary

`num_batches_tracked` grows by 6 in a job and shared a 4-bit block with `running_var`, whose rounding unit became 6/7. A variance turned negative within a few versions, and every prediction was NaN.
The counter also counted in the clipped norm. The privacy noise would have done the same to every variance, mask and constant.

| option | objection |
| --- | --- |
| 32 bits for such a model | 2 MB each way, and the norm and the noise stay wrong |
| the trainer declares its buffers | not a default, and replicas would have to import it |
| find constants by training on synthetic data | a layer behind a zero-initialized one looks constant, and would be frozen silently |
| **infer from the initial file's names, dtypes and values** | a float buffer with an unknown name is a gradient. If it never changes, zero stays zero; otherwise heavy clipping names it, and `--tensor-kind` corrects it |

Activations' variances range from 0.001 to 1,000, so no absolute bound or noise fits a statistic.

| where the scale is applied | objection |
| --- | --- |
| absolute changes on the wire, with bounds from the base version | every owner and the audit need the base version to validate a batch |
| absolute changes, limited only at the publication | one lying farm would decide every statistic |
| **changes in units of the base version** | gateways of 0.4.0 send absolute changes. So an upgraded cluster keeps the unit 1, and a new model with statistics refuses those gateways |

An update may at most triple a variance, and a version keeps an eighth of it. In `tests/learning/test_tensors.py`, variances from 0.0009 to 900 are within 1% after 25 rounds at every precision.
Their changes keep a float's exponent and four bits of mantissa: with one scale per tensor, the error of a large variance would exceed a small one.

# An independent attempt to recover readings

## Problem

[The noise](update-noise.md) had been measured only by its author, with standard errors of up to 4 points against a goal of 10%. The evaluator, a model, wrote none of the defence.
Every figure is simulated on synthetic farms, and is the percent by which an estimate lowers the prior's mean absolute error of hourly readings, in the better channel.

**Result:** at the default ratio of 1.1, batches and scores of versions that training yields gain at most 9%. Crafted weights gain up to 29%, and energy reports can gain 19%. Two unnoised fields leaked, and are closed.

## Method

`benchmarks/joint_recovery.py` takes about 20 minutes on one core.

1. It seals batches with the gateway's code twice, with and without its random bytes. That gives each schedule's signal ratio without the budget's formulas.
   The noise's covariance between batches is measured, so a difference of resealed batches that cancelled noise would show.
2. Each farm's update, losses and metric pass through that code without noise. The noise is then drawn at the measured ratio. Sealing 672 batches for each farm and cell would take days, and a standard error of 1 needs 500 farms.
3. Three estimates are fitted on 1,000 other farms: the posterior mean, a linear regression, and a regression on squared products. Each cell has the best.

| measured signal ratio, 32 days | 1 round | 96 | 672 |
| --- | --- | --- | --- |
| 32, 8 or 4 bits | 0.24 | 0.96 to 0.98 | 1.08 to 1.11 |
| 1 bit | 0.19 | 0.76 | 0.86 |
| one round, resealed 672 times | 0.95 | | |
| a restart before each batch; four models; a fleet of 10 farms | | | 1.09 to 1.11 |

So the bound holds, within a measuring error of 0.01, and the sensor count changes nothing. One day gets 0.35, and four get 0.55.

## The grid

These are the season's first days, in spring. Each row has the worst of an untrained and a trained network of 8,321 parameters, and of unknown, known and equal labels. The update is the same in every round.
"Other" is the worst of the last schedules above. "With scores" adds the losses and the metric of 672 versions, for the farm's own labels. The control has 1,000 times the signal, and is the row's lowest. Standard errors are up to 0.9, and 1.4 for crafted weights.

| days | sensors | control | 1 round | 96 | 672: 32 bits | 8 | 4 | 1 | resealed | other | with scores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 88 | 0.2 | 1.0 | 1.2 | 1.2 | 1.2 | 0.9 | 1.0 | 1.3 | |
| 1 | 30 | 66 | 0.1 | 0.7 | 0.8 | 0.8 | 0.8 | 0.6 | 0.7 | 0.8 | |
| 4 | 30 | 77 | 0.1 | 1.6 | 2.0 | 2.0 | 2.0 | 1.2 | 1.5 | 2.1 | |
| 32 | 1 | 24 | 0.3 | 4.4 | 5.4 | 5.3 | 5.3 | 3.5 | 4.2 | 5.4 | 3.4 |
| 32 | 30 | 22 | 0.3 | 3.8 | 4.6 | 4.7 | 4.5 | 3.0 | 3.6 | 4.7 | 4.9 |
| 32, one dominates | 1 | 89 | 0.7 | 6.3 | 7.7 | 7.6 | 7.5 | 5.1 | 6.1 | 7.7 | |
| 32, one dominates | 30 | 79 | 0.9 | 7.2 | 8.6 | 8.7 | 8.4 | 5.9 | 6.8 | **8.8** | |
| 32, the example network | 1 | 20 | 0.0 | 0.6 | 0.8 | 0.8 | 0.8 | 0.5 | 0.6 | 0.8 | |
| 32, running mean and variance | 30 | 32 | 0.2 | 2.4 | 3.0 | 3.1 | 2.9 | 1.9 | 2.3 | 3.1 | |
| the same, one dominates | 1 | 90 | 0.4 | 5.6 | 7.0 | 6.9 | 6.8 | 4.4 | 5.4 | 7.0 | |
| 1, crafted weights | 1 | 47 | 0.0 | 0.5 | 0.6 | 0.6 | 0.6 | 0.4 | 0.5 | 0.6 | |
| 1, crafted weights | 30 | 48 | 0.1 | 2.3 | 3.0 | 3.0 | 2.9 | 1.8 | 2.2 | 3.0 | |
| 32, crafted weights | 1 | 27 | 1.3 | **11.3** | **12.9** | **12.7** | **12.7** | 9.8 | **11.1** | **12.9** | **17.2** |
| 32, crafted weights | 30 | 28 | 1.2 | **12.1** | **13.6** | **13.8** | **13.4** | **10.4** | **11.6** | **13.8** | **18.1** |

- On 1,500 new farms (`--seed 1 --trials 1500`), the four cases with a dominant day gave 6.5 to 7.2 ± 0.5.
- Scores alone gain at most 1.7. That is weak evidence: their control gains only 4 to 16, because the farm's labels dominate them.
- Crafted weights need no change of the trainer. One network turns the update into the sign of the farm's temperature against the fleet's median, and a second model does so with the losses, which alone gain 10.
  Together they gain 12 at a ratio of 0.7, and 8 at 0.5. Weights that follow the estimate from round to round would gain more, and were not built.
- Four cases were repeated on new farms with the final source, and differed by at most 1.4.

The season's last days (`--autumn`) differ more between farms. These are the cases that were run, for 672 rounds:

| days | sensors | 32, 8 or 4 bits, and other | 1 bit | resealed | with scores |
| --- | --- | --- | --- | --- | --- |
| 1 | 1; 30 | 1.5; 0.7 | 1.0; 0.4 | 1.2; 0.5 | |
| 32 | 1; 30 | 7.7; 8.1 | 4.9; 5.4 | 6.0; 6.4 | 8.4 with 30 |
| 32, one dominates, on 1,500 farms | 1; 30 | 7.5; **8.7 ± 0.6** | 4.7; 5.7 | 5.8; 6.7 | |
| the same with running statistics | 1 | 8.4 | 5.3 | 6.5 | |
| 32, crafted weights | 30 | **17.8** | **13.5** | **15.3** | **28.6** |

On 500 other farms, the dominant day with one sensor gave 9.0 ± 1.0.

`benchmarks/reading_recovery.py --trials 12` seals every batch, and has the earlier estimates. As the mean of the precisions, the row space and gradient matching gained at most 4.9 ± 3.5, and the Bayesian ones 8.4 ± 3.7.
With 32 days, gradient matching also fails without noise. Of its 780 single cells, 19 reached 10, and the highest was 18.6 ± 5.6, for 32 days with known labels. On 500 farms that case gives 1.9 ± 0.2 in spring and 3.1 ± 0.7 in autumn.

## Figures without noise

`benchmarks/field_recovery.py` measures what each figure reveals, on 300 farms with 30 plots. Only the first path was reproduced with the gateway's code. The others come from reading it.

| figure | path | gain | state |
| --- | --- | --- | --- |
| the randomized labels | `label_tag` was their CRC-32. With daily imports, trying the 1,024 values of ten new labels recovered all of them | 27 | Closed: the tag is keyed |
| the median update norm of 12 ordinary versions | `is_clipping` was one exact bit a round, so changes of `round.clip_norm` could bisect the norm | 23 | Closed: with noise, it stays on the farm |
| the warmest window's temperature | Crafted weights overflow above a threshold, which loses the job, or wake a ReLU layer, whose tensors then get noise | 27 | Open, at any ratio |
| a solar sensor's daily harvest, to 10% | Its energy reports, while its store is not full. Sunny days are dry, as a weather service would also tell | 19 | Open: the planner needs the reports |

No path leads from the [fine-tuned weights](fine-tuning.md) to the backhaul, by reading.

## Wrong guesses and limits

- The first runs scored summer days, and a dominant day gained 6.4 at a ratio of 1.3. Spring days gave 8.1, and were taken for the worst. Autumn is worse still. Not every day was tried.
- With the farm's own labels, the posterior and the linear regression gained only 3 without noise, because the labels give each day's gradient a random sign. Squared products raised that control to 21.
- The pool contains the target's year of weather, which favours the estimate. The prior does not know the date or the farm's location, as an operator would. A better prior was not tried here.
- Scores were not combined with a dominant day or with equal labels. They add up to 2.5 points elsewhere, so that combination may exceed 10%.
- The grid covers one gateway for one week. More gateways, weeks or disks raise the ratio, and a dominant day has little margin.

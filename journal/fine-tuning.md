# Each farm fine-tunes its forecast

## Problem

With the default noise, ten farms could not train a network. A ReLU network's versions had a test loss of 0.667, against 0.535 for central training and 0.69 untrained. The goal was 0.556.
The example was 14 to 27% above central training. All labels here are synthetic, and figures are simulated unless they say otherwise.

## Why the version cannot get there

A Gaussian release of ratio r carries at most r² / 2 nats. So a week of ten farms' batches at 1.1 carries at most 9 bits, whatever the optimizer, the schedule or the subspace.
`benchmarks/alternatives/one_release.py` tries the most favourable use: one release of a fully trained update, no coding, and the step size that is best on the test days.

| the update and its noise lie in | ratio 1.1 | 3.5 | 11 | no noise |
| --- | --- | --- | --- | --- |
| all 492,929 parameters | 0.735 | 0.634 | 0.563 | 0.561 |
| the output layer | 0.647 | 0.639 | 0.639 | 0.639 |
| the 16 principal axes of other farms' gradients | 0.648 | 0.572 | 0.563 | 0.563 |
| the first 4 of those | 0.613 | 0.588 | 0.586 | 0.587 |

No subspace comes near the noise-free loss below a ratio of 3.5, at which [an estimate of the readings gains 27 to 36%](update-noise.md#what-the-ratio-reveals). The axes would also need public readings for every model.
Secure aggregation would let ten farms share one noise, which is a ratio of 3.5 at the price of 1.1. But one operator runs every replica, and it would end the norm checks.

## Decision

A farm has 900 true labels after a season, and what stays on the gateway needs neither noise nor flips. From the untrained weights, 30 jobs on those labels gave the ReLU network 0.547.
So the gateway trains the served version further with the trainer's own `train_slice`, and uses the result only for its forecast, as it does the built-in model's corrections.
It runs in the trainer's private processes, and the weights are not stored. Jobs, scores and the choice of the version never see them.

| question | choice | the others, as the ReLU network's loss unless stated |
| --- | --- | --- |
| Which weights? | The mean of all jobs' results: 0.548 after 40 | The last: 0.608. The mean of the second half: 0.549 |
| How many jobs? | About two passes over the labels, at most 40 | 10 jobs: 0.556. 80: 0.553. Half steps, 60 jobs, two jobs averaged per step, or two orders averaged: no consistent gain |
| Which days does a job get? | The rounds' own sample | Without its four newest: 0.001 better on average, and worse on two of five sets |
| How much of the change is kept? | The slope of a regression on the held-out days, with a prior of 0.5 ± 0.3 | All: a well-trained example went from 0.517 to 0.525, and to 0.78 with a week of labels. The slope without a prior: 0.600 instead of 0.587 with one plot |
| Which days are held out? | The validation's, for the first half of the jobs | The newest fifth: 0.563 instead of 0.555, since the test days follow them |
| With few days? | The slope times √(days / 32) | Without it, that well-trained example had 0.571 instead of 0.529 with a week of labels |
| Only with noise? | Always | That was the first rule. But it gains 0.6 to 1.4 points at ten farms without noise, and a farm that opts out gets the others' noise |
| Less noise in a small fleet's versions? | No | 0.63 times the noise: 0.552 instead of 0.554 with 90 days, but 0.614 instead of 0.598 with 7 |

The table has the example's loss before and after, by the version that it starts from. Central training has 0.513, and one plot is scored on that plot alone.

| version | 10 plots, 90 days | 10 plots, 7 days | 1 plot, 90 days | 1 plot, 7 days |
| --- | --- | --- | --- | --- |
| untrained | 0.693, 0.540 | 0.693, 0.603 | 0.693, 0.599 | 0.693, 0.650 |
| 10 farms with noise | 0.611, 0.542 | 0.611, 0.575 | 0.634, 0.593 | 0.634, 0.623 |
| 100 farms with noise | 0.550, 0.533 | 0.550, 0.552 | 0.589, 0.570 | 0.589, 0.605 |
| 10 farms without noise | 0.517, 0.519 | 0.517, **0.530** | 0.556, 0.553 | 0.556, **0.577** |

So ten noised farms add nothing to a farm that has a season of labels, but help a new one. The price is in the last row: a new farm in a well-trained fleet loses 2 to 4% at first,
because a week of its labels cannot show that the version is already better. The ReLU network lost 0.3% there. One fine-tuning takes 1 to 2 s of one core.

## Results

The unchanged ReLU trainer ran on ten real gateways for 150 periods of 10 s, with the default noise (`run_fleet` of `benchmarks/validated_gateways.py`).
The forecasts' mean test loss was 0.550 from the first period, at most 0.556, and 0.555 at rest. That is 3.9% above central training at worst, so it has no margin. Their versions had 0.64 to 0.69.
Weights that were computed again from each gateway's stores gave exactly the risks that it had shown. An earlier run, whose batches had [the running average](update-noise.md#a-ratio-of-11), had 0.549 throughout.

`benchmarks/validated_week.py` gave these percentages above central training, by seed. The worst is from the sixth hour on.

| farms, labels, noise | seeds | forecast: worst | day 7 | version: worst | day 7 |
| --- | --- | --- | --- | --- | --- |
| 10, 90 days, none; these prompted fine-tuning without noise | 101, 102 | 1.9, 1.2 | 1.1, 0.5 | 2.6, 3.2 | 1.3, 1.5 |
| the same on new seeds | 104, 105, 106 | 1.95, 1.9, 1.0 | 0.9, 1.6, 0.9 | 2.4, 2.1, 1.1 | 0.6, 2.1, 1.0 |
| 100, 90 days, none | 101 | | | 1.2 | 0.5 |
| 100, 90 days, default | 101, 102 | 3.1, 3.4 | 2.5, 3.4 | 5.8, 5.1 | 3.5, 4.3 |
| 10, 90 days, default | 101, 102 | 4.3, 2.3 | 3.4, 1.5 | 15, 20 | 14, 19 |
| 10, 7 days, default | 101, 102 | 9.9, 14 | 7.8, 8.2 | 17, 29 | 17, 27 |
| 10, 7 days, none | 101 | 4.5 | −0.1 | 12 | 0.4 |

Without noise, ten farms' versions alone still miss 2%. A round's 25 jobs move the excess by up to 1.5 points, which [their held-out labels cannot resolve](validation.md#why-no-rule-meets-both-goals-at-ten-farms).
Twenty local steps instead of eight left that scatter as it was. The built-in model's figures did not change.

## Limits

- The shared version of a small fleet is still poor, and so is the forecast of a farm without labels.
- A forecast request waits for a running fine-tuning. A trainer whose job takes over 10 s is never fine-tuned.
- A farm's wrong labels now spoil its own forecast.

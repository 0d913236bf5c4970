# Validating a custom model, and letting it rest

## Problem

A plain ReLU network of 492,929 parameters, trained as the docs advised, diverged within a day, and forecasts followed it. Log loss on debiased labels has
no lower bound, and the same 90 labels a plot were used in 96 rounds a day. The gateway's check scored versions on those labels, so it preferred the
overfitted ones, and refused a rollback. Nothing on the coordinator showed any of this.

All labels here are synthetic. "Test loss" is the expected log loss on true labels of days after all training. The machine had 32 cores, of which these runs used three.

## Design

| question | choice | rejected, and why |
| --- | --- | --- |
| How does a trainer get the bit? | It follows from the debiased label: its side of the range, and its distance | A new field: sensors of every release would need it |
| Which labels are held out? | One day of every five, by a hash of the farm | By plot: the other plots have that day's weather. Every fifth day: a scouting schedule can coincide. The built-in model holds out none, since it cannot overfit and would only lose labels |
| Who computes the loss? | The gateway, from `predict_values` | `evaluate_slice`: the trainer's loss may be unbounded |
| How do scores travel? | In `Declare`, 5 to 30% into the idle time, from a fixed sample of at most about 1,024 gateways | In batches or reports: those are at the peak, and unchosen gateways send none |
| What is compared? | The new and the best version, by the same gateway on the same labels | Stored losses: new labels change every loss |
| Who decides? | The leader, in the swap that announces the round. It never waits for scores | A swap of its own: one more message to each gateway. Waiting: gateways without scores would stop the rounds |
| How does training return to the best weights? | Under a new number; the terms name the source, and gateways copy their own | A download: 2 MB per gateway and revert |
| Trainer metrics | Per-label values from predictions and bits, clipped, averaged and noised by the gateway | A number from `train_slice`: it can be a reading. The first version took one number per metric, whose noise could not be calibrated |

At 40,000 gateways, 623 score. Collecting takes 55 ms of CPU over all owners, the decision 4 ms, and the owners send 86 kB. A gateway's scores are 139 bytes,
and the terms 44. A rest is a pause to gateways and sensors, so older releases follow it. MQTT sensors checked in only when a round opened, so a resting farm
looked silent; they now check in every period.

## The margin

The first rule took any lower loss, and rested after 8 versions. On ten real gateways the ReLU network then rested at a test loss of 0.557, although
several of its versions had 0.551. I replayed rules on recorded simulated runs of 10 farms, with a quorum of 25. The goal for that network was 0.556.

| rule | ReLU network, 12 seeds: mean; runs above 0.556 | example, 4 seeds: mean excess over its best version |
| --- | --- | --- |
| any gain, 8 versions | 0.557; 5 | 0.8% |
| any gain, 5 versions | 0.555; 3 | 0.8% |
| a gain of 0.5%, 8 versions | 0.549; 0 | 1.7% |
| 1 standard error, 8 versions | 0.553; 2 | 1.0% |
| **1.5 standard errors, 6 versions** | 0.551; 1 | 1.0% |
| the same, but any gain prolongs the training | 0.552; 1 | 1.0% |

A relative margin does not shrink as the fleet grows, so I took the standard error. On 12 new seeds it gave 0.550, with one run at 0.556 and one at 0.562.
At 100 farms with a signal ratio of 3.5 it changed the worst excess from 4.0% to 3.8% and the last day's from 2.6% to 3.1%, in 70 rounds instead of 123.

Two guesses failed. Averaging the versions since the best was worse than the best in 12 of 14 comparisons. Weighting recent held-out days more gave 0.550, 0.550 and
0.557 at half-lives of 45, 20 and 10 days.

The remaining misses are not overfitting that held-out days can show. From version 5 to 20, the true loss on those days stays at 0.523 to 0.528, while the test loss rises
from 0.548 to 0.565. Over half of that comes from the one farm whose test days are later in the year than any training day.

## The example network

The first example was the ReLU network with `LayerNorm`. These are the best test losses of short simulated runs: 10 farms without noise, and 100 farms with
normalized gradients, a signal ratio of 4.5 and the coding's added noise.

| network | without noise | with noise |
| --- | --- | --- |
| ReLU and `LayerNorm` on 96 inputs | 0.558 | |
| plus a first bias and a zero output layer | 0.550 | 0.575 |
| three times larger hidden weights | | 0.575 |
| eight times larger, and a wide last layer | | 0.565 |
| four times larger, a wide last layer, and `Tanh` | | 0.558 |
| a shared encoder of each hour, pooled by day, with ReLU | | 0.560 |
| **that encoder with `Tanh`** | 0.537 | 0.539 |

Under noise only the direction of a farm's gradient counts. ReLU's features have a large mean, so label noise along it probably takes most of the clip norm.
Learning rates of 0.05 and 0.14 instead of 0.08 changed the selected version's loss by at most 0.004.

## Results

`benchmarks/validated_week.py` (simulated; the quorum is a quarter of the plots). The figures are the forecast's test loss above central training, which picks its best checkpoint by the test loss.

| farms | noise and coding | labels at the start | worst after 6 hours, by seed | day 7 | rounds in 672 periods |
| --- | --- | --- | --- | --- | --- |
| 10 | none | 90 days | 2.5, 0.6, 1.7% | 2.2, 0.6, 0.9% | 54 to 56 |
| 100 | none | 90 days | 1.5, 1.7% | 0.6, 1.2% | 137, 100 |
| 100 | a signal ratio of 3.5 | 90 days | 3.8, 4.0% | 3.1, 2.5% | 70, 72 |
| 100 | the default, 1.5 | 90 days | 7.8% | 6.9% | 79 |
| 10 | 3.5 | 90 days | 23, 13% | 9.9, 8.5% | 79, 69 |
| 10 | the default | 90 days | 41, 23% | 14, 17% | 67, 66 |
| 10 | none | 7 days | 4.1% | 0.8% | 53 |
| 10 | 3.5 | 7 days | 44% | 28% | 57 |
| 10 | the default | 7 days | 47% | 40% | 53 |

The goal at 10 farms without noise was 2%, which one seed misses. In the tuning runs the largest excess came from a rest that began too early, and 8 versions instead of 6 did not change it.
The goal at 100 farms with the default noise was 6%, which only the ratio of 3.5 meets.
In the last two rows the forecast can be worse than the untrained model (38%). A farm then holds out about ten labels, and the noise of its scores exceeds the differences.

The ReLU network with the debiased loss, on ten real gateways for 150 periods (`run_fleet` of `benchmarks/validated_gateways.py`), with a quorum of 25. Central training has 0.535.

| updates | rounds | test loss of the forecasts |
| --- | --- | --- |
| without noise | 18 | 0.549 to 0.554 in periods 4 to 11, then 0.566 |
| without noise, again | 12 | 0.551 from period 6 |
| a signal ratio of 3.5 | 13 | 0.627 from period 6 |

No forecast's number fell, and every audit was clean.

## Why no rule meets both goals at ten farms

Rules were replayed on 20 simulated runs of the ReLU network, with other label keys and held-out days, and on 6 of the example. The ReLU network's mean excess is 3.5% from version 4 to 10 and 5% at 20,
while the example still improves at 30. So one needs an early rest and the other a late one, and 1,800 randomized labels cannot tell them apart.

| rule | ReLU network: mean excess; runs above 4% | example at its first rest: mean; runs above 2% |
| --- | --- | --- |
| **1.5 standard errors, 6 versions** | 2.9%; 3 | 2.0%; 3 |
| 1.93, which corrects for the winsorizing | 3.0%; 2 | 2.2%; 3 |
| 2.5 | 2.8%; 1 | 2.5%; 3 |
| 1.5, and at least 0.25% | 2.9%; 1 | 2.4%; 3 |
| 1.5, 10 versions | 3.0%; 3 | 1.9%; 2 |

The rule stays. The example now takes 8 local steps instead of 4, which gave 1.5% and 2 runs. On three new seeds its week's worst was 1.5, 1.9 and 2.4%, and day 7 had 1.1, 1.5 and 1.8%. At 100 farms one seed had 1.4% and 0.7%.
On ten real gateways for 150 periods, the ReLU network's forecasts had 0.549 to 0.552 from the fourth period on without noise, and in a second run 0.547 to 0.555 from the fifth.
With the default noise they had 0.62 to 0.67, and 0.667 at rest: ten farms have too little signal. That rest came after 24 rounds.

## Limits

- With one or two scoring farms, one can decide. A majority of bad farms decides in any fleet, and the gateway's own check no longer overrides a selected version.
- A model that release 0.4.0 trained has seen the held-out days.
- In a large fleet some farm imports labels in every period, so the model reverts but seldom rests.

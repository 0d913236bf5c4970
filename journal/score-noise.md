# Noise in validation losses

## Problem

Each version's loss got new noise of one label's size, and [672 versions averaged it away](bug-validation-losses-reveal-climate.md): a regression gained 23% on its prior, against a goal of under 10%.
All figures are simulated, on synthetic farms with 10 plots. Pairs are the percent gained for temperature and humidity.

## How much of that was the losses

That regression scores other farms' readings with the target's labels, so it assumes that the labels are known. Its prior does not use them. With 200 versions and the old noise:

| the observer has | gain |
| --- | --- |
| the randomized labels and no loss | 16, 29 |
| the losses, scored with the known labels | 16, 19 |
| the losses and no labels | 10, 4 |
| both, over the labels alone | 11, 2 |

So the labels alone reveal more than the losses did, and nearly all of the humidity's gain was theirs. The temperature's leak was real. The design below is sized for the second row, which is the highest.

## Options

| what leaves, for 60 versions unless stated | gain with known labels | |
| --- | --- | --- |
| Losses whose noise together is 0.02; 0.05; 0.1 | 6, 12; 4, 7; 2, 3 | Safe at 0.05, but one version then has 0.39 per farm, and differences are about 0.01 |
| The exact sign of the change against the best, for 4; 16; 60; 200 versions | 3, 4; 6, 10; 11, 16; 19, 22 | Unbounded: one bit a version is nearly the whole leak |
| That change clipped to ±0.02, at a total signal ratio of 2; 4; 8 | 0, 2; 1, 5; 5, 9 | Bounded, but a change of 0.001 costs as much as one of 0.02 |
| **Changes with constant noise, each charged by its own size** | below | Chosen |
| A sparse-vector test | | On paper: at this budget its noise is several times the clip, so most alarms are false |
| Rotation over the farms | | On paper: the fleet's information is the sum of the farms' budgets, however it is divided. It would help above 1,024 gateways, where the sample is fixed. Not built |
| Nothing, and each farm chooses alone | 0 | The operator would see no loss, metric or comparison by default |

Charging by size is an individual Rényi filter. The balance then depends on the readings, so an empty one must not show: the change is shortened, and the noise stays.
Operators also read the loss itself, so versions 1, 2, 4, 8 and every 16th get a *level* from a second budget, as do the trainer's metrics. The gateway adds the released changes to a running estimate of the level,
so the coordinator still gets one loss per version. A comparison is one more change. The label count now comes from the gateway's own examples, because a trainer chooses which predictions are finite.

## What such scores can decide

A change has noise of 0.03 per farm: 0.003 for 100 farms, 0.01 for ten. No bounded release can rank similar versions in a small fleet, so three rules stop relying on that.

- [Steps shrink with the budget](update-noise.md#a-schedule-and-a-lower-ratio), so the newest version is nearly the best.
- Any lower mean wins, and a model rests only once most farms' balance is low. The margin of 1.5 standard errors would have reverted real progress, whose budget is spent, and rested after six versions.
- Each gateway checks the fleet's choice on all of its true labels. Those never leave, and its noised batches cannot have overfitted them.
  With one week of labels, the fleet's choice ended 46% above central training, and the forecasts 37%, which is the untrained model's loss. With 90 days, at 100 farms and on day 7, the check changes the loss by at most 0.4 points.

## Results

`benchmarks/loss_recovery.py`, with the trainer's mean risk as a metric, for 672 versions. Standard errors are up to 2.5.

| options | with known labels | without | over the labels alone |
| --- | --- | --- | --- |
| none | 2, 6 | 2, 1 | 1, 0 |
| `--plots 1` | 1, 6 | 0, 2 | 0, 1 |
| `--plots 30` | 4, 6 | 2, 1 | 1, 0 |
| `--days 1` | −2, 4 | 0, 5 | 0, 1 |
| `--training-steps 0` | 3, 3 | 1, 1 | 0, 0 |
| `--crafted` | 9.9, 1 | 6, 1 | 5, 0 |
| `--signal-ratio 100`, as a control | 31, 21 | 22, 9 | 25, 3 |

The first sizes, a ratio of 2.6 for changes and a noise of 0.05 for levels, gave 4, 9, and 12 when crafted. The default has 1.95 and 0.062.
Adding the batches to the regression raised no figure above 6, but that is weak evidence: on batches alone it also fails in the control.

## Limits

- The crafted versions are one guess, by the author of the defence. Levels have no clip, so better ones may exceed 10%.
- A displayed loss has noise of about 0.2 to 0.35 per farm, and a metric 0.7 of its range or more. Ten farms learn little from either. A large difference between two models is shown too small.
- In a fleet whose farms each train in few rounds, the balances stay high, so the model reverts but does not rest.

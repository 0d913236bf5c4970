# Noise in a custom model's updates

## Problem

A stored batch of release 0.4.0 let an operator recover a plot's hourly readings to 0.2 °C, at any precision. Two goals were set: no estimate gains 10% on its prior, over up to 672 rounds,
and the example network stays within 6% of central training with 100 farms. The first default, a ratio of 1.5 with constant noise, missed both: a Bayesian estimate gained 10 to 11%, and the week ended 4 to 7% above.
[A schedule and a ratio of 1.3](#a-schedule-and-a-lower-ratio) give at most 9%, and 5%. The default is now [1.1](#a-ratio-of-11), and forecasts are [fine-tuned](fine-tuning.md).
Every figure here is simulated, on synthetic farms.

## The mechanism

| option | result |
| --- | --- |
| A fixed noise per round | Repetition averages it away. Sized for 672 rounds, it wastes the budget, since a model learns in its first 30. Rejected on paper |
| Noise that is keyed by the days, so that repetition gains nothing | The difference of two rounds would have no noise. Rejected on paper |
| A lifetime budget per day of readings | Spent days leave training, and most farms would soon sit out. Not built |
| A clip norm that adapts to the updates' norm | 500,000 noised values reveal that norm exactly. A large norm, as Adam's, would also bring noise that destroys the model. Rejected on paper |
| Noise that grows as the budget shrinks | A spent farm pollutes the fleet's mean, and the coordinator's bound has no limit. Rejected on paper |
| **Constant noise, and a clip norm that shrinks with a token bucket** | Chosen |

The farm's mean is clipped, not each sensor's update. Ten updates of norm 0.2 have a mean of about 0.08, so that wastes less of the ratio, and the sensor count drops out.
Resealing needs no rule: it is one more batch. A batch's noise is proportional to √(quorum / members), so a version's noise does not depend on how updates are divided into batches.
The noise is Box-Muller on `os.urandom`, so there is no seed. The rounding's seed and the digest are computed from the noised values.

Other fields: the trainer's example count could hold readings, so the weight is the job's observation count. Leaving unchanged tensors without noise would leak a bit per tensor and round,
so the decision is stored and leaks once. Exact validation losses of 672 versions are 672 equations in the held-out readings, so they get noise too.

## What the ratio reveals

`benchmarks/reading_recovery.py --trials 36` seals through the gateway's code. It has a network of 8,321 parameters, untrained and trained, 1 and 30 sensors, and four precisions.
The table has the worst case of each kind, in percent gained on the prior, as the mean of the precisions. The ratio is 3.5 unless a row says otherwise.

| days, batches | row space | gradient matching | posterior mean | regression | level known: posterior | regression |
| --- | --- | --- | --- | --- | --- | --- |
| 1, no noise | 100 | 75 | 75 | 85 | 41 | 72 |
| 1, 672 rounds | −2 | 3 | 8 | 7 | 7 | 6 |
| 1, 672 rounds at a ratio of 1.5 | −2 | 2 | 2 | 2 | 1 | 1 |
| 4, 672 rounds | 0 | −2 | 9 | 9 | 9 | 10 |
| 4, 672 rounds at 1.5 | 0 | −1 | 2 | 2 | 2 | 2 |
| 32, no noise | 35 | 3 | 78 | 51 | 7 | 26 |
| 32, 672 rounds | 0 | −3 | 27 | 17 | 10 | 9 |
| 32, 672 rounds at 1.5 | 0 | −1 | 10 | 10 | 4 | 5 |
| 32 with one dominant, 672 rounds | 0 | 3 | 36 | 26 | 28 | 22 |
| the same at 1.5 | 0 | 2 | 11 | 10 | 9 | 8 |
| the same on 36 other farms, with standard errors up to 3 | 0 | 0 | 9 | 9 | 6 | 5 |

- After 1 round no cell exceeds 8. After 96 the gains are most of the final ones. Sealing one round 672 times gains at most 7 for 1 day and 24 for 32.
- Single precisions have standard errors of up to 9, and scatter accordingly. For 1 day, gradient matching reached 10.3 ± 5.1 in one cell, and the posterior mean 15.6 ± 4.3.
- Two columns are weak evidence at 32 days, because they also fail without noise: gradient matching, and the posterior mean with the level known. A preconditioned gradient matching on a network
  of 492,929 parameters, which is not in the repository, was run on 672 sealed batches of four farms. Its error was 2.19 °C against a prior of 2.03 with 1 sensor, and 1.91 against 1.77 with 30.

The first guess was that 32 days hide each other, which allows √32 times one day's ratio, about 4.5. Gradient matching agrees. The posterior mean does not: it gained 30 to 40% there, because all days
share the farm's level, and because its pool contains the true weather. The exponent of ⅓ joins the ratio that is safe for one day, 1.1, to 3.5.

## What else leaves the farm

An independent check looked at the other messages. `benchmarks/loss_recovery.py` fits a linear regression on 400 other farms, and tests it on 100 (300 and 60 with 30 plots). It knows the labels and the versions, which are
those of the small network with the default noise. It uses the product's loss and sampler, but no running gateway. The table has the percent gained on temperature and on humidity, with standard errors of up to 4.

| what leaves | 1 plot | 10 plots | 30 plots |
| --- | --- | --- | --- |
| The exact loss on 7 days of new observations | 2, 34 | 1, 22 | −4, 20 |
| The same with noise of 1 per label | 0, 5 | 0, 6 | 1, 10 |
| The validation loss of 1 version, on 18 held-out days | 1, 6 | 6, 9 | 2, 14 |
| Of 96 versions | 3, 10 | 12, 18 | 13, 21 |
| Of 672 versions | 9, 13 | 23, 22 | 26, 23 |
| Of 672, with 10 times the noise | 2, 8 | 9, 16 | |
| Of 672, with 100 times the noise | 0, 1 | 6, 13 | |

- **The loss on new observations** left exactly, and the difference of two declarations gave one day's loss. A gateway that adds noise now computes none. Noise per label was rejected: it hides less with more plots,
  and a trainer's own loss has no known scale. The price is that such farms have no part in the fleet's loss, and are never outliers by their loss. They still send validation losses.
- **Validation losses** miss the goal, until [they got budgets](score-noise.md). A model that rests publishes fewer than 672 versions in a week, but 96 already gain 18%.
- **Restarts repeated the budget** in two ways. A clock that was behind for one batch was stored, so its correction counted as a pause. And a ledger that could not be written left the old balance.
  With either, seven periods of 96 rounds had a ratio of 3.50 instead of at most 1.5. The stored time now never decreases, and a batch whose cost is not stored spends at most one round's refill.
  A clock that jumps ahead still refills the balance, and so does a new disk.
- **Running statistics** hold. For the mean of a layer that normalizes the raw inputs, sealed 672 times, the posterior mean gains 4.7 ± 1.4 with 3 days and 1.9 ± 2.4 with 32 (`benchmarks/statistic_recovery.py`). Variances were not measured.
- By reading only: a batch's `noise_std` depends on the member count and the settings, and the step between versions is computed from the sealed batches, so it reveals no more than they do.

Not measured: the trainer's metrics, all messages in one estimate, and versions that an operator crafts to make the losses reveal more.

## What the ratio costs

The loss above central training in `benchmarks/validated_week.py --defaults`, after 6 hours and after the week:

| farms | no noise | ratio 3.5 | ratio 1.5 |
| --- | --- | --- | --- |
| 100 | 1.5%, 0.6% | 3.8%, 3.1% | 10%, 4.0%; another seed 8.3%, 6.6% |
| 10 | | 23%, 10%; another seed 13%, 9% | |

The first default was 3.5, because a default through which a fleet cannot learn makes farms opt out, which reveals more. But it let the Bayesian estimate gain 27 to 36%.
**The default is 1.5, because a leak cannot be undone:** a farm can raise its ratio later, but cannot recall a batch.
`doctor` keeps its limit of 10 for the fleet's joint ratio, which 10 farms at 3.5 just exceed. That now takes 45 farms instead of 9. The limit assumes that only the joint ratio matters, and was not measured at 45 farms.

These were tried in a cheaper simulation, with one gradient per job, 25 of the 100 farms per round, and the best version chosen on the test set. Central training has a loss of 0.519.

| change | loss |
| --- | --- |
| A ReLU network with LayerNorm, at ratios of 1.25, 2.5 and 4.5 (real jobs, 10 farms per round) | 0.626, 0.603, 0.550 |
| The example's present network at 1.5 and 3.5 | 0.571, 0.550: the architecture gains as much as a ratio three times higher |
| Spending 1/16, 1/32 or 1/64 of the balance per batch, at 3.5, over a week with resting | 0.534, 0.532, 0.535: no difference |
| A version's noise of 0.003, 0.0053 or 0.009, at 1.5 and 1/32, over a week | 0.558, 0.552, 0.547: within the two seeds' spread of 0.015 |
| A first balance of 0.9 instead of 0.75, at 1.5 and 1/32 | 0.557 against 0.560 |
| Steps without their coding's error, at the same settings | 0.552 against 0.560 |

Resting saves the budget, and time refills it. Not tried: a subspace for the updates, and giving each sensor of a farm other days, which would bound a dominant day's share.

## A schedule and a lower ratio

Constant noise with a shrinking signal ends as a random walk, and exact validations hid that by picking its best point. Noised ones cannot. So the noise now starts twice as high,
and shrinks with the balance from 0.35 to 0.1. The ratio fell to 1.3.

These are the example's test losses at 100 farms, as the mean of three seeds, whose own standard error is about 0.005. The simulation runs real jobs for 8 farms a round, and adds the noise of all 100.
Central training has about 0.515. The first table has a ratio of 1.5 and 40 rounds.

| change | loss |
| --- | --- |
| none | 0.561 |
| serving a running average of the versions | 0.563: the model is still improving, so an average lags |
| twice the noise, shrinking with the balance's root; four times | 0.553; 0.563 |
| four times the noise, shrinking with the balance; six times | 0.550; 0.561 |
| at 0.553: no error from either coding | 0.546. The output layer's noise does the harm, and short tensors already get finer levels |
| at 0.553: a random sixth of the values in each round, which needs no coarse coding | 0.550. Not built |
| at 0.550: three times larger hidden weights; 2.7 times smaller | 0.546; 0.571 |
| at 0.550: centered encoder features | 0.555 |

| at a ratio of 1.3, for 48 rounds | loss |
| --- | --- |
| the chosen schedule; with three times larger hidden weights | 0.557; 0.551 |
| with those: 1 local step instead of 4; three times the learning rate | 0.562; 0.562 |
| with those: spending 1/32 per batch, for 96 rounds | 0.545, but 0.575 after six hours instead of 0.562 |

A linear model of the output layer alone reproduced the product's week (8.0% above central after 24 rounds and 5.9% after 70, against 8.2% and 5.6%), and isolated the cause.
With the noise removed but the clip kept it still ended at 4.3%, and with three times the clip at 2.2%. So **the steps are too short, and longer ones bring their noise**: the optimum is flat.
Fewer and larger steps (1/10 per batch) gave 6.4%. Features 1.5 times larger gained 0.4 to 0.9 points, and a sharper encoder 0.4 to 0.8, so the example has both. Clipping by tensor was not tried.

Small fleets need less noise. At 10 farms the linear model ended at 30% with the full noise and 23% with half; at one farm, 58% and 32% with a quarter. So below 40 batches a round, the default shrinks with their root.
A farm's noise now depends on its balance, so noised batches are no longer compared for outliers.

`benchmarks/validated_week.py --defaults` on seeds that tuned nothing, in percent above central training:

| farms | labels at the start | worst from the sixth hour on | day 7 | rounds |
| --- | --- | --- | --- | --- |
| 100 | 90 days | 7.1, 5.2 | 5.0, 5.2 | 71 |
| 10 | 90 days | 27, 18 | 21, 14 | 70, 71 |
| 10 | 7 days | 37 | 37 | 70 |
| 1 | 90 days | 29, 43 | 28, 40 | 69 |

The first seed at 100 farms misses 6% until the second day, and ends each later day within it. The first seed at 10 farms had 32% and 27% with the full noise, and prompted that rule.

`benchmarks/reading_recovery.py --trials 24` at 1.3 gave at most 8.6 ± 3.8 as the mean of the precisions, for 32 days and 30 sensors. Three of the ten cases had single cells of 11 to 15, with standard errors of 5 to 6.
On 64 further farms, the dominant day gave 8.2 ± 2.5: 7.8, 12.3 and 12.0 at 32, 8 and 4 bits, and 5.1 at the default of 1 bit. So the finer precisions are at the limit, without a margin.

## A ratio of 1.1

A dominant day had no margin at 1.3. On 150 farms, with the noise drawn directly, the posterior mean gained 3.7, 4.5, 5.5 and 7.5 ± 1 at ratios of 0.9, 1.0, 1.1 and 1.3.
So the gain follows the squared ratio, and the cells of 12 were mostly sampling error. [Harder days and estimates](independent-recovery.md) gain 8.8 at 1.1.
Lowering only the finer precisions was rejected: short tensors get finer levels at 1 bit too, so the coding is no protection to rely on.

The linear model of the example's output layer gave these test losses after 36 rounds at 100 farms, as means of 8 or 12 runs. Central training has about 0.516.

| change | loss |
| --- | --- |
| a ratio of 1.3; of 1.1 | 0.553; 0.560 |
| at 1.1: the clip without the noise; neither | 0.533; 0.520 |
| 0.7 times the noise and clip; 1.5 times | 0.562; 0.567 |
| 1.5 times, and a running average of the versions | 0.563 |
| a learning rate of 0.01; 0.1; 32 local steps at 0.02 | 0.555; 0.583; 0.573 |
| each batch carries the farm's running average of updates, with a decay of 0.5; 0.8; 0.9 | 0.551; **0.546**; 0.548 |
| with that average, in 12 runs: no change; a first balance of 0.9; spending 1/32 for 70 rounds | 0.551; 0.552; 0.552 |
| the same: the noise shrinks from a balance of 0.2; of 0.5, which is kept | 0.564; 0.549 |

The clip keeps only a batch's direction, and most of that is the sampling error of two or three plots. The running average removes it, and changes no bound.
It gains 2.7 points here, but only 0.5 in one week of the whole network: a worst of 5.4% against 5.8%, and 3.6% against 3.5% on the last day.
**It was built and removed,** because it carries an update into several versions, also one of an abandoned round, which the second promise forbids. Commit 077780c7 has it.
Without it, two new seeds had at most [5.8% and 5.1%](fine-tuning.md#results), so the linear model is too pessimistic.

## The accountant

Gaussian mechanisms add up in zCDP, so the ledger is one number for all models. OpenDP converts it. It takes 150 MB, so it is an extra. Google's `dp-accounting` pins `attrs` below 24 and `typing-extensions` to 4.9.
The formal budget is off by default because it ends training: ε = 8 at δ = 1e-6 allows a ratio of 0.73 in all, against 1.5 in the default's first week.
A test checks the resulting δ against the Gaussian mechanism's exact formula. The sampler uses floating point, which the accounting does not model.

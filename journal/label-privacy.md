# Keeping scouting results on the farm

## Problem

Release 0.1.0 said that observations never leave the farm. An update is a smooth function of at most 32 labels, so a Gauss-Newton fit of the stored sums recovers
them: every label in `tests/gateway/test_inversion.py`. Plot blocks were also published to every farm.

## Labels

Randomized response, drawn once from a keyed hash of (plot, time), then debiased. Fresh noise per round would average out over 96 rounds a day.
The gateway randomizes, so a sensor of the release needs no change: it accepts any finite label.

| question | options | choice |
| --- | --- | --- |
| a corrected value | Keep or replace by a coin: a visible change proves that the label is true. A new draw per value: doubles the epsilon. XOR with one flip: shows the change, but not its direction. | XOR |
| a changed epsilon | One uniform against two thresholds: a label that changes is true at the higher epsilon. A stored epsilon per row: lost with the gateway. The parity of a keyed Poisson process: the noisier label is a function of the other and of independent noise. | Both of the last two, so a replacement reveals no more than its own setting |
| an upgraded gateway has no farm key | Sit out until `sensor import`: stops every farm. Its own key: two gateways draw twice. Gateways share no secret from which to derive one. | Its own key, which `sensor import` adopted. [Since replaced](label-key.md). |
| the sit-out's reason | A new code fails on the release's sensors. | `no_labels`, with the cause in `Declare`, the log and `doctor` |

Weights, `has_labels`, the observation tag and the history sample depend on times only. Clipping and scores see only randomized labels. The `Gateway` object keeps no
true label; the forecast opens the store itself. Block lists no longer have a hash of the plot.

Not closed: a batch that the release sealed is resent unchanged after the upgrade. A gateway with its own key that relays no check-in cannot tell that it has a peer.
Nothing detects two gateways that were enrolled from different sensor directories.

## Blocks

Keeping every variety block was the first plan. In the tutorial, one plot alone trains the Merlot block, so it is a plot block. A variety is now shared only if the inventory
lists it on two farms. The coordinator cannot tell hashed blocks apart, so a cleanup keeps block 0 alone. Dropping an old gateway's blocks from each version would break
promise 2, so the cleanup repeats when the number of old gateways falls. A rollback past a cleanup clears the same blocks.

## Corrections

A logistic regression with normal priors per farm and plot, on top of the shared logit. Tutorial loss at version 5, mean of 8 or 12 keys, simulated (the release has 0.480):

| plot sigmas: constant, others | 1.5, 0.25 | 1, 0.5 | 1, 1 | 0.7, 0.7 | 0.5, 0.5 |
| --- | --- | --- | --- | --- | --- |
| loss | 0.511 | 0.494 | 0.489 | 0.483 | 0.481 |

We chose 0.7 and 0.5 after seeing this, so the tutorial is no independent test. The 6,000 plots are.

## Results

Simulated: `python benchmarks/forecast_quality.py EXPERIMENT`, held-out log loss for seeds 11 / 12 / 13.

| experiment | before | now |
| --- | --- | --- |
| `hulda`, round 48: randomization alone | 0.4398 / 0.4552 / 0.4562 | 0.4422 / 0.4581 / 0.4585 |
| `plots`: the shared model alone | 0.482 / 0.476 / 0.489 | 0.495 / 0.487 / 0.502 |
| `plots`: with corrections from the same 32 observations | the same | 0.448 / 0.442 / 0.451 |
| `plots`: from all 96 | the same | 0.436 / 0.430 / 0.440 |
| `tutorial`, version 5 | 0.480 | 0.483 / 0.485 / 0.484 |
| `tutorial`, version 100 | 0.462 | 0.486 / 0.487 / 0.501 |
| `tutorial`, version 1,000 | 0.488 | 0.520 / 0.487 / 0.533 |
| the same without the [guard](model-quality.md) | | 0.591 / 0.536 / 0.681 |

We had not expected the last rows. The debiased loss has no lower bound, so with only 96 labels the shared block drifts away for as long as rounds run. A decay of block 0 would
stop that, but it changes the arithmetic that firmware implements. ([A limit on its norm](bug-shared-block-drifts-on-few-labels.md) came later.) A pilot that trusts its operator should set `label_epsilon = inf`.

Real processes: `python benchmarks/label_inversion.py RELEASE/src`, 24 sensors of the release, 32-bit sums, a reader who knows the readings.
On the release it recovered 264 of 264 labels. Over 1,013 rounds after the upgrade it recovered 514 of 576, or 89.2%, where randomized response gives 88.1 ± 1.4%.

## Two keys on one farm

`sensor import` on two gateways, each with the default sensor directory, created two keys, so each label of a shared plot was drawn twice. A warning from `doctor`
was built first, but left the leak in place. Now `Declare` carries a digest of the key, and the coordinator accepts only the farm's first. That also stops a gateway
that shares no plot: telling the two cases apart would need the plot ids.

## Why the tutorial trailed the release at version 100

We had blamed the randomization for all of it. Simulated, with true labels the loss is still 0.483 against 0.462, and one plot has the whole difference: `meadow` is diseased
in 2 of 32 training results and 10 of 30 held-out ones. Its correction follows the former (0.733). Its sensor never trains, so the release never learns them (0.590).
On 24 other draws of the tutorial's results, true labels give a loss 6.7% below the release's.

The rest is overfitting: block 0 reaches a norm of 6 to 12, against 4.9 on true labels. So the farm's correction now also fits a factor on block 0.
Mean held-out loss by the sigma of that factor, at version 100:

| sigma | none | 0.15 | 0.3 (chosen) | 0.5 | 1 |
| --- | --- | --- | --- | --- | --- |
| those 24 draws, without the guard (release: 0.446) | 0.449 | | 0.421 | 0.418 | 0.416 |
| their worst ratio to the release | 1.23 | | 1.03 | 1.02 | 1.02 |
| the tutorial, 10 keys | 0.487 | 0.486 | 0.486 | 0.486 | 0.486 |
| 10 pilots of 4 plots on the stand-in's weather | 0.440 | 0.439 | 0.435 | 0.433 | 0.432 |
| the cost: 48 observations, on a good version 24 of 20 farms | 0.495 | 0.495 | 0.497 | 0.499 | 0.504 |

The guard saw every fifth version after the 20th. With 640 observations per farm the factor costs 0.02%. A second factor for the rough features gained nothing more.
A farm sigma of 4 gained about as much on the tutorial, and a plot sigma of 0.5 more, but that would fit the priors to one draw.

With the [tighter guard](model-quality.md#a-slow-drift-on-a-small-farm) too, against the release on seeds 11 / 12 / 13:

| `forecast_quality.py` | version 100 | version 1,000 |
| --- | --- | --- |
| `tutorial` | +4.7 / +5.5 / +6.3% | +3.4 / 0.0 / +5.0% |
| `pilots` | −9.8 / +3.0 / +1.0% | −7.6 / +0.8 / −0.1% |

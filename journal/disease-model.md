# The disease model and its dataset

## Problem

A job must be real training, cost about a millisecond so that 10,000 fit in a simulated round, work for any layout, and be simple enough for firmware.

## Features

- The Broome terms (1, W, WT, WT²) would give the model the labels' own formula, and use 4 of a block's 256 parameters. Not built.
- Random Fourier features need a shared random generator in firmware. Not built.
- Chosen: products of cosines over wetness and temperature. They exist for any block size and need no table. Amplitudes of 1/(a² + b²) bound the squared
  norm near 3.6, so one learning rate is stable for all data. The high frequencies carry little: this task does not need 2 MiB.

Correction blocks are scaled by 1/sqrt(k − 1), so the step does not depend on the slice size. They all get the same gradient, so the eight steps run on
their sum, and the blocks are written once. A job with its data generation and aggregation takes 0.35 to 0.5 ms, or 6 ms when dense.

That shortcut had a bug: a one-block slice trained a correction that it then had nowhere to store. The loss fell anyway, and no learning test noticed.
The scalar implementation written for the test vectors disagreed by 0.22 on its first run.

## Regularization

Labels change once a day and there are 96 rounds a day, so a sensor sees the same 32 labels many times. Held-out log loss for 200 sensors with a random
quarter per round, seeds 1 / 2 / 3 (`python benchmarks/learning_curve.py --decay D --seed N`; it starts at 0.693):

| decay of corrections per step | round 5 | round 24 | round 96 |
| --- | --- | --- | --- |
| 1 (none) | 0.426 / 0.465 / 0.459 | 0.418 / 0.456 / 0.447 | 0.448 / 0.485 / 0.477 |
| 0.95 (chosen) | 0.428 / 0.467 / 0.461 | 0.412 / 0.451 / 0.438 | 0.407 / 0.447 / 0.433 |
| 0.8 | 0.438 / 0.477 / 0.468 | 0.430 / 0.469 / 0.452 | 0.424 / 0.468 / 0.448 |

No decay wins a five-round demo and then overfits.

## Does it matter who takes part?

| fleet | a random quarter | always the same quarter (`--fixed`) |
| --- | --- | --- |
| 200 sensors, round 96 | 0.407 / 0.447 / 0.433 | 0.442 / 0.482 / 0.470 |
| 40,000 sensors, round 5, seed 1 | 0.481 | 0.480 |

We expected a gap at both sizes, and were wrong. The scenario format draws blocks uniformly, so 59 of 40,000 sensors share each block, and any quarter
of the fleet still trains it about 15 times. At that size, equal held-out loss is weak evidence that a policy is fair; daily coverage is the better measure.
A 24-round fixed run hit its timeout on the busy machine, so the comparison stops at round 5.

## Dataset

Readings and labels are looked up in seeded tables by (sensor, day). Nothing is stored per sensor but a few offsets, and every process sees the same data.
Every fourth day is held out for all sensors. Farms read the weather with shifts of up to ten days, so a held-out day's weather can occur in another farm's
training data, but its labels cannot. The Broome formula is applied outside its fitted 4 to 20 wet hours, which is harmless for synthetic labels.

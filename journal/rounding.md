# Rounded batches

An update of four blocks took 4.2 KB, on links of 64 kbit/s and on three disks.

## The default precision

`benchmarks/precision_loss.py`: 96 rounds in one process, batches of one update, steps rounded too. Each cell is the change of held-out loss against float32,
as the mean (and the worst) of five seeds. Bytes are per block, and count the whole message.

| model | 8 bits, 400 sensors | 4 bits, 400 sensors | 4 bits, 12 sensors | bytes at 32, 8 and 4 bits |
| --- | --- | --- | --- | --- |
| built-in | 0.001% (0.002) | 0.015% (0.066) | 0.000% (0.15) | 1,061; 164; 95 |
| frost | -0.017% (0.005) | 0.138% (0.255) | 0.38% (1.42) | 122; 39; 25 |
| dense, 78,336 parameters | 0.001% (0.002) | 0.004% (0.080) | 0.11% (0.33) | 1,036; 194; 80 |

The limit was 0.3%, so the default is 4. The frost example exceeds it with three updates a round; at 8 bits it loses 0.07% there.

## Choices

- The random numbers are BLAKE3's output and not a NumPy generator's, so a checker in any language can repeat a step.
- Stochastic rounding lengthens a vector, so an update at `clip_norm` would be refused. A looser check was the first plan. It has to allow a factor of
  1 + sqrt(block size) / 7, which is 3.3 by default, and a liar could use all of it. The gateway clips the rounded batch again instead, and the check is unchanged.
- Scales stay float32. Two bytes per block less would lose the exact largest value, by which the checkers notice a missing update.
- The owner first decoded each batch twice, to validate it and to sum it: 0.54 ms each for a dense batch, against 0.21 ms for the sum. It now keeps the levels in between.

## What a round stores

At 40,000 sensors, on real processes, batches were then no longer the largest part: plans 3.1 MB, the checkpoint 4.3 MB, batches 2.1 MB. Tried on those files:

| change | before, MB | after |
| --- | --- | --- |
| a plan's four arrays in one frame (chosen) | 2.82 | 2.53 |
| the same with transposed bytes | 2.82 | 2.71 |
| the registry compressed (chosen) | 0.76 | 0.27 |
| the planner's columns with transposed bytes | 3.59 | 3.12 |

We expected transposing to win. It hides the whole values that repeat between columns, so the planner's state is one frame with a long window instead.
Most of the rest is the mantissas of measured float64 values.

With both, and with held updates, a round stores 8.13 MB (`running_costs.py --rounds 4`, one run); the goal was 8.

Zstandard's level, on one round's files of 10,000 sensors; each cell has the size in KB and the CPU time in ms on a 2-core machine:

| level | checkpoint | plans |
| --- | --- | --- |
| 1 | 734, 10 | 630, 8 |
| 3 (chosen) | 707, 14 | 620, 9 |
| 5 | 701, 26 | 619, 23 |
| 7 | 693, 35 | 607, 44 |

Higher levels would block the event loop for little gain. We expected level 3 to reach the goal. **Miss:** the third round at 0eba479 stores 8.06 MB
(`running_costs.py`, one run): segments 4.96, the checkpoint 2.87, receipts 0.16 and the version 0.08. Level 1 was not run at that commit and size.

# Slicing the model, and validating sums

## Problem

The model has 2 MiB. At the scenario's radio powers (0.66 W to send, 0.115 W to receive), one dense exchange costs 3.3 J at 4 Mbit/s and 87 J at
150 kbit/s. A sensor harvests 0.5 to 4 J a round. At the slow rate it also holds the farm's channel for 224 s.

## Options

These figures are calculated, not measured.

| option | bytes each way | J at 150 kbit/s | verdict |
| --- | --- | --- | --- |
| dense float32 | 2,097,152 | 87 | above a full 20 J store |
| dense, 8 bits | 524,288 | 22 | the same |
| top 1% up, dense down | 42,000 up | 14 | the download alone is 13 J |
| a slice of four blocks | 4,096 | 0.17 | chosen |

A version is averaged per block, over the updates that touch the block. Dividing by the round's total weight would shrink a correction block's step
by 680 (three blocks of 2,047). The cost is privacy: a block's sum often has one contributor.

An update is a difference from the base, so clipping bounds its effect, and a block without updates stays as it is. Dense is the same code with every block in the slice.

## What the coordinator can check

It sees sums, not updates. With clip norm C, per-block sums S and per-block weights W:

- The obvious check is |S| ≤ W·C per block. It lets a one-member batch move each of 2,048 blocks by C, a total of 45 C.
- Jensen's inequality adds Σ |S|²/W ≤ (total weight)·C², which is tight for one member. We apply both.
- With a weight of 1e-40 and sums of 1e-25, the float32 squares underflow to 0, both checks pass, and the mean is 1e15. Hence a minimum weight of 1e-6.

A gateway that understates its block weights can still move every block that nobody else trains by C. The bound on a gateway is per block, not per model.

## Cost

CPU time in one process on a busy two-core machine, the best of five repeats.

| step | one sliced update | 30 sliced | one dense |
| --- | --- | --- | --- |
| validate, with one float32 dot product per block, which also exposes NaN | 11 µs | 15 µs | 58 µs |
| tried: `isfinite` and a float64 norm (these two alone) | 5 µs | 24 µs | 3,540 µs |
| accumulate in float64 | 5 µs | 24 µs | 208 µs |
| build a batch, first version | 17 µs | 385 µs | 8,386 µs |
| build a batch, without float64 temporaries for a single update | 5 µs | 212 µs | 291 µs |

The 30-update case did not change between the last two rows, so its difference shows the noise: about a factor of two.

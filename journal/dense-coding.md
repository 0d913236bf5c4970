# Coding dense batches and steps

A dense network of 500,000 parameters cost about 190 kB each way at 4 bits, with a weight, an index and a scale per block. A farm's budget of 0.35 GB a month is 121 kB a round
for one batch, one step and the reports, and 40,000 gateways fetch each step. So a batch got 1 bit per value, and a step 0.63.

With the privacy noise, a batch is almost purely Gaussian, and so is a step. An unbiased coding then *multiplies* that noise, and the step's factor multiplies the batch's.
The quantity to minimize is therefore the product of the two variance factors.

## Options

| coding | variance factor, batch × step | unbiased | |
| --- | --- | --- | --- |
| stochastic rounding to a wide spacing, bitmaps, Zstandard | 3.0 × 5.6, computed | exactly | `benchmarks/alternatives/dense_codings.py` |
| a randomized Hadamard transform, then signs (EDEN), with a dead zone for steps | 1.57 × 2.1, computed | only if the norm is spread over many values | the same file |
| **subtractive dithering, Huffman-coded per group of four** | 1.62 × 2.8, measured | exactly | `learning/dithering.py` |
| the rate-distortion bound for a Gaussian | 1.33 × 1.7 | | |

Subtractive dithering alone gains little at this rate: the levels are those of stochastic rounding, and cost as many bits. The gain comes from coding each level given its dither.
An arithmetic coder would be too slow in Python, so each byte holds four symbols in the order of their dither magnitudes, and Zstandard's Huffman table does the conditioning.
It is within 2.6% of the bytes' entropy at one bit and 7% at 0.6, where chance matches cost 2 kB. `btopt` recovers half of that at 12 times the encoding time, and is not used.

Two designs were dropped on paper. One random phase per batch, in place of a fine dither per value, is unbiased too, but lets all small values pass together, along the gradient.
A rotation shared by a round would let owners sum without inverting it, but per-block farm weights, corrections and the audit would all need the rotated space.

## Held-out loss

`benchmarks/coding_loss.py`, simulated, with the product's own clipping, noise and coding. Each cell is the best version's loss per seed, or its change against float32.
The harder task is a convolutional network with batch normalization that regresses the night's minimum from exact labels; its loss is in (°C)².

| | example, noise, 100 farms | harder, noise, 100 farms | example, no noise, 10 farms | harder, no noise, 10 farms |
| --- | --- | --- | --- | --- |
| options | `--jobs 1 --rounds 40` | the same | `--jobs 2 --rounds 80` | the same |
| float32 | 0.5489, 0.5331 | 14.6, 15.5 | 0.5371, 0.5148, 0.5020 | 5.01, 5.04, 4.73 |
| dithered | +0.05%, -0.01% | 27.6, 32.6 | +0.02%, +0.03%, 0.00% | -0.03%, +0.24%, +0.04% |
| stochastic | +0.8%, +8.2% | 41.9, 20.7, then diverges | +0.17%, +0.30%, +0.19% | +2.5%, -2.4%, +5.5% |
| rotated | +1.4%, +0.2% | 21.2, 16.6 | 0.00%, -0.09%, +0.04% | +2.0%, -0.1%, -4.4% |
| 4 bits | | 15.6 (first seed) | | |
| dithered batches, float32 steps | | 11.9 (first seed) | | |
| dithered batch and step, kB | 63.1, 41.3 | 57.0, 36.7 | 58.0, 41.8 | 46.8, 37.3 |

On the example with noise, the mean loss of all 40 versions rises by 0.9% and 0.7%, more than the best one's.

**Miss:** with the noise, the harder task's loss doubles, and no coding of this size stays within 0.5%. Its weights are about 0.024, and 40 versions add a noise of 0.033, which the codings raise to 0.07.
Exact steps remove the loss, so the step's factor of 2.8 is the cause; that run even beat float32, which shows how far one seed can be trusted. Such a model needs `precision_bits = 4` or a lower `noise_std`.
The rotated coding does better there, and worse on the example. We chose dithering because it is unbiased for every input, needs no matrix product, and follows float32 most closely in three of the four columns.
Not tried: equal sizes for both, which would give a product of 3.5 but a step of 52 kB; and error feedback on steps, which would spread an update over several versions.

## CPU

One core of a 32-core machine, 500,000 values: encoding 3.3 ms, decoding 0.42 ms, expansion to float32 0.13 ms, and the float64 sum 0.25 ms. No Raspberry Pi was measured.
The owner expands twice, to cache one byte per value. Its whole path took 1.6 to 2.1 ms while other programs loaded every core, against 1.5 ms at 4 bits and a goal of 1 ms.
Four threads validated no faster than one, because every NumPy call hands over the GIL. Scaling equal segments in one call cut their time per batch from 1.37 to 0.90 ms.

`dense_round.py --gateways 300`, real processes on an otherwise idle 32-core machine, three runs each, alternating in pairs of rows:

| | round, s | last receipt, s | Flower 1.47, s | ratio | CPU of the replicas, s |
| --- | --- | --- | --- | --- | --- |
| 201b5ab, 4 bits | 1.45, 1.58, 1.56 | 1.22 to 1.35 | 3.10, 3.14, 3.07 | 0.47, 0.50, 0.51 | 2.3 to 2.6 |
| f61e7514, dithered | 1.54, 1.40, 1.44 | 1.07 to 1.22 | 3.28, 3.19, 3.09 | 0.47, 0.44, 0.47 | 3.3 to 3.5 |
| 697269fc, with fewer NumPy calls | 1.16, 1.20, 1.41 | 0.89 to 1.06 | 4.44, 3.51, 3.25 | 0.26, 0.34, 0.44 | 2.9 to 3.6 |
| **697269fc, three partitions** | 0.80, 1.06, 0.80 | 0.57 to 0.78 | 2.98, 3.62, 3.57 | 0.27, 0.29, 0.23 | 4.3 to 5.3 |

We had expected a third of the bytes to shorten the round. It hardly did: one process still decoded every value. So `cluster init` now gives a large custom model a partition per replica,
for half as much CPU again and 0.7 GB more memory in all. Of the remaining 0.8 s, 0.3 s pass before the last batch is sent, and 0.15 s follow the publication. The CPU times include the wait for the third copy.

## Backhaul

`running_costs.py`, real processes on three busy cores; kB per farm and round, with TLS, without TCP/IP headers.

| | kB | GB in 30 days |
| --- | --- | --- |
| 300 generated gateways, third round | 113 | 0.327 |
| three daemons with CoAP sensors, rounds 1 to 4 | 428, 178, 171, 122 | 0.351 for the last |
| the same on ten cores of their own, rounds 1 to 5 | 127, 118, 120, 119, 120 | 0.341 to 0.346 after the first |
| three daemons with MQTT sensors, fifth round | 138 | 0.398 |
| the same at ea164c9a, on six cores, rounds 1 to 3 | 651, 648, 646 | 1.9 |
| the same on eight cores, with offers allowed at an airtime of 0, rounds 1 to 4 | 652, 627, 667, 650 | 1.9 |

We had budgeted 15 kB for reports and replies, and found over 20 with generated gateways and 56 with MQTT sensors. Compressing them halves both.
The spacings also grew from 2.6 and 4.3 to 2.7 and 4.6, which saved 3 kB.

The CoAP daemons' first run shared its cores with other benchmarks.

**Miss:** MQTT farms exceed the budget. They got no offers, so a round took 46 reports instead of 6. In the later runs they sent the bytes of about nine batches, also in the first round, which has no offers.
Allowing offers at an airtime of 0 did not help, and was dropped. The cause is not isolated.

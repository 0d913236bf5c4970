# Publishing: from the quorum until the gateways hold the version

At a million sensors, release 0.2.0 took 3.5 to 3.8 s with every replica up, and 4.6 to 5.1 s with one down (real processes, 32-core machine). Of that, 1.2 to 1.4 s passed before the
publication. `capacity.md` has the method and the final figures.

## Farm limits

We expected the leader's second read of the log to be the cause. At a million sensors it is not: a block has about 370 updates from as many farms, far from any farm's limit. That read is the
usual path only in small fleets, where it is short unless the leader or its disk is slow (`farm-weights.md`).

| option | result |
| --- | --- |
| Owners send shares, get the factors, and send scaled sums | Not built. Every round would pay a second exchange, and the sums would be added in another order than in the stored rounds that the audit recomputes. |
| Owners send unscaled sums with the shares; only those with a limited farm are asked for a correction (chosen) | The same order of additions as before. The correction has only the changed blocks. |
| Sums as float32 | Not built. It saves half of 4 MB per partition, but changes which way some values round, so the audit would need two rules. |

An owner keeps the round's batches as they arrived, up to 96 MiB per partition. Past that, as in a dense round at 32 bits, the leader reads the log as it does for an unreachable owner.
A standby now keeps the batches too, and decodes them only after a takeover. That moves about 0.3 s of work per partition from every round into a takeover at a round's end.

One partition of a million sensors' six (2,600 batches of 16 updates, 1,250 farms), CPU-seconds on a 2-core machine, three runs:

| step | release 0.2.0 | now |
| --- | --- | --- |
| the owner validates and sums | 0.34 to 0.36 | 0.36 to 0.39 |
| the standby | 0.26 to 0.29 | 0.002 |
| finding each block's two heaviest farms, after the close | 0.036 to 0.047 | 0.010 to 0.015 |

The owner now converts a small batch to float32 once instead of twice. That gained nothing measurable.

## Encoding a version's blocks once

Each gateway gets its own blocks of the step in one Zstandard frame. `benchmarks/alternatives/encoded_blocks.py` compares that with replies that are assembled from parts encoded once,
for a farm of 133 sensors and the built-in trainer's updates:

| reply | CPU per gateway, µs | bytes |
| --- | --- | --- |
| compressed for each gateway (kept) | 252 | 12,578 |
| one frame per block | 24 | 27,976 |
| uncompressed blocks | 26 | 48,708 |
| the whole step | 0 | 65,108 |

For 7,500 gateways, frames per block would save 1.7 CPU-seconds, which is 0.28 s on six cores. They would add 115 MB, which is 0.31 s on three links of 1 Gbit/s, and more than double
every farm's download. So the replies stay as they are. Compression contexts are now reused.

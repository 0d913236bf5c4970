# The close of a dense round, and the owner's cost per batch

On separate machines, release 0.4.0 took 20 s from the quorum to the publication of a dense round of a million sensors, and 215 s in its first round. An owner sorted an index of every block of every batch,
missed the leader's 2 s, and the leader then replayed that owner's log on its event loop. Any takeover restarted the whole collection. Warm standbys decoded and summed everything beyond 96 MB too.

All figures are from real processes: `closing_cost.py`, with three replicas and the generator on three cores of a busy 32-core machine (load 26 to 69). That is half the CPU of three 2-core replicas, and loopback.
Each cell is one run. CPU times vary by about 20% with the other load.

## The design

| part | choice | alternative |
| --- | --- | --- |
| a farm's weight | One number while its batches are dense. A row per farm after any other batch with an eighth of the blocks. Only narrower batches are sorted at the close | The two heaviest farms, updated at each batch, need `total - heaviest` for the others' weight. That cancels when one farm lies, so old versions would not repeat. Not built |
| batches | References to segments. A correction reads only the scaled farm's payloads | Up to 96 MB in memory, and beyond that the whole log again |
| summing | After each commit, in the log's order, in a thread if the batches are large. At most two commits wait, which bounds what a close finds unfinished | On the event loop; see below |
| collecting | First each partition's shares, with the owner's progress and process. Then one tree of sums, with a node per process and a subtree per machine | One array per partition; see below |
| no answer | The leader sums that log only until an owner reports progress. A failed subtree is split, and only its partitions are repeated | A fixed timeout duplicates the work of a busy owner. Never summing would stall behind a one-way partition |

Weights are added in the order of earlier releases. The exception is a partition with both wide and narrow batches, whose bits are the same only for whole weights, as example counts are.
The tree adds float64 sums of float32 values in another order than the audit. That is exact unless a parameter's terms span over 29 binary orders. The recorded data of 0.1.0 to 0.4.0 audits as before.

## From the quorum to the publication

| workload | system | no fault, s | leader killed halfway, s | workers' memory, MB |
| --- | --- | --- | --- | --- |
| 3,000 batches of 4 bits in 15 s, 3 partitions; alternating | 0.4.0 | 0.42, 0.65, 0.67 | 0.68, 0.60, 0.70 | 1,570 to 1,660 |
| | this design alone (5801edfa) | 0.08 | 0.05 | 690 |
| | with payloads apart | 0.08, 0.09, 0.08 | 0.07, 0.07, 0.06 | 640 to 720 |
| 7,500 of 4 bits in 40 s, 6 partitions | 0.4.0 | | 1.36 | 2,730 |
| | now | | 0.16 | 970 |
| 7,500 of 1 bit in 40 s, 6 partitions | now | 0.10, 0.11, 0.12, 0.27 | 0.30, 0.09, 0.11, 0.19 | 810 to 870 |
| 640 of a 16 MB model in 30 s, 64 partitions | now | 0.85, 1.33, 0.99, 1.15 | 0.84 | 3,800 |
| | one array per partition | 6.1 | 6.3 | 7,700 |
| the same in 15 or 25 s, which saturates the cores | now | 0.78, 2.54, 1.69 | 0.92 | 4,900 |

In the first three 16 MB runs, the saturated ones and "one blob per batch" below, several farms sent equal batches, which shared a file. Each was still written and summed.

We had expected 0.4.0 to collapse here. With one batch per sensor and idle event loops, its owners still met the 2 s; the collapse needs the 26,600 batches and the load of the full scenario.
At 16 MB, the shares take 0.06 to 0.14 s, the sums 0.56 to 0.79 s, the step 0.1 s and the record with its swap 0.3 s. On real links, each other machine's 32 MB add 0.27 s at 1 Gbit/s, for up to three machines per level of the tree.

## A kill just before the quorum

The successors must decode the lost replica's 2,500 batches: 3.7 CPU-seconds. Halfway through the round, that is hidden.

| design | killed 4 s before the quorum | 0.4 s before | CPU per batch without a fault, ms |
| --- | --- | --- | --- |
| the successor sums at its takeover (chosen) | 1.84 s | 4.4 s | 5.1 to 5.8 |
| a warm standby sums too (`alternatives/summing_standby`) | | 0.18 s | 7.2 |

The standby costs about 30% more CPU at the peak of every round, to save a few seconds when a machine fails in a round's last few. So a kill that late misses the 2 s. [Committed sums](payload-retention.md#committing-sums) would also avoid it.

## The cost per batch

3,750 batches of 1 bit in 20 s. The times are those of all workers of all replicas, with heartbeats and the fixed cost of 12 commits a second.

| variant | event loops, ms | threads, ms | receipt, p99, s |
| --- | --- | --- | --- |
| as chosen; first and last run | 2.17, 2.31 | 2.92, 3.45 | 0.59, 0.66 |
| batches in POST requests, as before | 2.81 | 2.53 | 1.44 |
| validating and summing on the event loop | 4.03 | 0.45 | 0.58 |
| every payload to all three replicas | 2.29 | 2.97 | 0.57 |
| batches inside the segment | 2.14 | 2.67 | 0.59 |
| one blob per batch | 5.31 | 5.47 | 0.98 |

- At 4 bits, the sum of both columns fell from 8.7 to 9.6 ms in 0.4.0 to 6.2 to 6.9 ms, and the event loops' part from 7.9 to 8.7 ms to 3.5 to 3.8 ms. Standbys no longer decode.
- Threads cost about 0.7 ms more in all, and halve the event loop's share. Small batches stay on the loop, where no GIL is handed over.
- The generator reuses its connections, so the POST row understates the gain: a real gateway made a handshake for each batch. A profiler that stalled one owner showed the rest: further connections took two thirds of its loop's samples,
  and the median receipt 3.6 s. Batches of over 128 KiB still use POST, since a probe behind them would make a slow link look like a dead replica.
- The queue counted a batch's unpacked size as memory, and so refused a burst beyond 500 batches. All 7,500 at once now take 9.1 to 11.5 s, at 2.9 to 3.6 ms each.

On one core, a batch's arithmetic takes 1.6 ms: Huffman decoding 0.11, the dither and its table 0.3 to 0.4, conversion to float32 twice 0.17, norms 0.06, the float64 addition 0.30, and the digest 0.02. The remainder is the checks and cache misses.
A single compiled loop would need the Huffman decoding, the dither's 0.03 and one pass over the sums at 0.14: about 0.3 ms. **We are at five times that limit.** NumPy makes a pass per operation, and these did not help:

| attempt, per batch | ms | against |
| --- | --- | --- |
| tiles that fit the cache, over a whole commit | 0.37 to 0.42 | 0.36 to 0.43 for the conversion and the addition |
| one matrix product of scales and levels per commit | 0.34 to 0.36 | the same |
| summing while validating, and undoing a refusal | 1.7 to 1.8 | 1.7 for everything |
| float32 sums within a commit | 0.20 | 0.36 to 0.43; but a version would depend on how its batches fell into commits |

We stopped there: 7,500 batches need 22 to 27 of the 300 CPU-seconds that three 2-core replicas have in a round of 50 s. At 16 MB, the first addition to a partition's new array takes 38 ms of page faults, or 8 ms with huge pages, which [memory](memory.md) rules out.

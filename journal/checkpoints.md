# Fewer checkpoints

Figures are from real processes on three shared cores of a 32-core machine, with one partition, unless stated. The fleets are those of `wake_storm.py --sensors 85000`,
which is sliced, and of `--scenario benchmarks/scenarios/platform.toml --sensors 100000`, both with `--lead 20 --settle 25`. Each ran once per design.

## Problem

Every partition wrote its whole state to every replica 20 s after each round, or at once if the next was announced. That was 58% of the sliced log, and 16% of `platform`'s.
All partitions wrote at the same instant, and a write that timed out cost its owner the partition: about 40 times in a run with 10 million sensors on 0.4.0.

## What changes between two checkpoints

We meant to store only the changed rows, and expected a large gain on `platform`, where a hundredth of the sensors train. But every sensor reports in every period, in the round or after it.
A report changes about 20 columns of floating-point values with little redundancy. Only the profiles and the names, 27 of the sliced fleet's 162 bytes a sensor, stay.

| bytes of the ledger and the estimates per sensor, computed on two consecutive checkpoints | sliced | `platform` |
| --- | --- | --- |
| as stored: Zstandard by column | 156 | 112 |
| split into byte planes first | 157 | 106 |
| XOR with the previous checkpoint | 126 | 60 |
| the best of these and their combination, for each column | 114 | 49 |
| for comparison, the round's segments, from which the state follows | 85 | 85 |

`platform`'s periods were too short for all its deferred reports, so fewer rows changed than would in service. Sharing the columns that repeat another, such as the three times of a measurement, would save about 20 bytes more.

## Options

| option | result |
| --- | --- |
| Differences from the last full checkpoint | At best 27% of a sliced checkpoint. It needs the same rules of retention as the next option, and more CPU. Not built. |
| A checkpoint every fourth round | Chosen. What has changed is already in the segments, and replaying a round costs only two to five times as much as loading a checkpoint. |
| Encoding in a thread, from a copy of the state | Not built: a checkpoint now stops the event loop for 0.1 to 0.3 s in idle time, and the copy would raise the peak memory. |
| The owner replays an ended round for `rounds --round` | Rejected: 0.3 to 1 s of CPU per request and partition, possibly in an open round. The client replays, and fetches one round's segments per request. |

A round must still end with its receipts and the planner's estimates, which no replay can derive. A segment carries them, the round's *archive*. Every reader of the log already follows segments.

- **Turns.** A partition's index selects its round of the four, and delays it by one second per index. We first spread the checkpoints over half of the idle time, but an operator's `resume` can shorten that time, and a second per partition is enough for a link of 1 Gbit/s.
- **No opening waits.** None starts within 10 s of an announcement. If rounds leave no idle time at all, every sixth still ends with one, or a replay would grow without bound.
- **Declarations count.** Replaying a fleet's first round took 1.2 to 1.4 s, against 0.2 to 0.3 s for a later one. So a declaration by every sensor counts as four rounds.
- **A failure is harmless.** The owner logs `checkpoint_deferred`, keeps its partition, and tries again after two minutes.
- **Small partitions,** below 10,000 sensors, keep one checkpoint per round: it costs little, and needs one commit less.

## Gains

| per round and replica, in a later round | sliced: before | after | `platform`: before | after |
| --- | --- | --- | --- | --- |
| checkpoints, MB | 14.1 | 3.5 | 11.6 | 2.9 |
| segments, with the archive, MB | 7.1 | 7.5 | 8.5 | 8.2 |
| the log without payloads, MB | 21.3 | 11.1 | 20.1 | 11.1 |
| the whole log, MB | 24.2 | 14.0 | 65 | 57 |
| the owner's CPU for checkpoints and archives, s (three runs on the stored log) | 0.11 to 0.15 | 0.03 to 0.04 | 0.09 to 0.10 | 0.02 to 0.03 |

The gain in bytes is all from the interval. A checkpoint was 1% of a round's CPU, so the totals of the runs show no change. The turns lower the peak instead: 64 partitions wrote 1.6 GB at once, and now write 25 MB every 4 s (computed).
The run with 10 million sensors was not repeated. Both fleets' audits were clean, and replaying four rounds from the empty state gave the stored ledger byte for byte.

## Costs

- A replica that has not followed the log replays up to three more rounds: 0.2 to 0.3 s each for the sliced fleet, and 0.5 to 0.6 s for `platform` while it still registered sensors. That concerns a restart, and a takeover by any but the first standby.
- Explaining a round downloads up to four rounds' segments besides the checkpoint, and an audit replays up to three more rounds per task.
- The oldest retained round must have a checkpoint. So up to three more rounds are kept by age, and up to three lose their explanation early under the quota.

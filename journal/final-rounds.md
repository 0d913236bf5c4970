# The final rounds at full size

## The question for separate machines

The earlier figures are one run each, on changing sources, and none has a kill while the version is being fetched. A storm's cost follows the number of gateways, and 40,000 do not fit beside the replicas on a 32-core machine.
So: does one source meet the target's rows in three runs each, and where do the 30 s from a power cut to readiness go?

## Method

`separate_machines.py --lead 25 --settle 10` on shared virtual machines, as in [the first runs](platform-rounds.md). Delays are in seconds, until 99% of the gateways hold the version. Every version matched the acknowledged updates, and no round without a fault had a takeover.
The hypervisor withheld 2 to 13% of the replicas' time, where we read it. But one Python loop took 42 to 136 ms, depending on the machine and the minute, and the network's tunnel took up to half a core of each replica.

## Five changes

| problem | evidence | change | before | after, on the same machines unless stated |
| --- | --- | --- | --- | --- |
| After a power cut, readers and backup streams competed with the round | Handshakes took 42% of the event loops' samples until the gateways had connected, and 22% for the next 28 s | Readers spread their attempts over three times as long, and backup streams wait for the round | 81.7, 75.5, 66.2, two of them with a profiler | 44.0, 47.7, 45.8 |
| 20,000 gateways returned seven versions behind | 461 CPU-seconds, with the links 14 to 62% used. Each gateway probed its link with small requests | With an idle link, the first request covers about seven steps | 65.3 | 37.3 to 41.6 with 249 to 280 CPU-seconds, on other machines |
| Ten million sensors gave each 4-core machine five partitions | One process sent the version for two, and was 70% busy while it did | A replica in a group owns a power of two: 48 partitions instead of 60 | 66.4, 52.4, 53.4 | 60.0, 51.5, 51.5, on other machines |
| At one bit, the plan counted only the link | A partition committed 100 batches a second, so its 1,263 took 12 s, and the leads covered 3 | The leads also cover the owner's CPU, at 90 million values a second | later rounds of `dense_million`: 54.2 to 56.9 in five, two with a profiler | 53.4, 53.5 |
| A round that opened before the deferred reports took five times as long | The late report got decisions of the new round, which then answered the sensors' new check-ins | The gateway forgets such an exchange | 122, twice, with `--settle 0` | only a unit test shows it |

**The slow starts after a power cut were partly our own.** Those machines had `PYTHONDONTWRITEBYTECODE` set, so each process compiled every module, which an installed package does not. Without it, the replicas were ready after 6 to 9 s instead of 13 to 14.
That accounts for about 6 s of the first row's gain, and the two changes of that row were not measured apart. Why earlier runs took 27 to 36 s was not found: they had slower machines, and the same variable.

Wrong guesses: a sliced reply's compression looked like half of the sending time in a profile, but takes 70 µs. The samples were of threads that waited for a core.
Decoding, checking and summing a batch take 1.1 ms alone, against 10 ms of a machine's two cores per batch, so faster NumPy code would gain little.

## Results of b55d8787

A row with several lines has one run per line. Misses are in bold.

| workload | machines × cores | goal | rounds 1, 2, 3 | killed in the round; at the publication (goal) | longest from the quorum to the publication |
| --- | --- | --- | --- | --- | --- |
| `platform` | 3 × 4 | 30 | 20.6, 23.2, 22.8 | 27.4; 29.6 (40) | 0.3 |
| | | | 21.4, 24.5, 26.4 | 32.0; 35.0 | 0.5 |
| | | | 21.1, 23.4, 23.8 | 27.4; 30.2 | 0.4 |
| the same, `--incompressible` | 3 × 4 | 60 | 52.7, 47.5, 48.1 | 61.6; 64.8 (75) | 0.9 |
| `platform_four_models` | 3 × 4 | 40 | 29.4, 30.2, 29.3 | 35.7; 38.9 (50) | 2.8 |
| `dense_million` | 3 × 2 | 55 | **60.5**, **56.5**, 55.0 | **68.5**; **63.5** (62) | 1.2 |
| | | | **62.0**, **56.8**, **57.3** | 61.5; **62.1** | 0.7 |
| the same, `--incompressible` | 3 × 2 | | 78.1, 72.9, 70.5 | 98.2 | 1.4 |
| the same | 7 × 2 | 60 | 58.3, 58.5, 57.2 | | 0.5 |
| twice that fleet | 6 × 2 | | 92.6, 82.0, 81.8 | | 2.8 |
| four times that fleet | 12 × 2 | 1.2 times that of three | **99.0**, **92.6**, 84.1 | **131** with a zone (1.5 times) | 3.0 |
| | | | **98.1**, **89.0**, 77.8 | **126** | 2.8 |
| the same, with 4 cores for each of the five voters | 12 × 2 or 4 | | 78.2, 76.4, 68.4 | 102 | 1.9 |
| `hulda_field`, 10 million sensors | 7 × 8 | 70, then 52 | 55.5, 50.0, 50.2 | 51.9 (60) | 0.7 |
| the same | 12 × 4 | 70, then 52 | 61.1, 51.5, **53.2** | 58.3 (60) | 2.9 |

| `platform` under stress, in the three runs above | goal | results |
| --- | --- | --- |
| the leader at 15% of its CPU | 1.15 times the third round | **26.9**, 27.0, 25.8 |
| its link at 2% | the same | **46.9**, 27.1, 27.3 |
| half of the gateways return, seven versions behind | twice | 38.8, 37.3, 41.6 |
| a power cut until 11 s after the opening: ready; the round | 30 | 9.3, 8.4, 8.1; 47.9, 46.4, 49.1, with 1.13 to 1.16 jobs per update |
| 40,000 first copies, for which the links need 187 s | 260 | 254, **306**, **310** |

The same work per machine, in the third rounds until the publication:

| machines | CPU-seconds per machine, whole round | received, Mbit/s | written, GB: least; mean; most |
| --- | --- | --- | --- |
| 3 | 60 | 156 to 186 | 1.23; 1.31; 1.45 |
| 6 | 72 | 113 to 197 | 1.01; 1.44; 1.80 |
| 12, two runs | 72; 68 | 117 to 221 | 1.05; 1.53; **1.89** and 1.05; 1.41; **1.90** |

## Where the time of `platform` goes

The third round of the third run took 23.8 s. The limit is 22 s: the simulator's publication after 18 s, and 40,000 steps of 41 kB on three links.

| seconds | half | 90% | 99% | last |
| --- | --- | --- | --- | --- |
| last batch acknowledged, 3,673 gateways | 13.5 | 16.4 | 17.9 | 18.1 |
| version held, 40,000 gateways | 21.3 | 23.2 | 23.8 | 24.4 |
| wait of one check-in | 0.5 | | 1.9 | 2.5 |
| wait of one update | 0.9 | | 1.7 | 5.6 |

| the three replicas | seconds | computing | disk wait | incoming link | outgoing link |
| --- | --- | --- | --- | --- | --- |
| until the publication | 18.3 | 27 to 35% | 1% | 8 to 9% | 4 to 5% |
| then until 90% hold the version | 4.9 | 31 to 38% | 0% | 1% | 82 to 84% |

The replicas first wait for the farms' radio channels: the last tenth of the batches come from farms with 2.4 times the sensors. Then the links are full, and the last gateways are those whose turn came last.
Only a smaller step or more links would shorten the round. [Hulda's table](final-comparison.md#where-the-time-goes) is at its limit too.

## What stands in the way

- **`dense_million` needs more than two slow cores.** Two of its three machines took 87 to 102 ms for the loop. In a trace on similar machines, the slowest had 8 to 15% idle time while the batches arrived, and the others finished 4 s sooner.
  In a first round the owners also answer 1,000 reports a second, and the longer leads gained nothing there. Faster machines gave [56.2 and 52.7 s](late-dense-rounds.md#results).
- **On 12 machines, the voters are last.** etcd takes as much CPU as a worker, because every process watches every partition's head. With two more cores on the voters alone, on other machines, the rounds are within 1.05 times those of three machines, and 1.45 times with a zone lost.
  Watching only a group's own heads is not built. The busiest machine writes 1.3 times as much as the busiest of three; voters also store partition 0, and late rounds add 13 to 17% more batches.
- **These machines were slower than those of the earlier runs,** which gave 60 s on three and 61 to 68 s on twelve. On the present ones, 8d4beb2b took 77.6, 68.2 and 66.8 s on three, and 86.9, 80.0 and 81.3 s on twelve.
  Five of those six rounds beat the final source's mean, by up to 12%. With one run each we cannot exclude a regression.
- **One slow link was found only after 27 s.** Seven tests of it passed first. A test also counts as passed if the supervisor lagged during it, and the log does not tell the two apart.
- **Two of three first copies missed 260 s.** Half of the gateways held theirs after 223 to 233 s in all three, so it is the tail, whose cause is not isolated.

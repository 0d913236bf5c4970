# Release 0.5.0 against 0.4.0 and the first version

Real processes on an idle 32-core machine (AMD EPYC). The old versions and b55d8787 ran alternately, with seeds 901, 902 and 903, which is the order in each cell.
The workloads ran at the same time, on disjoint cores and one disk; the dense Hulda ran only beside b55d8787. Release 0.4.0 is `src/` of 201b5ab with the [generator of aceb1a01](load-generator.md#baseline).
The command is `wake_storm.py --lead 20 --settle 12 --idle 0 --skip-audit`, which verifies each version. CPU is that of all replicas, from the announcement until the version is held.

**Our timeout of 400 s ended every run of 0.4.0 after its first round.** The likely cause is the generator's wait of up to 150 s for deferred reports, which we had not counted.

## A million sliced sensors

`--sensors 1000000 --cores 2 --rounds 3 --skip-limit`, with 8 cores for the generator and no link limit. The last column is of two later, simultaneous runs with `--settle 0`, which did not alternate with b55d8787, and whose timeout ended the third round.

| | 0.4.0 | b55d8787 | 0.4.0, later |
| --- | --- | --- | --- |
| first round, s | 65.9, 56.2, 65.0 | 51.5, 49.6, 50.5 | 68.3, 67.4 |
| its CPU, s | 243, 218, 249 | 181, 187, 185 | 256, 258 |
| second round, s | | 49.0, 48.8, 48.8 | 48.2, 48.1 |
| its CPU, s | | 97, 130, 103 | 101, 102 |
| third round, s | | 47.8, 47.8, 47.8 | |
| its CPU, s | | 82, 110, 77 | |
| largest replica, GB | | 1.44, 1.45, 1.45 | 1.62, 1.66 |

**The goal of 65 CPU-seconds is missed** ([cause](planner-cpu.md)). The first round gained, and the second did not. The next 12 s add 1 to 5 CPU-seconds.
No healthy owner lost a partition. The generator's longest lag was 0.5 to 1.6 s, and up to 3.3 s with 0.4.0, so the delays include some of its time.

## 8.5% of `platform`

`--scenario benchmarks/scenarios/platform.toml --sensors 170000 --cores 1 --link-mbps 85 --rounds 2`: 3,400 gateways, links to scale, data in memory, and 5 cores for the generator.

| | 0.4.0, first round | b55d8787, first round | second round |
| --- | --- | --- | --- |
| round delay, s | 180, 194, 202 | 26.9, 27.3, 27.4 | 29.1, 30.7, 29.2 |
| limit, s | | 14.5, 14.7, 14.5 | 18.0, 26.5, 20.8 |
| publication, s | | 12.1, 12.3, 12.3 | 14.2, 15.6, 14.4 |
| CPU, s | 152, 132, 162 | 22, 20, 21 | 18, 25, 19 |
| CPU in the next 70 s, for deferred reports | | 9, 9, 10 | 9, 12, 8 |

`wake_storm.py` chooses the partition count from the sensors alone, so this fleet had one partition. Its owner sent every version, with its link 91% busy and the others' at 1%.
With three partitions, [single earlier runs](load-generator.md#baseline) took 87 and 157 s with 0.4.0, and 19.6 and 18.1 s with 87860c61.

## Hulda, against the first version

`--scenario hulda --cores 1 --rounds 2`. 509012d ran its own `wake_storm.py --sensors 40000 --cores 1 --rounds 2`. The dense fleet is `hulda` with `slice_bytes = 2097152`.

| | 509012d | b55d8787 | b55d8787, dense |
| --- | --- | --- | --- |
| first round, s | 75.7, 74.2, 75.6 | 47.0, 46.9, 47.0 | 49.5, 49.3, 50.0 |
| second round, s | 72.3, 72.1, 73.3 | 46.6, 46.2, 47.3 | 48.4, 47.8, 49.6 |
| its limit, s | | 47.3, 46.6, 47.5 | 48.9, 48.5, 49.5 |
| its CPU per update, ms | 2.7, 2.6, 3.3 | 1.0, 1.3, 1.1 | 1.1, 1.4, 1.2 |

The limit is the simulator's delay with a coordinator that costs nothing. Its draws differ, so a real round can be faster.

### Where the time goes

The second round of seed 901. Each cell has the sliced figure, then the dense one. The publication followed the quorum by 0.06; 0.04 s.

| seconds | half | 90% | 99% | last |
| --- | --- | --- | --- | --- |
| last report answered | 30.64; 30.56 | 38.01; 37.79 | 38.04; 37.80 | 38.04; 37.80 |
| last batch acknowledged | 45.77; 45.27 | 46.15; 47.35 | 46.16; 47.91 | 46.16; 47.91 |
| version held | 46.41; 48.16 | 46.45; 48.27 | 46.55; 48.41 | 46.71; 48.42 |
| wait of one check-in | 0.44; 0.34 | | 0.52; 0.46 | 0.57; 0.48 |
| wait of one update | 0.24; 0.57 | | 0.51; 1.02 | 0.59; 1.05 |

| the busiest replica | computing | disk wait | idle | in, Mbit/s | out, Mbit/s |
| --- | --- | --- | --- | --- | --- |
| until the publication | 8%; 8% | 0%; 0% | 92%; 92% | 2; 4 | 3; 6 |
| then, until 90% hold the version | 68%; 28% | 0%; 0% | 32%; 72% | 5; 7 | 136; 122 |

The replicas mostly wait for sensors. The last reports and batches were last because their requests started later.
The last tenth to hold the version have slower backhauls: 2.2; 1.5 Mbit/s, against 5.9.

## Flower

A timeout of 125 s ended our first three runs of `dense_round.py --gateways 300`. Three more, of 5e6b2f3d, took 0.79, 0.74 and 0.71 s a round, against Flower's 4.35, 2.89 and 2.85: 0.18, 0.26 and 0.25.
The host withheld the most CPU in the first, which probably favours us. The third copies are complete only 13 s after the opening. On eight busy cores the ratio is [0.52](remeasurement-0.5.0.md).

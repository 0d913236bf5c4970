# A load generator for any scenario

The generator ran only the reference fleet, with one gateway per farm, no events and no backhaul. A trial with 40,000 dense gateways needed 72 cores and 150 GB,
mostly for each gateway's own batches and its own copy of the model. Unless stated, figures are from real processes on 8 cores of a busy 32-core machine.

## Choices

| problem | options | choice |
| --- | --- | --- |
| each gateway's rate and round trip | `netem` is missing from many virtual machines' kernels, and would need a class per gateway. A proxy doubles the sockets | two FIFO queues per gateway, between the client and its socket. The replicas see the right times, but no slow reader and no TCP slow start |
| noising and coding a dense batch for each gateway | seal each batch; or seal 30 per process before the round | the 30, under each gateway's own members, after a wait for the measured CPU time. A log that compressed or deduplicated across batches would gain falsely; today's does neither |
| 2 MB of values per gateway | decode nothing; or decode each distinct reply once | decode once. Every other reply must equal it, and each process's copy must equal the published version |
| 80 GB of first copies | fetch them all | one gateway per process fetches it, and the others start as after a restart. `--fetch-first-copy` fetches all |
| updates like a real network's, without PyTorch | store real updates (2 MB each); or their statistics | each block's RMS, and 16 value distributions per sample (`update_statistics.py`). With the default noise, a batch is Gaussian anyway |
| faults on separate machines | send commands to the machines; or let each decide | each replica's host reads the same options, and kills its replica if it leads |

Without noise, drawn updates take 214 kB at 4 bits against the real ones' 224 kB. Their mean magnitude is 0.21 of their RMS, against 0.20 (normal values: 0.80).

For the whole of `platform`, 32 processes on four machines of 8 cores took 416 and 644 CPU-seconds in two rounds, and 25 GB. No gateway lagged by over 0.3 s.
At 8.5% of that size (3,400 gateways), it takes 37 to 41 CPU-seconds a round and 2.3 GB.
There, against the product of 201b5ab, whose gateways all report and resend, it takes 232 to 400 CPU-seconds and 4.5 GB.

## Defects of the earlier generator

- The check of a version compared a farm's dictionary of scales with 1, so one limited farm switched it off for every block. It also allowed each value an error of one level. It now recomputes the coded step.
- A sensor without an answer retried after 120 s, instead of 5 s and doubling. After a coordinator outage of 20 s, a round took 148 s against the simulator's 49.
- Updates were sent after their round had closed, which the daemon does not do.

## Limits

- The scenario's clock skips the idle part of each period, so an event matters only through the energy, or if it overlaps a round. `coordinator_outage` blocks every link; the replicas keep running.
- Sensors' gauges have no bias, and no sensor browns out. An abandoned round ends the benchmark with an error.
- The limit is the simulator's delay for the same seed, not for the same draws. A small fleet's real round can be faster.

## Baseline

`benchmarks/` of aceb1a01 with `src/` of 201b5ab, one run, with its data in memory:
`wake_storm.py --scenario benchmarks/scenarios/platform.toml --sensors 170000 --partitions 3 --cores 1 --link-mbps 85 --rounds 2 --settle 1`.
The links are to scale, and the replicas have three times the cores per gateway of the full size.

| | 201b5ab, rounds 1 and 2 | 87860c61 with `--routed-links`, rounds 1 and 2 |
| --- | --- | --- |
| round delay, s | 87.1, 157.4 | 19.6, 18.1 |
| publication, s | 49.7, 76.5 | 13.3, 12.7 |
| replicas' CPU until the version is held, s | 142, 325 | 26, 26 |
| kB per gateway, sent; received | 160, 375; 246, 438 | 23, 19; 48, 49 |
| batches; jobs per update | 2,006, 2,586; 1.43, 2.44 | 815, 706; 1.23, 1.11 |
| takeovers from a healthy owner | 11, 16 | 0, 0 |

Where the time of 201b5ab went:

Round 2: 99% of 3,400 gateways held the version after 157.4 s. It was published after 76.5 s, 4.62 s after the quorum.
Limit: 40.8 s, the greater of the simulator's delay (21.5 s) and its publication (17.6 s) plus 23.2 s to send 217,237 bytes to every gateway over the replicas' links.

| seconds | gateways | half | 90% | 99% | last |
| --- | --- | --- | --- | --- | --- |
| last report answered | 3400 | 82.28 | 136.28 | 137.17 | 148.46 |
| last batch acknowledged | 1362 | 49.84 | 70.67 | 109.52 | 139.83 |
| version held | 3400 | 122.25 | 155.91 | 157.36 | 158.46 |
| wait of one check-in |  | 10.26 |  | 116.45 | 126.83 |
| wait of one update |  | 39.79 |  | 107.87 | 134.77 |

| window | replica | computing | busiest event loop | loops waiting for a core | disk wait | idle | written, MB | in, Mbit/s | out, Mbit/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| until publication | replica-1 | 80% | 72% | 0.1 | 0% | 20% | 0 | 78 (92%) | 46 (54%) |
| until publication | replica-2 | 74% | 65% | 0.1 | 0% | 26% | 0 | 73 (86%) | 36 (43%) |
| until publication | replica-3 | 61% | 54% | 0.1 | 0% | 39% | 0 | 59 (70%) | 27 (31%) |
| until 90 percent | replica-1 | 75% | 69% | 0.1 | 0% | 25% | 0 | 40 (47%) | 77 (90%) |
| until 90 percent | replica-2 | 72% | 64% | 0.1 | 0% | 28% | 0 | 17 (20%) | 66 (77%) |
| until 90 percent | replica-3 | 42% | 36% | 0.0 | 0% | 58% | 0 | 17 (20%) | 56 (66%) |

| last exchange, mean | gateways | started at, s | backhaul, s | coordinator, s | generator lag, s | Mbit/s | sensors | why last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| last report answered | first 90% | 30.54 | 2.89 | 51.30 | 0.60 | 5.2 | 48 |  |
| last report answered | last 10% | 23.53 | 6.23 | 106.82 | 0.62 | 5.2 | 71 | waiting for the coordinator |
| last batch acknowledged | first 90% | 7.24 | 1.56 | 36.87 | 0.60 | 5.5 | 66 |  |
| last batch acknowledged | last 10% | 8.50 | 4.65 | 68.87 | 0.66 | 5.7 | 52 | waiting for the coordinator |
| version held | first 90% | 76.53 | 3.57 | 40.83 | 0.60 | 5.3 | 50 |  |
| version held | last 10% | 76.53 | 6.33 | 73.98 | 0.59 | 5.1 | 52 | waiting for the coordinator |

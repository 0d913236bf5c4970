# Measurements of release 0.3.0

All figures use default settings. Sensors, radios and labels are [modelled](../docs/reference/scenarios.md). Real processes ran with mutual TLS and fsync on one
32-core virtual machine (AMD EPYC), whose three replicas share a disk. Other work ran on its remaining cores, and the same work varies by 40% in CPU time.
CPU counts all replicas. Memory is the sum of the peak resident sizes of one replica's processes.

The scripts are in `benchmarks/`. After `make setup-test`, run one with `PATH=$PWD/.venv/bin:$PWD/.tools/bin:$PATH python benchmarks/NAME.py`.
[`journal/`](.) has the commit of each measurement, and all other runs.

## Planner (simulated)

`joulefed simulate hulda --compare --seed 702`: 40,000 sensors for 96 rounds, with listening energy.

| policy | published | p99 round delay, s | J per update | daily coverage |
| --- | --- | --- | --- | --- |
| `incremental` | 96 | 48.1 | 0.73 | 99% |
| `batch` | 96 | 74.7 | 0.90 | 32% |
| `fedcs` | 96 | 179 | 1.95 | 39% |
| `random` | 96 | 284 | 2.62 | 96% |
| `greedy` | 49 | 227 | 2.75 | 46% |

`scenario_measures.py`: means over seeds 701 to 703, with the planner of release 0.2.0 in brackets. Messages are per sensor and round, and requests per gateway and period.
Every round published, except in the solar scenarios. No job exceeded a budget or a capacity.

| scenario | p99 round delay, s | J per update | messages | requests | other |
| --- | --- | --- | --- | --- | --- |
| `hulda_field` | 47.5 (49.7) | 0.74 (0.73) | 2.1 (3.3) | 10 (125) | 91% of the jobs answer the first request |
| with a backhaul round trip of 1 s | 48.8 (66.5) | 0.74 (0.73) | 2.1 (3.3) | 10 (127) | the median rises by 1.0 s (3.3) |
| with no coordinator from 2 s before each opening until 20 s after it | 48.4 (68.8) | 0.73 (0.87) | 2.2 (11.5) | 11 (136) | |
| `hulda` with `fading_sigma` 0.7 | 47.0 (47.4) | 0.65 (0.66) | 2.1 (3.3) | 11 (135) | |
| `hulda` with a fifth absent | 53.1 (62.7) | 0.83 (0.82) | 2.1 (3.5) | 11 (133) | |
| `rain_front` | 156 (171) | 1.62 (1.57) | 2.4 (3.6) | 26 (161) | 178 s on the worst seed |
| `frost_night` | 50.8 (48.2) | 0.65 (0.67) | 2.4 (3.2) | 11 (126) | 56 s on the worst seed; brown-outs in 0.19% of jobs (0.21%) |
| `stale_energy` | 157 (135) | 2.53 (2.58) | 2.8 (3.4) | 23 (155) | brown-outs in 0.23% of jobs (1.03%) |
| `mixed_batteries` | 53.8 (50.8) | 0.85 (0.81) | 2.1 (3.0) | 10 (136) | no cell's life is shortened |
| `solar` | 266 (221) | 0.82 (0.81) | 2.2 (3.2) | 13 (131) | 274 of 288 rounds (276) |
| `solar_autumn` | 215 (206) | 0.87 (0.86) | 2.4 (3.3) | 28 (119) | 194 of 288 rounds (194) |
| `cellular` | 56.6 (54.5) | 0.71 (0.71) | 2.2 (3.3) | 13 (139) | |
| `congested_farms` | 207 (199) | 0.84 (0.80) | 2.5 (3.5) | 15 (142) | |
| `outages` | 121 (115) | 1.02 (1.02) | 2.4 (3.5) | 14 (139) | |
| `quorum_at_capacity` | 34.6 (94.1) | 0.10 (0.11) | 2.3 (3.2) | 24 (136) | |
| `large_drains` | 37.0 (60.3) | 0.04 (0.05) | 2.3 (3.3) | 17 (122) | coverage 82% (91%) |
| `tiny` | 29.1 (32.0) | 2.25 (1.99) | 2.0 (2.9) | 8 (47) | |

In 100 random scenarios with shocks (`--random-seeds 7000 7100`), the planner published 2,001 rounds (2,002), with 1% less mean delay and 2.5% more energy. Six scenarios had one round fewer, and the worst had 1.9 times the p99 delay.

`joulefed simulate hulda`, on seeds 701 to 703, takes 44, 42 and 37 CPU-seconds on a busy machine. Release 0.2.0 alternately took 63, 67 and 59.

## Rounds (real processes)

A million sensors on 7,500 gateways, under `hulda_field`'s conditions, on three replicas of 2 cores and 1 Gbit/s. The generator runs the gateways' own round logic on 10 further cores.
Each cell has three runs, which alternated with those of release 0.2.0. The commands need root.

```
wake_storm.py --sensors 1000000 --cores 2 --link-mbps 1000 --rounds 3 --lead 20 --settle 12 --idle 0 --skip-audit --seed 81
```

The seeds are 81 to 83. Release 0.2.0, which announces no round, had `--lead 2 --settle 0`. Two runs at a time used separate halves of an otherwise idle machine. Figures are of the third round, unless stated.

| measure | release 0.2.0 | current |
| --- | --- | --- |
| round delay, s | 50.0, 49.6, 50.1 | 47.9, 48.0, 48.1 |
| the same, first round, in which every sensor registers | 56.9, 73.9, 59.8 | 55.2, 50.8, 51.6 |
| the same, second round | 50.8, 49.7, 50.3 | 48.5, 48.3, 48.1 |
| from the quorum until 99% of the gateways hold the version, s | 2.20, 2.28, 2.31 | 1.18, 1.33, 1.40 |
| CPU from the announcement until the gateways hold the version, s | 162, 159, 154 | 82, 81, 88 |
| largest replica, GB | 1.64, 1.63, 1.63 | 2.37, 2.22, 2.21 |

Every version matched the acknowledged updates, and no healthy owner lost a partition. The memory figure precedes commit fc0d48f, which frees 0.2 to 0.3 GB per worker process.
With `--idle 40`, last run at commit 7d6bed0, the idle cluster used 0.06 to 0.07 cores, against 0.54 to 0.56 for release 0.2.0.

With `--sensors 3000000 --lead 30 --settle 16 --seed 91 --kill-after 15`, in one run, the first two rounds took 102 and 56.9 s, and the third 66.4 s with the kill. The largest replica used 5.9 GB.

With `--scenario hulda --settle 0 --idle 0 --lead 20`, the second round took 46.4, 45.6 and 45.5 s, and 1.1, 0.9 and 1.3 ms of CPU per update. The baseline (commit 509012d), in alternating runs on the same busy cores,
took 73.0, 72.9 and 73.2 s, and 5.0, 4.5 and 5.5 ms.

`dense_round.py --gateways 300`: 2 MiB of random normal values per gateway, at 4 bits, three runs on a busy machine, each followed by Flower's. Flower needs `--flower-python`, the Python of an environment with
`benchmarks/requirements-flower.txt`. It runs without TLS and stores nothing.

| round, s | Flower 1.47's round, s | time against Flower | CPU against Flower |
| --- | --- | --- | --- |
| 2.10, 2.04, 1.83 | 4.24, 4.10, 3.70 | 0.50, 0.50, 0.49 | 0.56, 0.59, 0.58 |

## Small fleets, overload and memory (real processes)

These runs kept their data on a RAM disk, on a busy machine.

`wake_storm.py --cores 1 --link-mbps 1000 --rounds 3 --lead 20 --settle 17 --idle 120`: the third round of 40,000 sensors, on seeds 71 to 73, with the releases side by side. etcd takes 26 s of the current 41.

| measure | release 0.2.0 | current |
| --- | --- | --- |
| round delay, s | 45.4, 45.9, 45.1 | 45.6, 46.2, 45.6 |
| CPU of a period, s | 133, 134, 133 | 40.4, 40.9, 40.9 |

`wake_storm.py --sensors 500000 --cores 1 --share-cores --link-mbps 1000 --lead 20 --settle 22 --idle 0`, on seeds 91 to 93. All three replicas share one core, which equals three million sensors on 2 cores each.
That core was at least 95% busy in every round, and every round published.

| measure | release 0.2.0 | current |
| --- | --- | --- |
| first round, s | 105, 110, 124 | 100, 97, 81 |
| second round, s | 135, 213, 141 | 56, 58, 54 |
| longest wait in the second round, s | 77, 72, 127 | 20, 20, 19 |

Memory levels off. In one such run with `--rounds 4`, the largest replica had 0.71, 0.81, 0.81 and 0.82 GB. With 170,000 sensors, it had 0.52, 0.60, 0.61 and 0.61 GB in rounds 1, 4, 7 and 10.

## Faults of the leader (real processes)

The leader also leads etcd when it is killed or frozen. Each figure is a single round, the third or a later one, with no run of release 0.2.0 beside it. The half-scale rounds ran on a busy machine,
where two healthy rounds took 48.0 and 49.1 s.

```
wake_storm.py --sensors 500000 --cores 1 --link-mbps 500 --lead 15 --settle 1 --idle 0 --recovery 5 --skip-audit --rounds 3 --freeze-after quorum
```

| fault, with 500,000 sensors and one core per replica | round delay, s | from the quorum until the version is held, s | slowest wait, s |
| --- | --- | --- | --- |
| `--kill-after 15` | 51.8 | 2.9 | 3.1 |
| `--freeze-after 15` | 50.9 | 2.7 | 2.7 |
| `--cut-after 15` | 50.1 | 2.4 | 3.4 |
| `--kill-after quorum` | 52.9 | 2.9 | 4.9 |
| `--freeze-after quorum` | 51.8 | 2.9 | 3.1 |
| `--cut-after quorum` | 49.4 | 2.6 | 2.7 |
| `--restart-after 15`: the replica returns 10 s later | 49.2 | 2.2 | 3.0 |

The cuts, the return and the kill at 15 s kept the replicas' data in memory. One run with `--sensors 1000000 --cores 2 --link-mbps 1000` shared its cores with other benchmarks,
and its healthy rounds took 77.4 s (the first) and 50.0 s:

| fault, with a million sensors | round delay, s | from the quorum until the version is held, s | slowest wait, s |
| --- | --- | --- | --- |
| `--freeze-after 15` | 52.7 | 4.3 | 8.8 |
| `--freeze-after quorum` | 54.0 | 4.5 | 5.8 |
| `--freeze-after publication` | 52.5 | 5.0 | 3.8 |

Every version matched the acknowledged updates, and no healthy owner lost a partition. `separate_machines.py` runs the same rounds on several machines, but has no figures yet.

## Other measurements (real processes)

| command | result |
| --- | --- |
| `fault_schedules.py --disk-images --seeds 21000-21063 --parallel 8`, as root under `unshare --mount` | 64 schedules: no violation of the [checked rules](../docs/reference/fault-model.md). One stalled, under policy `batch` while a farm withheld its updates |
| `fault_schedules.py --replicas 5 --seeds 21100-21125 --parallel 4` | 26 schedules: no violation, and no stall |
| `relay_stall.py`, on 2 cores | with the owner unreachable and the forwarding replica paused, a request waits 3.7 to 3.8 s (release 0.2.0: 8.7 to 15.5 s) |
| `distant_replicas.py` | no takeover in three rounds with a 50 ms round trip and 0.2% loss, which proxies model as stalls. A run on cores that other programs overloaded had 13, and no violation |
| `real_fleet.py benchmarks/scenarios/field.toml --rounds 8 --time-scale 1 --processes 12` | 2,000 sensors of `hulda_field`, a period of 150 s, three seeds, eight shared cores. In rounds 4 to 7: 89 to 93% of jobs in the first reply, 2.17 to 2.20 messages per sensor, 14 to 17 requests per gateway. Over all eight: 76 to 79%, 2.5, and 27 to 30 (release 0.2.0: none, 3.8 to 4.0, and 105 to 115) |
| the same with `field_slow_backhaul.toml`; `field_outage.toml` | a round trip of 1 s adds 1.0 to 1.6 s to the median round; a 22 s outage at the opening adds 2.5 s on average, and at most 4.2 s (release 0.2.0, one seed: 3.4 s; 19 to 25 s) |
| `real_fleet.py benchmarks/scenarios/short_hulda.toml --rounds 3 --time-scale 1 --processes 1000 --kill-round 3` | 40,000 sensors on 32 cores, one run: 47.0 s with the leader killed, and 0.74 J per update. The simulator gives 47.1 s and 0.72 J |
| `mixed_fleet.py --old-source DIR benchmarks/scenarios/field.toml --rounds 8 --time-scale 1 --processes 12` | with 9 of 15 gateways on release 0.2.0, the mean delay is from 0.5 s below to 2.0 s above that release's (three seeds). Each kind supplies its usual share of updates, within 3% |
| `soak.py` | a replica's two workers grow from 183 MB at round 100 to 191 MB at round 500 |
| `mqtt_gateway.py --rounds 6 --period 20` | 1,000 sensors and a year of readings on one core: 144 MB of memory, 514 MB of disk, 4.0 to 7.5 CPU-seconds per round |
| `member_changes.py --lead 6` | 40,000 sensors, on busy cores: one replica grows to five, loses two disks, moves to new machines, doubles its partitions and shrinks to three. All 19 rounds published, in 47 to 73 s; the audit is clean |
| `wake_storm.py --cores 1 --rounds 3 --lead 22 --settle 5 --idle 0 --skip-audit --kill-after 15`, from seed 3 | with the leader killed: 56.6, 56.5 and 54.4 s for `--sensors 850000 --partitions 6`; side by side, 53.5 and 52.9 s for `--replicas 5 --sensors 1360000` |
| `certificate_renewal.py` | 50 gateways with certificates of 120 s use new ones 5.0 to 6.8 s after `certificate renew` returns, or 1.6 to 8.5 s after an outage or a power loss; every round across the expiry publishes (three runs) |
| `offload_bytes.py` | a repeated offload takes 200 bytes of UDP payload, and the sensor's whole round 413. Its first round, with 64 days of readings, takes 22,400 |
| `operator_commands.py --rounds 100 --skip-audit` | 40,000 sensors, on busy cores: `status` 0.5 to 0.7 s; `rounds --round` 1.0 to 1.4 s, and 1.2 to 1.5 s for the round 96 earlier after a failover; `fleet export` 2.9 to 3.9 s |
| `explanation_load.py --cores 1 --seed 2`, on tmpfs | 40,000 sensors: three rounds take 46.3 s each while `rounds --round` runs without pause, and 45.8 to 46.7 s without it. The answer's median is 1.2 s; the two slowest took 2.1 and 2.3 s |
| `battery_wear.py --cases half_empty_real --seeds 501` | half of 120 sensors nearly empty, three runs on shared cores: they got 7 of 505, 32 of 555 and 0 of 438 jobs. 35 of the 36 rounds published. The disk was full at times during the last two |
| `operator_views.py faults --scenario benchmarks/scenarios/uneven_farm_faults.toml --replicas 3 --partitions 2 --time-scale 6` | 96 short rounds and a failover later, `rounds --round` names the cause and the farms of a dark farm, a slow backhaul, a full gateway and a frost, and none in 14 healthy rounds |
| `explanation_sweep.py --seeds 1000 1200` (simulated) | the right cause in 42 of 42 rounds that a dark farm held back, 42 of 42 for a full gateway, 28 of 34 for a frost and 32 of 41 for a slow backhaul |
| `operator_views.py export --seed 84 --rounds 16 --replicas 1 --time-scale 4` | the exported demo fleet simulates within 6% of its real median delay and 4% of its energy (seeds 83 and 84). The slowest round differs by up to 13% |
| `running_costs.py` | see [running costs](../docs/reference/running-costs.md) |

## Learning

| command | result |
| --- | --- |
| `precision_loss.py` (simulated, 400 sensors) | 4 bits raise held-out loss by under 0.001% (built-in model), 0.03% (frost) and 0.02% (dense), on average |
| `forecast_quality.py hulda` (simulated) | randomized labels raise held-out loss by 0.5 to 0.6% |
| `forecast_quality.py plots` (simulated) | with 6,000 plots, the forecast's loss is 0.442–0.451 (release 0.1.0: 0.476–0.489) |
| `forecast_quality.py tutorial` (simulated) | the loss is up to 1% above that of release 0.1.0 at version 5, and 4.7 to 6.3% above at version 100 |
| `forecast_quality.py forgetting` (simulated) | a week of healthy labels raises the earlier season's loss by 0.5 to 3.8% |
| `label_inversion.py RELEASE_SOURCE` (real processes) | 1,005 rounds reveal 89.5% of 552 labels, where randomized response gives 88.1 ± 1.4% (release 0.1.0: all) |
| `bad_farms.py --seed 15` (real processes, 20 farms) | a farm with inverted labels is named after 24 or 32 observations, and no honest farm in 23 published rounds (two runs on busy cores). With 15 bad farms, the others' forecast loss does not rise |

# Measurements of release 0.1.0

`check_in_rate.py` and `plan_command.py` have since been removed. Commit e5677ab has them.

Each section says whether its figures are simulated or from real processes. `baseline` is commit 509012d, the first version that ran rounds end to end.
Sensors, radios and labels are always modelled, as [scenarios](../docs/reference/scenarios.md) describes. `pip install -e '.[test,bench]'` installs what the benchmarks need.

## Planner (simulated)

`python benchmarks/planner_tables.py goals --rounds 1000`, at commit 31a29a4: `hulda`, 1,000 consecutive rounds including the first,
seeds 101 to 103, none used for tuning. A cell is the range over the seeds. Every run published all 1,000 rounds, with no brown-out during a job and no violation.

| quorum | policy | p99 round delay, s | p99 publish delay, s | J per update | daily coverage |
| --- | --- | --- | --- | --- | --- |
| 25% | `incremental` | 50.5–52.5 | 47.1–48.6 (bound 36.6–36.7) | 0.71–0.75 | 99.3–100% |
| | `batch` | 76.5–79.5 | 73.1–75.6 | 0.85–0.90 | 32% |
| | `fedcs` | 179–180 | 175–176 | 1.93 | 39% |
| | `random` | 284–286 | 281–282 | 2.60 | 96% |
| 5% | `incremental` | 20.5–21.0 | 17.1 (bound 9.1–9.2) | 0.86–0.87 | 78–82% |
| | `batch` | 43.2–43.8 | 39.9 | 0.45–0.47 | 7% |
| | `fedcs` | 130 | 126–127 | 1.72–1.73 | 7–8% |
| | `random` | 289–291 | 285–287 | 2.78 | 92% |
| 50% | `incremental` | 145–147 | 141–143 (bound 112–113) | 1.34–1.39 | 100% |
| | `batch` | 158–162 | 155–158 | 1.51–1.57 | 73–74% |
| | `fedcs` | 243–246 | 239–242 | 2.37–2.38 | 82–83% |
| | `random` | 283–285 | 280–281 | 2.55 | 96% |

At 25%, the p99 round delay is at least 1.51 times lower than with `batch`, 3.4 times than `fedcs` and 5.4 times than `random`. The publish delay is 1.29 to 1.32 times
the lower bound, and every farm contributes daily. Held-out loss after 96 rounds is 0.1 to 0.2% above `random` (suite `loss`); that is weak evidence, because at this size
the loss [hardly depends on who takes part](#learning).

The `incremental` row at 25% was run again at commit 5d57b4f, with the same ranges.

Misses:
- At 5% the round closes inside the wake window, with fewer sensors to choose from. The delay is 1.87 times the bound, which ignores airtime and latency; energy is 1.9 times
  that of `batch`, which reuses 7% of the fleet; and coverage is short of 98%.
- At 50% capacity runs out, so every policy waits for local jobs. The delay is 1.25 to 1.28 times the bound, but only 1.1, 1.7 and 1.9 times lower than
  with `batch`, `fedcs` and `random`, and energy is 56 to 59% of that of `fedcs`.

### Other scenarios

`python benchmarks/planner_tables.py stress --seeds 101`, at commit 1caec3d; one seed. Each cell is `incremental` / `batch`. Neither had a violation.

| scenario | rounds | published | p99 publish delay, s | J per update | note |
| --- | --- | --- | --- | --- | --- |
| `herding` | 96 | 96 / 96 | 45 / 75 | 0.20 / 0.22 | at most 54 jobs on a gateway and oscillation 0.039; `greedy` 543 and 1.73 |
| `stale_energy` | 96 | 96 / 96 | 149 / 157 | 2.60 / 2.92 | brown-outs in 0.19% / 2.1% of jobs |
| `solar` | 288 | 280 / 254 | 250 / 229 | 0.80 / 0.96 | energy bound 288 |
| `solar_autumn` | 288 | 197 / 191 | 199 / 274 | 0.84 / 0.98 | energy bound 244, which allows fractional jobs |
| `outages` | 96 | 96 / 96 | 114 / 151 | 0.80 / 0.91 | |
| `loss_jumps` | 96 | 96 / 80 | 94 / 75 | 0.79 / 1.00 | a delay counts only published rounds |
| `slow_links` | 96 | 96 / 96 | 101 / 126 | 1.04 / 1.26 | |
| `tiny` | 96 | 96 / 95 | 35 / 50 | 3.13 / 2.34 | miss: more energy than `batch` |

Known weaknesses: jobs brown out in 1 to 3% of cases when `reserve_j` does not cover gauge bias or cost noise; fairness slots are offloads, so a fleet without
gateway capacity keeps training its fastest sensors; and energy can exceed that of `batch` in small fleets, with dense slices or with spare gateways.

### Planning cost

`python benchmarks/planning_cost.py --sensors N [--variant replan_every_batch]`, at commit 1caec3d: CPU time of all planner calls and the guard, in one partition.
Three alternating runs on one core of a busy 32-core machine.

| sensors | µs per check-in | longest call, s | peak memory, simulator included |
| --- | --- | --- | --- |
| 40,000 | 8.0, 9.8, 10.0 | 0.07 | 0.13 GB |
| 1,000,000 | 5.1, 4.9, 5.9 | 1.9 (a cluster splits this fleet into partitions) | 1.94 GB |
| 40,000, replanning on every batch | 41, 44, 48 | 0.07 | 0.13 GB |

Miss: `joulefed simulate hulda`, a day on one core, takes 53, 62 and 66 CPU-seconds on a shared 2-core machine, and 56, 57 and 71 s on a shared
32-core machine, against a goal of 60 s. The time is spread over many small NumPy calls per batch of check-ins.

### Gap to an exact solver

`python benchmarks/solver_gap.py --instances 60`, at commit d7d879c: 16 sensors, one or two gateways, no loss, against SciPy's `milp`.
`incremental` is optimal in 73% of the instances, 3.0% slower on average and 61% at worst; `batch` in 78%, with 1.9% and 34%. Both policies plan for losses that the solver ignores.

## Cluster at scale

Real processes on 32-core virtual machines (AMD EPYC), with three replicas, mutual TLS and fsync. The replicas share one disk, and the hosts have other tenants:
the same work varies by 40% in CPU time. Farm sizes are log-normal. Every run ended with a clean audit, and each published version was checked against the generator's
own record. Cells give the median and range of three runs. Memory is the sum of each process's peak RSS, so shared libraries count once per process.
`baseline` uses the `batch` policy and HTTP requests. Its runs and the current ones each alternated with an intermediate version, not with one another.

### Wake storm

`python benchmarks/wake_storm.py --sensors N --cores C`. The delay fraction is the p99 from check-in to decision, plus the p99 from update to
acknowledgement, plus the time from quorum to publish, over the round delay. A first round also registers every sensor.
The million-sensor runs are of commit d4fab8b, except one of the three on limited links.

| load | version | round delay, s | delay fraction | largest replica, GB | CPU per update, ms |
| --- | --- | --- | --- | --- | --- |
| 40,000 sensors, 2 cores each, second round | `baseline` | 72.5 (72.3–73.7) | 1.5% (1.5–1.6) | 0.92 (0.87–0.93) | 3.8 (3.8–4.2) |
| | current | 44.9 (44.6–45.2) | 1.5% | 0.33 | 1.36 (1.29–1.43) |
| 1,000,000 sensors, 8 cores each, first round | `baseline` | 78.7 (78.4–81.9) | 28% (23–30) | 8.2 (7.8–8.3) | 2.5 (2.3–2.7) |
| | current | 50.6 (50.5–50.9) | 6.8% (6.7–7.1) | 2.5 | 0.66 (0.63–0.77) |
| second round | current | 47.7 (47.1–50.0) | 6.3% (6.1–8.7) | 2.7 | 0.71 (0.58–0.85) |
| second round, 1 Gbit/s links | current | 54.6 (54.5–55.0) | 5.9% (5.8–6.1) | 2.6 | 0.75 (0.67–0.98) |
| third round on those links, leader killed | current | 58.6 (57.4–59.8) | 29% (13–31) | 3.6 (3.1–3.6) | 1.02 (0.69–1.09) |

The goals are 5% and 1 GB at 40,000 sensors; 10% and 4 GB at a million; and at most 10 s more after a kill.

- **Links.** `--link-mbps 1000 --rounds 3 --kill-after 25` puts each replica behind a shaped full-duplex link, and needs root. Sending the new version,
  2.3 GB, then takes 8 to 9 s, or up to 13 s from two replicas. CPU in those rows includes the shaping.
- **CPU per update** at a million sensors is 0.36 of Flower's 1.97 ms (1.50–3.17) per 4 KiB update, measured after each run
  (`dense_round.py --gateways 300 --parameters 1024`); the goal is half. Ours includes five check-ins per update, TLS and three durable copies.
  **Miss:** at 40,000 sensors, fixed costs make it 0.7 of Flower's. The roofline (`benchmarks/roofline.py`) is 0.08 to 0.15 ms.
- **Miss: acknowledgements after a kill at a million sensors** take about 8 s at p99 and up to 15 s, while 2,800 gateways reconnect.

### Check-ins per second

`python benchmarks/check_in_rate.py --cores C --duration 6`: closed loop, up to 64 check-ins per request, 125,000 sensors per core.

| cores per replica | check-ins per second |
| --- | --- |
| 1 | 457,000 (437,000–475,000) |
| 8 | 2,269,000 (2,255,000–2,672,000) |

**Miss:** 5.0 times (4.7–6.1); the goal is 6. With the whole machine busy, a check-in costs half as much CPU again, probably because the replicas and the
generator share caches and memory. Separate machines were not measured.

### Dense round

`python benchmarks/dense_round.py --gateways 300`: 6 partitions, no pinning. Flower 1.47 runs without TLS and stores nothing.
The round ends with two durable copies of each update. The third is complete 5.3 s after the opening, and CPU and memory include it.

| system | round, s | busiest server: memory, GB | its CPU, s |
| --- | --- | --- | --- |
| Flower | 3.16 (2.91–6.64) | 5.36 | 3.8 (3.5–5.7) |
| `baseline` | 2.13 (2.07–2.90) | 2.86 (2.81–2.88) | 5.1 (4.9–9.0) |
| current | 1.46 (1.38–1.53) | 1.24 (1.23–1.25) | 4.8 (4.4–5.4) |

That is 0.46 of Flower's time (goal: half) and 0.23 of its memory (goal: a quarter), for more CPU. Both margins are narrow. Each run reports the median of three
rounds; one of the nine took 2.7 s. Flower's slowest run was on a contended host; the ratios of the other two runs are 0.47 and 0.48.

### Overload

`python benchmarks/overload.py --cores 1`: rounds of 40,000 sensors on one core per replica, while 300 other gateways send check-ins for 60 s.
A closed loop measures the capacity, and the next round has an open loop at three times that rate.

| measure | result |
| --- | --- |
| capacity; offered, check-ins per second | 420,000 (416,000–426,000); 1,258,000 |
| answered per second | 291,000 (266,000–315,000) |
| longest wait for any reply to the flood | 2.7 s (2.2–3.1) |
| the round's slowest check-in, retries included; slowest acknowledgement | 3.0 s (2.4–4.5); 1.8 s (1.7–2.4) |
| round delay; largest replica | 48.0 s (47.7–48.2); 1.0 GB |

No partition changed its owner. **Partial miss:** throughput settles at 69% of the capacity, because refusing a request costs CPU too.

A million sensors in 10 s on one core per replica (`wake_storm.py --sensors 1000000 --cores 1 --rounds 1 --wake-window 10`), one run:
the round took 57.4 s, and the slowest check-in 7.8 s.

## Real processes against the simulator

`python benchmarks/real_fleet.py hulda --processes 1000 --time-scale 1 --seed N [--kill-round 1]`

`hulda` (40,000 sensors, 300 gateways, quorum 10,000, `incremental`) in real time, on 1,000 fleet processes and three replicas, on one 32-core
machine (AMD EPYC). It needs about 18 GB. Each run is the first round of a new cluster; consecutive 15-minute rounds were not run at this size.
The kill is `kill -9` of the leader 15 s into the 30 s wake storm; the simulator has no kill. Every round published, with a clean audit and no budget or
capacity violation. The goal is 15%.

| run | seed | round delay, real / simulated (s) | J per update, real / simulated |
| --- | --- | --- | --- |
| no fault | 32 | 51.3 / 51.2 (+0.3%) | 0.702 / 0.699 (+0.4%) |
| leader killed | 31 | 54.3 / 51.5 (+5.5%) | 0.723 / 0.712 (+1.5%) |
| leader killed | 33 | 51.7 / 51.3 (+0.7%) | 0.721 / 0.709 (+1.7%) |

### The default demo

`make demo` in a fresh clone on 2 idle cores, one run, set-up aside: 63 s. With 150 sensors, three replicas and a time scale of 8, it published 4 of 4 rounds
with a median delay of 30.9 scenario seconds and a clean audit. Held-out loss fell from 0.693 to 0.456.

## Faults

Real processes on one 32-core machine (AMD EPYC, virtual), over loopback with TLS and fsync. The [fault model](../docs/reference/fault-model.md) describes the checker.

### Fault schedules

`python benchmarks/fault_schedules.py --seeds 4000-4122 --parallel 9`, and the same with `--seeds 4123-4245 --parallel 17 --disk-images`. No earlier run used these seeds.

| measure | result |
| --- | --- |
| schedules; violations; stalls or audit findings | 246; 0; 0 |
| faults | 1,375 of 46 kinds, and 4,677 sensor power losses |
| started in the wake storm; upload peak; between a log write and its swap; publish step; an earlier fault's outage | 263; 269; 312; 272; 259 |
| an old or empty disk in the only available majority | 40 times |
| staged batches committed; stored in their segment after a change of `epoch` | 41,249; 1,039 |
| rounds published; abandoned; updates accepted | 3,003; 292; 359,135 |
| from the last healing until a new round has published, with no operator | median 2.1 s (2.6 with disk images), at most 14.1 s (round periods of 5 or 9 s) |
| planted bugs that the checker reports (`pytest tests/faults`) | 5 of 5 |

### Failover

`python benchmarks/failover_time.py --seed 5`: 40,000 scripted sensors and 300 gateways in real time, one partition, with replicas and
clients on 7 cores together. The replica is lost at 60% of the quorum, and is also etcd's leader. All 6 rounds published, with no violation.

| lost replica | trials | first new acknowledgement (goal: 5 s) | slowest answer to a batch |
| --- | --- | --- | --- |
| leader, killed | 1 | 3.5 s | 4.1 s |
| leader, frozen | 1 | 3.1 s | 4.3 s |
| standby, killed or frozen | 4 | 1.2 to 1.3 s | 1.7 to 1.8 s |

### Soak

`python benchmarks/soak.py --rounds 1000`, before commit 2b26686: three replicas, two partitions, 960 sensors, rounds back to back. Each value is the highest of the three replicas.

| after round | 100 | 300 | 500 | 700 | 1,000 |
| --- | --- | --- | --- | --- | --- |
| memory of both workers, MB | 186 | 204 | 215 | 226 | 234 |
| memory of etcd; of the supervisor, MB | 64; 82 | 71; 82 | 75; 82 | 76; 82 | 77; 82 |
| open files | 135 | 138 | 139 | 141 | 141 |
| etcd's database; its preallocated log, MB | 0.82; 128 | 0.85; 128 | 0.85; 128 | 0.85; 128 | 0.85; 128 |

Miss: worker memory is not flat. Each grew by 37 kB a round up to round 500, and by 19 kB a round after it.
Most of that is fragmentation in glibc's allocator: with `MALLOC_MMAP_THRESHOLD_=131072` in the replicas' environment, both workers
grew from 181 to 188 MB between rounds 100 and 500. That setting's cost for large messages is not measured.

## A gateway with 1,000 sensors

`python benchmarks/gateway_load.py [--transport tcp]`: real processes in real time, on a 2-core x86 machine that also ran the three
replicas, the sensors and other work. Each sensor has its own socket and uses OSCORE with AES-CCM. Three rounds of 120 s at a quorum of 250,
with 96,000-byte offloads; one run per transport. Every round published, and the audit was clean. The goal is one core and 200 MB.

| transport | local / offloaded jobs | busiest second | CPU per round | peak memory | check-in p50 / p99 |
| --- | --- | --- | --- | --- | --- |
| UDP | 950 / 142 | 0.54 cores | 5.8, 8.0, 10.8 s | 160 MB | 0.34 / 6.6 s |
| TCP | 624 / 131 | 0.22 cores | 3.5, 4.2, 4.4 s | 108 MB | 0.20 / 3.2 s |

CPU includes the built-in model's training. The latencies are upper bounds: they include the stalls of the one process that hosts
all sensors on an oversubscribed machine. A Raspberry Pi has not been measured.

## Learning

Measured on a busy two-core machine. Labels are synthetic; the weather is real. The untrained log loss is 0.693.

| held-out log loss, a random quarter per round (simulated, seed 1) | round 1 | 3 | 5 | 24 | 96 |
| --- | --- | --- | --- | --- | --- |
| `python benchmarks/learning_curve.py` (200 sensors) | 0.477 | 0.437 | 0.428 | 0.412 | 0.407 |
| the same with `--fixed` (always the same quarter) | 0.468 | 0.451 | 0.447 | 0.447 | 0.442 |
| `--sensors 40000 --rounds 24` | 0.512 | 0.488 | 0.481 | 0.472 | |
| `--sensors 40000 --rounds 5 --fixed` | 0.511 | 0.487 | 0.480 | | |

At 40,000 sensors, any quarter of the fleet covers every block, so the loss hardly depends on who takes part.
A job costs 0.35 to 0.5 ms of CPU, or 6 ms when dense (`--slice-blocks 2048`).

| real processes, one run of `pytest -s tests/end_to_end/test_grower_guides.py` | version 0 | trained |
| --- | --- | --- |
| tutorial, three replicas: log loss on 120 held-out examples | 0.693 | 0.501 at version 2 |
| dense frost network, one replica: mean squared error in °C² | 58.5 | 3.5 at version 1 |

## Deployment and recovery

| figure | value | method |
| --- | --- | --- |
| start gate states explored | 62,049; no lost write, no stuck state; 7 of 7 planted bugs found | a model, not real processes: `pytest -s tests/supervisor/start_gate/test_gate.py` |
| blobs stored per round and replica | 55.3 MB, of which the model is 2.1 MB | real processes on 2 shared cores: round 2 of one run of `benchmarks/wake_storm.py --sensors 40000 --rounds 2` |
| bytes that the owning replica reads per round | 87 MB; an upper bound on what all 300 gateways send | the same run |
| bytes that it sends per round | 231 MB; less two copies of the blobs, at most 121 MB go to gateways | the same run |

[Running costs](../docs/reference/running-costs.md) extrapolates these to a year and a month.

## Command times

Real processes, one run each, start-up included, on a 2-core machine that was running other work. The figures are CPU
seconds (user plus system), because the load (average up to 31) made wall time up to 40 times longer. Measure with `time joulefed ...`.

| command | small input | CPU s | large input | CPU s |
| --- | --- | --- | --- | --- |
| `--help`, an unknown command | | 0.14 to 0.26 | | |
| `plan` | the example file | 0.4 | below | |
| `simulate` | `tiny --train --rounds 2` | 0.7 | `hulda --rounds 8` | 9.5 |
| `simulate --compare` | `herding --rounds 4` | 10.7 | | |
| `cluster init` | 5 sensors | 1.1 | 1,000,000 sensors | 1.2 |
| `gateway enroll` | 1 gateway | 0.9 | 7,500 gateways, new / repeated | 17.2 / 6.7 |
| `certificate list` / `renew` (nothing due) | 5 certificates | 1.0 / 0.9 | 7,500 certificates | 1.6 / 2.1 |
| `sensor import` | 5 sensors | 0.6 | 2,000 sensors, new / repeated | 3.2 / 1.8 |
| `sensor replace`, `sensor retire` | 5 sensors | 0.5 to 0.6 | 2,000 sensors | 0.7 |
| `gateway observations import` | the tutorial's file | 0.4 | 12,600 rows | 0.6 |
| `model predict` | the tutorial's file | 0.8 | 1,000,000 readings, with a score | 5.7 |
| `status`, `rounds`, `explain`, `settings`, `pause`, `resume`, `doctor`, `model export`, `rollback`, `prune` | the demo | 0.7 to 1.0 | not measured | |
| `audit` / `cluster backup` | the demo | 1.7 / 1.2 | not measured | |
| `cluster bootstrap`, `restore`, `vouch`, `certificate issue`, `revoke`, `gateway revoke` | one replica | 0.5 to 1.1 | not measured | |

`python benchmarks/plan_command.py`, CPU seconds, range of three runs. The slowest wall time at 40,000 rows was 1.47 s (goal: 2 s).

| `plan` rows | JSON | CSV | table | peak memory |
| --- | --- | --- | --- | --- |
| 40,000 | 0.72–0.73 | 0.82–0.88 | 0.89–1.01 | 103 MiB |
| 400,000 | 3.9–4.0 | 5.4–5.7 | 7.1–7.5 | 572 MiB |

In headless Chromium, the dashboard redraws a generated table of 300 farms in 85 to 265 ms.

# Explaining a round, and exporting the fleet

## Problem

When a farm went dark, its rounds said only `too_few_eligible`, and the running fleet could not be simulated.

## Where the data comes from

| option | result |
| --- | --- |
| replay the round's segments on the operator's machine | Not built. The log links backwards, so that is one round trip per commit, and a read-only client may not read segments. |
| the owner stores a summary per gateway | Not built. It adds work to every round, cannot serve `explain --round`, and fixes the diagnosis when the round ends. |
| **the checkpoint that each round already writes** | Chosen. A retained round names its checkpoint. The replica removes the gateways' losses and sends the rest, and the client does the work. |

## Naming the cause

We tuned the rules on a simulated fleet of 2,600 sensors on 20 farms with eight faults, and on `benchmarks/scenarios/farm_faults.toml` as real processes.
"Faults that were held out", below, shows what that missed.

- Large farms lack slots in every round, so each limit is compared with the last usual round.
- Our first rule counted a sensor as heard if it had checked in by the checkpoint. Ten farms that returned after the close were then reported as "capacity" on eight healthy farms. It now goes by the time of the first request.
- Gateways hold updates on purpose, and the log did not say until when. We guessed the hold from the last finished job. On real processes that called one slow backhaul "airtime" on all three farms.
  With the hold in the log, the simulated faults went from 3 of 10 and 6 of 16 affected farms named to 8 of 10 and 13 of 16, with no wrong farm.
- What remains: 70% drop-outs on 12 farms also named 3 farms that only took their load. A starved gateway process looks like a slow backhaul. A farm with under a tenth of the worst farm's count is only in the table.

`operator_views.py faults --replicas 3 --partitions 2 --time-scale 6`, commit e117d55, real processes, asked after round 15 and a killed leader: the dark farm (round 4), the slow
backhaul (7), the full gateway (10) and the frost (14) were each named with the right farm.

`operator_commands.py --rounds 6`, 40,000 sensors, commit b5f8c61, on a busy 32-core machine: `rounds --round` took 2.2, 1.9 and 1.7 s, and `status` 1.1 to 1.3 s, which is mostly start-up.
On a busy 2-core machine the three replicas used 0.16 and 0.25 CPU-seconds per explanation, idle use included.

## Faults that were held out

`uneven_farm_faults.toml` has other farm sizes, absences, old reports and fading links. In its first form (seed 58, real processes, 96 rounds and a failover later), the dark farm and the
frost were named, and no cause in the 14 healthy rounds. A capacity of 9 on a farm of 18 sensors, and two backhauls at a thousandth of their rate, closed their rounds at 26.9 and 27.5 s against 22 to 26 s, so the
sentence said that no farm held them back. That tested nothing, and we made those two faults more severe.

`explanation_sweep.py` simulates random fleets with one random fault. Seeds 0 to 199, counting the rounds that the fault slowed or lost:

| fault | right cause before | after | wrong farms before | after |
| --- | --- | --- | --- | --- |
| dark farm | 41 of 42 | 42 | 8 | 0 |
| slow backhaul | 47 of 50 | 47 | 0 | 0 |
| full gateway | 27 of 43 | 43 | 102 | 0 |
| frost | 19 of 29 | 24 | 23 | 13 |

- An abandoned round called every farm with a few absent sensors dark. It now takes an attendance below 75%.
- Waiting for the radio counted as a fault, and a shrunken gateway as load, so the farms that took its jobs were named. Both are now load, except at a gateway whose links or capacity have changed.
- After a frost, sensors with a report from before it take jobs and brown out, which looked like lost jobs or a dark farm. These count as energy where a tenth more of the check-ins than usual have a low charge.
- The full gateway's "before" is too low by an unknown part: the sweep's usual round already had the new capacity, which a cluster's checkpoint does not. We fixed that together with the rules.
- What remains: a backhaul too slow for any check-in is a dark farm, and a frost that no report has shown yet is "jobs were lost".

## A slow coordinator

The rules named the coordinator only if a partition missed the whole round, or if all backlogs arrived within 5 s. A slow or restarted replica was blamed on hundreds of farms.

| evidence | covers | why it is not enough alone |
| --- | --- | --- |
| Each head sums the time in which a request was overdue, or nobody wrote the head. The round's summary keeps the totals. | a replica that is starved, paused or down, in a fleet of any size | Behind a slow link, requests wait in the network. |
| Far more farms of one owner were late than of another, at odds of 10,000 to 1. Farms hash to partitions, so they share nothing else. | a slow link to some replicas | A pilot has one owner. |
| Three quarters of at least ten farms were late. | a slow link to a pilot, or to all replicas | It cannot tell that from a network that the farms share, and says so. |

The totals are in the head, and not in the segments: a successor continues them without a replay, the leader sees a partition that never wrote again, and the log's format is unchanged.
Gaps between the segments' times were rejected on paper, because gateways with offers are silent on purpose.

`slow_replica.py` (now `wake_storm.py --explain`), real processes on one to three cores, one run each:

| fleet | fault | close, s (usual) | named |
| --- | --- | --- | --- |
| 150,000 sensors, 3 replicas | all killed for 45 s | 87.5 (46.6) | before: the backhaul of 698 farms. Now: the three replicas, for 58 s |
| 120 dense farms, a pilot | 2% of the CPU time | 34.9 (16.4) | the pilot, for 25 s, and 8.9 s to publish |
| the same | a link of 1.5 Mbit/s | 69.0 (16.4) | at first, the backhaul of 18 farms. Now: the coordinator or a shared network, for 101 of 120 farms |
| 300 dense farms, 3 replicas | the leader's link at 5 Mbit/s | 25.2 (19.5) | all three replicas, for 5 s: the slow one also delayed the others' commits |

- The first and third rows' last results are from the same checkpoints, explained again.
- The pilot's slow link first hid itself. Once updates were overdue, the owner let all gateways hold theirs for longer, so few counted as delayed. Now, if the counted updates were all
  finished in the usual time, any finished update that arrived late counts.
- In 16 further rounds with one of three replicas throttled or behind a slow link, the delay stayed within 1.3 times the usual; where we checked, the slow replica had often lost its partitions at once. The comparison of owners therefore never
  decided a real round, and has only synthetic tests. It also uses the owners at the round's end, so it can name a successor.
- One of those 16, with a follower's link at 2 Mbit/s, took 24.9 s against 19.4 s with stalls under 2 s. Against that baseline it is blamed on lost jobs and energy.
- `explanation_sweep.py`'s seeds 2000 to 2199 (simulated, without a fault of the coordinator): none of the 164 rounds that were held back named it, even with a minimum of five farms.

## Start-up

`python -X importtime` on 2 cores gave 0.64 s for `status`: aiohttp 0.24 s, Typer and the standard library 0.17 s, NumPy 0.10 s, and structlog with Rich 0.10 s. The last two are now imported where they are used,
and the collector skips imported objects (one full collection was 0.05 s). aiohttp stays: 0.09 s of it builds a default TLS context at import, and a second HTTP client would cost more code than it saves time.
The earlier 1.2 s was probably also measured without bytecode files, which an installed package has. Compiling adds 0.3 to 0.5 s.

## Export

`operator_views.py export`. Each row is one mistake of an earlier version, on the demo's fleet unless stated.

| mistake | effect | now |
| --- | --- | --- |
| the backhaul measured from fetches, which may wait at the replica | a simulated delay of a whole period, against 85 s (600 sensors) | measured from reports and batches |
| the shortest round trip as the baseline of a batch's transfer time | 61 to 63 s against 40 s, with the next row | the median round trip, and the best large batch of at least 12 |
| the raw learned `cost_scale`, whose median was 0.81 for a true 1 | 0.77 J per update against 1.57 J | at least 1, as in the planner: 1.3 J |
| no rate of observations | 1.28 J, against 1.48 J with the true rate | estimated from the observation tags: 553 s for a true 600 s |
| the wake window and the losses of one round | 30 s for 20 s; 2% for 10% | the planner's estimates |

We first suspected the harvest, which is understated for full batteries (a median of 1.4 J for 2.3 J). The true harvest changed the energy by 0.001 J.

At commit b5f8c61, 16 rounds, real processes against three simulated seeds:

| fleet | p50 delay, s | p99 delay, s | J per update |
| --- | --- | --- | --- |
| demo, seed 81, time scale 2 | 38.3; 34.8 to 35.8 | 44.0; 37.9 to 42.1 | 1.67; 1.45 to 1.52 |
| demo, seed 80; three rounds overloaded | 52.9; 40.6 to 42.2 | 108.5; 44.7 to 44.9 | 2.03; 1.41 to 1.55 |
| `exported_fleet.toml`; two rounds overloaded, one lost | 93.2; 69.7 to 73.7 | 162.7; 94.3 to 101.5 | 1.17; 0.86 to 0.87 |

Only the first run had enough CPU. Its median delay is within the goal of 10%, and its energy, 9 to 13% low, is not. Part of that is the simulator's own gap to real processes, which we did not measure for that seed.
Simulated with their true parameters, the other two fleets give 37.4 s and 1.62 J, and 60.1 s and 0.97 J. The last one's jobs cost 1 to 1.3 times what it declares, and
the planner learned a mean of 1.003 in 16 rounds. With 1.15, its export gives 1.01 J.

### The missing tenth

Three runs without overload, at commit 8bec0c9. We simulated each export with one attribute at a time replaced by its true value. J per update, as means of three seeds:

| | demo, seed 81 | demo, seed 82 | `exported_fleet.toml` |
| --- | --- | --- | --- |
| real processes | 1.67 | 1.65 | 1.00 |
| the true fleet, simulated | 1.66 | 1.60 | 0.96 |
| the export | 1.45 | 1.53 | 0.85 |
| with the true rate of lost jobs | **1.58** | **1.57** | 0.87 |
| with the true `cost_scale` | 1.45 | 1.53 | **0.98** |
| with the true charge, harvest, observation rate, wake times or backhaul | 1.42 to 1.44 | 1.49 to 1.54 | 0.83 to 0.86 |
| with all of them | 1.61 | 1.59 | 0.97 |

So the simulator's own gap is 1 to 4%, and there were two causes.

The planner's loss rate follows the last round. It moved between 5% and 14% for a true 10%, and both demos happened to end low. The export now takes the mean of 12 rounds: 9.6%, 8.3% and 9.9%.

The planner learns each sensor's cost alone, so the gauge's error hides a 15% excess. The export now fits one factor for the fleet to the changes between consecutive readings:

| intervals used | demo, seed 81 (true: 1) | seed 82 (1) | `exported_fleet.toml` (1.153) |
| --- | --- | --- | --- |
| all below a full battery | 0.80 | 0.83 | 1.04 |
| without unfinished jobs, which cost less than their estimate | 0.85 | 0.92 | 1.13 |
| **also without readings that a job may overlap, or charges for unused offers** | 1 | 1 | 1.144 |

A factor within three standard errors of 1 counts as 1. Reading 12 checkpoints costs one to two more seconds at 40,000 sensors.

The exported backhaul is 1.5 to 70 times too fast. A batch of a few kilobytes takes less time than the noise of a commit, and the gateway reports its best sample. The true rates changed the median delay by under 1 s,
whereas an estimate that is too low once cost a whole period, so it stays an upper bound, and the manual says so.

## Results on seeds that no tuning used

Real processes on six shared cores of a busy 32-core machine, unless stated. "Before" is the selector before commit 70f3ccc, with this page's changes (f71a667, and except in the first row bd333d4).

| command | code | result |
| --- | --- | --- |
| `operator_commands.py --rounds 100 --skip-audit` | before | `status` 0.49 to 0.65 s; `rounds --round` 0.96 to 1.40 s; round 4, after a killed leader, 1.22 to 1.50 s |
| `explanation_load.py --cores 1` | before | rounds of 48.6, 47.7 and 48.0 s without queries, and 49.0, 47.9 and 48.5 s with them. Over a tenth of the answers took more than 2 s |
| the same, `--seed 2`, on tmpfs | 22b0f9d | 45.8, 46.5 and 46.7 s, and 46.3 s three times. The p99 wait of a request rose from 0.36 to 0.41 s to 0.43 to 0.55 s, and a round's CPU from 10 to 18 s: 0.15 s per answer. Answers took 0.8 to 2.3 s, two of them over 2 s |
| `operator_views.py faults`, `uneven_farm_faults.toml`, seed 59 | before | all four causes with exactly their farms, and none in 14 healthy rounds |
| `operator_views.py export`, seed 83 | before | real: p50 36.3 s, p99 40.9 s, 1.54 J. Exported: 34.7 to 35.9 s, 41.0 to 45.0 s, 1.49 to 1.58 J |
| the same, seed 84, on tmpfs | 22b0f9d | real: 35.2 s, 43.6 s, 1.46 J. Exported: 36.4 to 37.1 s, 40.7 to 49.1 s, 1.45 to 1.50 J |
| `certificate_renewal.py` | before | 50 of 50 renewed in 6.6 s, and 11 of 11 rounds published |
| `explanation_sweep.py --seeds 1000 1200`, simulated | 39bf85e | dark farm 43 of 43, full gateway 42 of 42, frost 27 of 34, backhaul 39 of 45 |
| the same | 73f667f | 42 of 42, 42 of 42, 28 of 34, and 32 of 41. Of 196 rounds without a fault, 12 were slow by chance, and 3 others got a cause. In four more fleets the guard refused a plan, which 1bff3a3 fixed |

The machine's disk filled during three runs of 22b0f9d, which were not repeated. `exported_fleet.toml` ended with that error, and `operator_commands.py` stalled in round 75.
The faults of seed 60 named the full gateway and the dark farm, called the slow backhaul five dark farms, gave two healthy rounds a cause, and stopped at round 17, of which no partition had a log.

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
No separate set of faults was held out.

- Large farms lack slots in every round, so each limit is compared with the last usual round.
- Our first rule counted a sensor as heard if it had checked in by the checkpoint. Ten farms that returned after the close were then reported as "capacity" on eight healthy farms. It now goes by the time of the first request.
- Gateways hold updates on purpose, and the log did not say until when. We guessed the hold from the last finished job. On real processes that called one slow backhaul "airtime" on all three farms.
  With the hold in the log, the simulated faults went from 3 of 10 and 6 of 16 affected farms named to 8 of 10 and 13 of 16, with no wrong farm.
- What remains: 70% drop-outs on 12 farms also named 3 farms that only took their load. A starved gateway process looks like a slow backhaul. A farm with under a tenth of the worst farm's count is only in the table.

`operator_views.py faults --replicas 3 --partitions 2 --time-scale 6`, commit e117d55, real processes, asked after round 15 and a killed leader: the dark farm (round 4), the slow
backhaul (7), the full gateway (10) and the frost (14) were each named with the right farm.

`operator_commands.py --rounds 6`, 40,000 sensors, commit b5f8c61, on a busy 32-core machine: `rounds --round` took 2.2, 1.9 and 1.7 s, and `status` 1.1 to 1.3 s, which is mostly start-up.
On a busy 2-core machine the three replicas used 0.16 and 0.25 CPU-seconds per explanation, idle use included. We did not time an open round beside it.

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
the planner learned a mean of 1.003 in 16 rounds. With 1.15, its export gives 1.01 J. A better estimate of small excess costs is the next step.

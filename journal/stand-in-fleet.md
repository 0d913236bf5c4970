# The stand-in fleet: 40,000 real sensors on one machine

## Problem

The simulator's figures mean something only if the real gateway, sensor and coordinator behave the same way. So the demo
must run the product's code, unchanged, in the simulator's world, from one process up to 1,000, and report the same measures.

## Decisions

**One world.** The sensor takes a `SensorHardware`, and the gateway takes hooks and a backhaul. The fleet implements those on the
simulator's `World` and `EnergyLedger`, and feeds its `MeasureRecorder`. Random numbers are keyed by sensor index, so each process draws only its own rows.
The demo decides nothing for the devices: sensors wake when the coordinator's replies say so.

**Fork, not spawn.** Only forking was built. A new interpreter costs about 46 MB and its import time, so 1,000 would take 46 GB before any device exists.
A fork server leaves helper processes that outlive the demo by a moment. Forked from the demo, after `gc.freeze`, `hulda` on 1,000 processes
takes 18.3 to 18.7 GB with its cluster, and a run of one 54 s round takes 82 to 85 s. The cost: every fork must precede the first thread, event loop and replica pipe.
A side benefit: the end-to-end tests wrap the gateway's classes before calling the command line, and the forks inherit the wrappers, so the product has no test hooks.

**Ports first.** The demo binds each gateway's port before forking and holds it. No address exchange is needed, and an outgoing connection cannot take the port during a scenario's outage.

**A paused start.** The cluster starts with `start_paused`, and the demo resumes it once the fleet is up. Otherwise the first round would open without its devices.

**Signals are recorded, not raised,** and checked between forks and by one task. A second Ctrl-C then cannot interrupt the clean-up.

**Restarts.** At first a killed replica always stayed down. With one replica, or during start-up, when the start gate needs all three, the demo would only wait for a timeout. It now restarts a replica in exactly those cases, and when two are down.

## Detecting overload

| measure | result |
| --- | --- |
| median timer lateness plus the coordinator's median response to check-ins, over 10% of the round delay | silent at load averages of 15 and 20, although rounds took twice as long (95 s against 52 s; 84 s against 44 s) and two were abandoned. It sampled two of the many hops of an update |
| for each check-in and job, the elapsed time minus what the scenario prescribes, plus the batch's commit time; sum of medians over 15% | warned in the loaded runs that followed (7 to 45 s added), and not on two quiet cores. Chosen |

The default time scale first assumed 5 ms of CPU per sensor and round on half of the cores, a guess from the cost of single CoAP messages. The fleet's processes really take
11 to 17 ms in fleets of 150 to 4,000 sensors, and 15 to 22 ms in the first round of `hulda` on 1,000 processes, enrolment included. A profile showed no single cause; OSCORE in aiocoap is the largest part.
The formula now assumes 20 ms on all cores. That leaves little slack in the wake storm, but a lower scale makes every demo slower.

## Gaps between the simulator and the real processes

Real figures are from real processes on a 32-core machine. Delay is the publish delay.

| case | real | simulated | cause | fix |
| --- | --- | --- | --- | --- |
| 300 sensors, six events, 7 rounds on 2 cores, time scale 20 | 1.50 J | 0.90 J | overload, which the first detector missed | at time scale 8: 1.02 J against 0.98 J (a later planner), 6 brown-outs on both sides; median delay 33.0 s against 40.4 s, which we did not trace |
| a tenth of `hulda`, first round, real time | 52.4 s, 0.89 J | 45.9 s, 0.70 J | the two rows below | |
| | | 48.1 s, 0.74 J with sensors declared at their first check-in | the simulator told the planner the whole fleet in advance | simulator |
| | | 50.8 s, 0.80 J with 0.3 s more lag as well | the planner extrapolated the fleet's size from the first second's arrivals, found it too small, and filled the channels with slow uploads | planner: 48.8 s, 0.70 J |
| `hulda` with a 90 s deadline, first round | 85.5 s, 1.57 J | 47.6 s, 0.74 J | the same, with the wake window guessed as 5% of the deadline. Round 2 agreed within 1% | planner: 48.2 s on real processes |
| `hulda`, leader killed 15 s into the first round, three runs | 58.9, 50.5, 53.5 s; 1.98, 0.80, 0.98 J | 48 s, 0.71 J without a kill | see below | planner: 49.7, 49.2, 50.1 s; 0.75, 0.72, 0.76 J |

Two wrong guesses about the first-round gap: the extra outlook calls of a real worker, and the planner's seed. In the simulator the first changed nothing, and the second at most 0.03 J.

The failover gap was found by replaying the stored log through the planner and printing its target time. Commits stopped for 4.2 s, and the gateways' backlog then arrived
over 2 s. The planner refreshed its forecast on the first part of it. The silence looked like the end of the wake window, and held updates looked lost (survival 0.85 to 0.88).
The target moved from 49 to 57 s, or from 47 to 86 s, and stayed for seconds; in the worst run 5,803 local jobs were assigned, against 1 without a kill. `planner/stalls.py` now treats silence of a whole partition as no evidence.
The simulator has no failover, so it could not have shown this.

Three more runs with the fix shared their 20 cores with 20 busy processes, and missed the goal: 55.3, 57.7 and 59.2 s; 0.89, 1.00 and 1.01 J.
Those processes ran at nice 19, which has no effect across sessions under Linux's autogroup scheduling. The runs in the table raised their own sessions' weight instead.

## Known differences that remain

- A real sensor reserves its nominal airtime and then transmits for the noisy duration.
- A `link_scale` event or an outage that starts during a transfer affects real sensors only from their next step.
- The demo stops when the last version is held, so it omits later polls and uploads.

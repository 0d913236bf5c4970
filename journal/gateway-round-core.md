# The gateway's side of offers

## Problem

Offers move a decision to the gateway, and a release frees a battery's charge. So a mistake in the gateway, or a message that
arrives twice, can now break the budget promise. The daemon, the load generator and the fault tests each had their own check-in logic,
so the fault tests could not have shown such a mistake. All three now drive `RoundCore`.

## How a release names its offer

| option | why not |
| --- | --- |
| an id on each offer, repeated in the release | It settles late releases, but not lost replies: the owner still cannot tell which offers the gateway has. |
| every reply lists all held offers | about 80 bytes for each of 50 offers, in every reply |
| one report in flight, and a sequence that advances only with a reply (chosen) | |

Only the last was built. The owner tags an offer with the sequence of the report that it answers. That one number finds the offers of a lost reply, and
limits a release to offers that the gateway has seen. The price: without terms, a check-in can wait one more round trip, where four
requests used to be in flight.

One hazard remained. The gateway releases an offer while a reply with its replacement is on the way, and the next report's release then covers both.
So a new offer withdraws an unsent release.

## A changed profile could be lost

A gateway answers a check-in before it reports it, and the sensor takes that answer as proof of delivery. With deferred reports, the gap
grew from 0.25 s to about 10 s. If the gateway crashes then, and the sensor moves to a sibling that holds its old profile, nobody ever learns the new one.
We had handled only the gateway's own restart. A gateway now asks again after another `boot_count`, or a gap in `sequence`. The gap counts only for a sensor that has named several gateways,
because firmware may skip numbers, and would then pay a message in every round.

## Rows or columns

Reports of 27 check-ins, 8 hand-overs and 6 releases, with replies of 14 offers, cost the coordinator 0.76 µs per sensor to decode and 0.67 µs to encode
(2-core machine, best of seven). That is 1.4 CPU-seconds per million sensors, of a budget of 65. Packed columns could save most of it, but would be a second
form beside the rows of release 0.2.0, with validation of our own. Not built. `Offer` has no defaults, because omitting them takes a Python call per row: 0.46 of the 0.67 µs.

## Pacing of update batches

Simulated with the first version of the offer planner, seed 5, without the first round. Each cell is batches per gateway and round, and the mean publish delay in seconds.

| slices per batch | 2,000 sensors of `hulda_field` | `cellular` | `congested_farms` |
| --- | --- | --- | --- |
| 8 (before) | 4.2; 44.9 | 4.6; 46.7 | 4.7; 47.2 |
| 16 (chosen) | 2.7; 44.9 | 3.2; 46.6 | 3.2; 48.0 |
| 32 | 1.6; 45.0 | 2.5; 46.8 | 2.8; 49.7 |
| 16, and 1 s between batches after the hold | 2.6; 45.0 | 3.1; 46.7 | 3.1; 48.0 |

We expected the batches after the hold to dominate, one per finished job. They are about two, so a longer interval gains nothing.

## Fetching before the end

With offers, a round still crossed the backhaul five times in a row: the notice that sets the sensors' wake time, the last batch, the notice of the version, and the fetch both ways.
At a round trip of 1 s that added 2.3 s in the simulator, against a goal of 1.5 s.

| option | why not |
| --- | --- |
| wake the sensors half a round trip early | it saves 0.45 s, and an overestimate starts jobs before the opening |
| push the step with the notice | the replica would keep each gateway's blocks and base, and ignore the pace of its link |
| the gateway sends its fetch 1 s before its hold ends, and the replica holds it (chosen) | |

The time at the replica counts as transfer time, so the link's rate is underestimated. Not measuring at all was the first idea, but a link that has become slow
would then get a whole step in one reply in every round.

## Holding the simulator to the core

Comparing single functions on random inputs would have missed the order of events, which is where an array form differs. So
`tests/simulation/test_gateway_core.py` replays whole simulated rounds to real cores. It found three approximations of the array form: within a group it answers first
requests before polls; a few requests see a reply before its time; and it notices a hand-over at a poll up to 4 s late, and so sends fewer reports. With the first
accounted for, over 99% of answers and reports agree. Each of five bugs planted in `hand_over.py` fails the test.

## On real gateways and sensors

`real_fleet.py benchmarks/scenarios/NAME.toml --rounds 8 --time-scale 1 --processes 12`, on eight shared cores of a 32-core machine. These fleets are a twentieth of Hulda (2,000 sensors,
15 gateways) with a period of 150 s, so their delay and energy depend on the seed's farms. Seed 312 ran at 596a158, and 314 and 315 at b672e83. "Before" is 0f0bf2a: release 0.2.0 with the new scenario keys.
Every run published all rounds, without a violation.

| `field`, unless stated | seed 312 | 314 | 315 | before | goal |
| --- | --- | --- | --- | --- | --- |
| jobs in the first reply, rounds 4 to 7 | 89% | 93% | 92% | none | 85% |
| messages per sensor, rounds 4 to 7 | 2.17 | 2.18 | 2.20 | 3.8 to 4.0 | 2.2 |
| requests per gateway, rounds 4 to 7 | 16.6 | 13.7 | 13.7 | 105 to 115 | 18 |
| the same three over all 8 rounds | 76%; 2.46; 29.5 | 79%; 2.47; 29.1 | 78%; 2.49; 27.4 | | |
| p99 round delay (simulated) | 56.5 s (57.6) | 47.6 s (44.0) | 49.3 s (46.3) | 57.7, 47.5, 60.0 s | 50 s |
| energy per update (simulated) | 0.92 J (0.90) | 0.69 J (0.68) | 0.74 J (0.72) | 0.90, 0.68, 0.76 J | 0.75 J |
| added to the median by `field_slow_backhaul` | 1.6 s | 1.0 s | 1.1 s | 3.4 s (312) | 1.5 s |
| added to rounds 5 and 7 by `field_outage` | 3.1, 4.2 s | 3.7, 2.5 s | -1.3, 2.7 s | 25, 19 s (312) | 3 s |
| p99 of `fading` (simulated) | 53.0 s (52.2) | | 47.2 s (46.8) | | 50 s |
| p99 of `absences` (simulated) | 67.8 s (65.9) | | 58.5 s (55.0) | | 60 s |

A first round has nothing to plan from, and takes about 110 requests. A third round (seed 316) had 9.7 reports, 3.1 batches, one fetch and 0.1 declarations per gateway.
`absences` with seed 312 took 20.5 requests. That seed's fleet is as slow in the simulator, and on `field` also before offers.

`short_hulda.toml --rounds 3 --processes 1000 --kill-round 3` ran once (31896d1, seed 313), with 40,000 sensors on the whole machine. Its rounds took 47.9, 46.2 and 47.0 s, the last with the leader killed at 15 s,
and 0.736 J per update. The simulator, without a kill, gives a median of 47.1 s and 0.72 J. In rounds 2 and 3, 98% of the jobs came in the first reply. Round 2 took 19 requests per gateway.

`mixed_fleet.py` ran 9 of the 15 gateways on the code of release 0.2.0:

| seed | mean publish delay of rounds 2 to 8: before; mixed; all new | updates per gateway and round: old; new | the same farms, all new, simulated |
| --- | --- | --- | --- |
| 312 | 54.4; 53.9; 53.9 s | 35.4; 30.2 | 35.4; 30.2 |
| 314 | 43.8; 45.8; 44.0 s | 32.8; 34.1 | 33.4; 33.2 |
| 315 | 47.1; 46.9; 46.6 s | 35.8; 29.6 | 36.3; 29.0 |

Two more mixed runs of seed 314, without our eleven other fleets beside them, both gave 41.7 s. So the shared cores move these delays by several seconds.

Two earlier series are discarded. At time scales 3 and 4, and then in real time beside parameter sweeps, rounds of both old and new code took up to 135 s or were abandoned, at load averages of 60 to 190.
The demo's overload warning stayed silent in the first series. The runs above raised their scheduling weight.

## Why the real fleets missed three goals

These runs of the 2,000-sensor fleets logged every request, wake-up and job. They are of 0747d47, before the smaller selector, and ran once each.

**The outage.** On real processes (seed 312, round 5), the target after the outage stayed at 76 s, where the simulator has 59 to 62 s. A hand-over's `start_after_s` counts from the sending of
its report, but the owner adds it to the time of arrival. A report that waited 15 s thus makes every job look 15 s late, and the planner admits slow uploads. The simulator passes absolute times, so it
lacks this defect. Any failover has it too, because a resent report corrects only `age_s`. Simulated, as the mean of rounds 5, 7 and 9 of four seeds:

| | round delay |
| --- | --- |
| no outage | 47.3 s |
| outage, exact starts | 48.6 s |
| outage, starts late by the report's delay, as on real processes | 50.3 s |
| outage, exact starts, and `waited_s` and `poll_after_s` corrected too | 49.2 s |

The remedy is to count `start_after_s` from the round's opening. It has not run on real processes. The first guess, that reports which arrive in several commits mislead the planner, was wrong:
delaying 11 of 15 gateways by 0.6 s moved nine simulated rounds by -0.3 to +0.5 s.

**The round trip of 1 s.** Three one-way delays remain, 1.35 s together: the wake time, the last batch and the version. The median sensor woke 0.6 s late, against 0.15 s at a round trip of 0.1 s.
Waking the sensors 0.5 s earlier, while jobs still wait for the opening, was tried on real processes. In rounds 2 to 4, it cut the added delay from 1.8 to 1.0 s (seed 314) and from 1.1 to 0.8 s (seed 312).
But rounds 5 and 6 of seed 312 were 0.4 and 0.9 s slower, so it needs more runs. In simulated `hulda_field`, later rounds gain about 1.2 s and the first 3.3 s (seeds 701 and 702): it had no offers and no held fetch, and sets the p99.

**Seed 312.** Three of its 15 farms have 1,198 of the 2,000 sensors. Simulated, it has a slowest round of 57.7 s and 0.91 J. Unlimited capacity changes nothing (57.9 s, 0.92 J), and equal farms give 41.9 s and 0.63 J.

A first series is discarded: beside parameter sweeps, its processes waited six times as long as they ran.

## A full disk

A gateway that could not write its outbox took jobs and delivered none. Declaring itself unable to serve would have saved the sensors' energy, but a one-farm
cluster would still lose every round. No promise rests on the outbox, so it now moves to an in-memory SQLite database through the backup API, and back.
The same SQL runs on both, and a restart in between is the old disk that was already handled.

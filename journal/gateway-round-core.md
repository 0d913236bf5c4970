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

## A full disk

A gateway that could not write its outbox took jobs and delivered none. Declaring itself unable to serve would have saved the sensors' energy, but a one-farm
cluster would still lose every round. No promise rests on the outbox, so it now moves to an in-memory SQLite database through the backup API, and back.
The same SQL runs on both, and a restart in between is the old disk that was already handled.

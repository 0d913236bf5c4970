# Only a cohort of the farms starts a round

## Problem

`platform` has 40,000 gateways and 2 million sensors, and needs 20,000 updates. Release 0.4.0 served every gateway at the peak: 2 million
check-ins and 198,000 offers for 1% of the sensors, and its rounds took 196 to 257 s on three 4-core machines. The planner also spread the jobs over
as many gateways as it could, and each then sent a whole dense batch for one or two updates.

## Options

| option | outcome |
| --- | --- |
| Each owner tells each gateway, in its idle reply, whether it is chosen | Rejected on paper. A first round has no such reply, a failover loses the choice, and calling in spares needs a message per gateway. |
| An arc of a hash ring in the `round` key | Chosen. One encoded status serves all gateways, every replica can send it, and a successor has it. |
| The leader widens the arc by a notice when the forecast is short | Not built. By then the spare farms' sensors are asleep until their poll anyway, and the notice would fail with the faults that need it. |
| Standby gateways join on their own timers | Chosen. The arc grows exponentially between 10% and 30% of the deadline, so a round that is only slow adds load gradually. |

The planner needs no record of who stands by: a farm takes part if it is in the arc, is called, or has reported in the round. So a gateway of 0.4.0, which
ignores the arc, needs no other code.

## The size

Simulated, a tenth of `platform` with a tenth of the links, 1 bit per parameter, rounds 2 to 6. The factor is the cohort's possible jobs over the quorum.

| factor | fraction of the farms | publication, s | J per update | requests per gateway and period |
| --- | --- | --- | --- | --- |
| 4 | 0.06 | 21.8 to 23.9 | 0.75 to 0.92 | 2.5 |
| 6 | 0.08 | 16.2 to 18.4 | 0.65 to 0.77 | 2.7 |
| 8 | 0.11 | 14.6 to 15.1 | 0.56 to 0.70 | 3.0 |
| 10 | 0.14 | 13.2 to 13.7 | 0.53 to 0.64 | 3.1 |
| 14 | 0.20 | 11.9 to 18.7 | 0.40 to 0.50 | 3.5 to 4.3 |

The first guess, 4, was too small: a gateway's radio channel limits it to about one job a second. The simulator's coordinator has no CPU, whose use
grows with the fraction, so the factor is 7.

## Coverage

Simulated, a twentieth of `platform`, 96 rounds.

| | sensors that trained | farms that trained | all by round |
| --- | --- | --- | --- |
| 0.4.0 | 58.4% | 99.9% | |
| rotation alone | 53.4% | 100% | 49 to 60 |
| with calls | 53.4% | 100% | 25 to 36 |

A small farm's few sensors often wake too late for a short round, and it gets only ten turns a day. In a fleet with many farms of one or two sensors, 15 of
200 had not trained after 30 rounds of rotation, and 2 with calls.

## What failed on real processes

- The first round had no announcement ahead of its opening. A tenth of the sensors wake in the first 0.3 s, before the status had reached their gateways, which
  then reported, and so joined: 1,391 of 3,400 sent a batch. A large fleet's first round is now announced like the others.
- The same happens if the coordinator is down at an opening: a gateway that has heard no cohort behaves as before. Nothing prevents that yet.
- Reports that were spread evenly over 60 s made a commit at every interval. They now leave in ten groups; that gain was not measured alone.

The built-in scenarios have no cohort. Over two seeds, their delays, energy and coverage equal those of 0.4.0 to three digits, within 0.2%.

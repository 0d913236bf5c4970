# Offers in farms with several gateways

## The problem

Release 0.4.0 gave such farms no offers, so their gateways relayed every check-in: five times the requests of a gateway with offers, and no job in a backhaul outage.
Three defects had led there: [a retry at a sibling got another job](bug-retry-at-sibling-gets-second-job.md), the fix for that let [a dead holder cost the round](bug-dead-gateway-offers-lose-round.md),
and the timeout that fixed this [gave a retry another job again](bug-retry-behind-silent-holder-gets-other-job.md).

## The argument

A sensor has an offer at gateway H, and checks in at its sibling. Either H died first, or H handed the offer over, the radio lost the reply, and H's backhaul stalls. Everyone else sees the same messages in both
histories. So there are two separate questions.

**Safety** needs nothing new, and no timeout. The ledger's rules for offers that predate a sibling already hold for any farm:

| promise | why it holds if H dies, or if the sensor moves |
| --- | --- |
| no second job | Until the connection that received an offer releases it, any other gateway or connection can give that sensor only the same mode at the same gateway. The guard checks this before each commit. A sensor runs a repeated job once. |
| no unaffordable job | The offer stays charged at its limit until it is resolved. Whichever gateway delivers the job prices it again on the fresh check-in. |
| no gateway above its capacity | The offer takes its slot when it is committed, also at a sibling. Only the release frees it. |

**Liveness** is what the binding costs: a dead holder's offered sensors sit out that round. The earlier entries concluded that every rule with offers either loses the round or gives a second job.
That is true only if the round needs those sensors. Offers cover about 1.3 times the quorum, which is usually a quarter of the fleet or less. So the planner asks whether it could do without them
(`planner/selection/siblings.py`):

1. A gateway with a sibling gets offers only if the partition could fill its quota without that gateway, without the sensors that qualify for an offer at it, and without the slots and the part of the farm's limit that those offers take.
2. None gets offers if that fails for one such gateway in every farm at once, unless those failures would cost the round without offers too.
3. Once a holder counts as down, the forecast and the counts leave out its offered sensors and their slots, so other sensors get the jobs.

These are estimates. A wrong one costs time or a round, and never a promise.

## Options

| option | outcome |
| --- | --- |
| End the binding after a silence | Rejected earlier: a retry gets another job. |
| Let the sibling give another job, charge the larger of the two, keep both slots, and rely on the sensor's stored round | Rejected by reasoning. It keeps the budget, but breaks the documented "a retry gets the same job", and an MQTT sensor has no stored round. |
| Offers everywhere, with only rule 3 | Lost 12 of 26 rounds of the fleets below. |
| Rule 1 without the farm's limit | No round lost, but 110 and 272 s where the limit binds (second row, quorums 60 and 90). |
| Rule 1 and 3 | Lost the round with a quorum of 300 in the third row: each farm counted on the others. |
| Rule 2 with the farms' limit | Withheld the offers of a healthy fleet of four farms, although the limit rises if the round needs that. |
| **All three rules** | No round lost. |

Simulated, one seed, full batteries: one gateway of every farm dies 0.5 s after the opening. The delay of that round in seconds, with the first gateway dead:

| farm sizes | quorums | no offers | offers everywhere | chosen |
| --- | --- | --- | --- | --- |
| 70 | 20, 30, 40, 60 | 37, 68, 108, 150 | 41, 67, lost, lost | 40, 68, 108, 150 |
| 120, 30, 30 | 60, 90, 120 | 39, 73, 131 | 45, 153, lost | 63, 73, 131 |
| 4 of 130 | 130, 200, 250, 300 | 41, 80, 117, 142 | 44, 79, 252, lost | 44, 83, 333, 228 |

A mistake: the first sweep let the gateway die one second before the opening, and no variant lost a round. The simulator sends no offers to a gateway that is down at the opening, so the tests could not fail.

## Results

Real processes: `wake_storm.py --scenario benchmarks/scenarios/NAME.toml --replicas 1 --rounds 3 --lead 20 --idle 0 --seed N`, for seeds 1 to 3, and the same with `gateways_per_farm = 1`.
Reports and batches per gateway in the third period. Every audit was clean.

| scenario | one gateway | two, before | two, now | round delay with two, before; now, s |
| --- | --- | --- | --- | --- |
| `two_gateways`: sliced, 30 farms | 9.8, 9.1, 8.1 | 56, 58, 57 | 10.9, 11.6, 11.2 | 24.1 to 25.6; 24.5 to 25.6 |
| `two_gateways_dense`: 160 farms, most on standby | 2.1, 2.1, 1.8 | 2.3, 2.3, 2.6 | 1.8, 1.9, 1.7 | 13.2 to 18.4; 16.9 to 18.8 |

In the dense rounds, the standby gateways' single report hides most of the change: the requests during the round fell from 427 to 529, to 238 to 298. Without cohorts (simulated, 30 farms, six rounds with the first),
a dense gateway makes 19 requests with a sibling, against 53 before and 18 without one.

Simulated `herding` (three gateways per farm, 96 rounds, three seeds): 11 requests per gateway instead of 138, 2.6 messages per sensor instead of 3.4, and the same delay.

The promise checker passed `fault_schedules.py --kinds crash_offer_holder_with_sibling restart_offer_holders --seeds 5000 5002 5007`, seed 5004 with `--dithered`, and seed 5010 with `--dithered --cohorts`:
674 hand-overs in farms with two gateways.

## What it costs

- The round in which a holder dies is slower: by about 3 s at a quorum of a quarter (simulated, 30 farms: 51 and 52 s against 48 and 49), and up to three times in a fleet of a few farms whose limit binds,
  because the dead offers count against it until the limit rises late in the round.
- A fleet that needs nearly every sensor of a farm still gives it no offers.
- In an MQTT farm, each gateway checks in for every sensor, and its report moves the offers that the other holds. In the state machines, 130 sensors took 22 to 57 reports per gateway, against 61 to 102 before and
  4 to 5 with one gateway. No job ran twice. A fixed gateway per sensor would end that, but the ledger keeps only the newest report's link.
- A sensor that moves away from a working holder waits for the release, which leaves with that holder's next report.
- [One case](bug-new-sibling-lacks-dead-gateway-jobs.md) stays open: offers from before the farm had a sibling are not limited by these rules.

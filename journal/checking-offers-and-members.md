# Fault tests for offers, a quiet cluster and changes of members

All runs are real processes on 8 cores of a shared 32-core machine, at `time_scale` 50.

## How the checker sees an offer

| option | problem |
| --- | --- |
| Trust the `HandOver` rows of reports | A gateway that crashes never sends them, and one with a bug sends false ones. |
| Mirror the ledger's charges | The checker would share the ledger's mistakes. That is [how it missed an erased sensor](missed-faults.md). |
| Record each job that a gateway tells a sensor, and derive only what must hold (chosen) | It is a lower bound, so it does not detect overcharging. |

An offer holds its limit and its slot from the reply that carries it until its own connection sends a release, or its gateway a hand-over. A told job holds its cost for good.
Scripted gateways run the product's `RoundCore`; a quarter keep the behaviour of release 0.2.0.

## Planted bugs

At first, three tests of planted bugs ran over 40 rounds without a violation. The harness had chosen the core's class after it had built the gateways.
Before we found that, we had blamed the workload, and added energy that is lost just before a job, because pending charges otherwise never bind:
the offer's limit already covers them on the recorded report. We kept that. Time from the test's start to the violation:

| bug | where | rule | time |
| --- | --- | --- | --- |
| `ignore_pending_charges`, `ignore_fresh_energy` | gateway | `budget.unaffordable_job` | 4 to 5 s |
| `ignore_offer_limit` | gateway | `budget.unoffered_job` | 4 s |
| `release_handed_over_offers`, `keep_released_offers` | gateway | `budget.released_job` | 4 s |
| `release_handed_over_charges` | ledger | `budget.exceeded` | 5 to 9 s |
| `release_offers_of_any_connection`, with restarting gateways | ledger | `budget.capacity_exceeded` | 40 s |
| `forget_jobs_of_cells` | ledger | `budget.cell_overspent` | 6 to 8 s |

## Faults of the product

| seed | fault | fix |
| --- | --- | --- |
| 20103 | Restoring an older backup after two restores went from version 2077 to 1146, because each restore added 1,000. Release 0.2.0 has the same code. | f40615e: the number follows from the cluster's age |
| 20308 | A report that a power cut delayed past the deadline looked like a later measurement. It cleared the charge of an offer that had run, and the sensor got a second job on the same energy. | 0a0d28f |
| 20101 | A gateway on a new disk drew a new MQTT client id, and lost 64 queued uplinks. | 5bfd989 |
| 20650 | The first round after `cluster grow` counted 10 farms of 7, which changed every share. | 2da9ef8 |
| 20645 | After the cluster's clock had stepped back, offers exceeded the recorded budget by up to 0.09 J of idle use. | 2da9ef8 |
| 20657 | A jump of the clock made an old measurement settle an unresolved offer. | 2da9ef8 |
| by reading | A new profile could die in a crashed gateway, while its sibling relayed the new `boot_count` without one. | 189555c, 828635c |

## Errors of the harness

| symptom | cause | change |
| --- | --- | --- |
| `budget.lost_assignment`, `budget.low_estimate` | A check-in that will not poll gets a placeholder, one after a reboot is asked for its profile, and a change of profile withdraws a job. | None proves that a sensor has no job. |
| `budget.exceeded` on offers | A repeated offer was checked against a later report; a hand-over on a later connection did not end the limit's charge. | Each offer is checked once. The told cost always counts. |
| `budget.exceeded` after a restore | The workload resent a rejected report with its old age, and the product's client added real seconds to scaled ones. | Both now age a report correctly. |
| `liveness.abandoned` after a restore | Sensors now wake during the outage, and their measurements precede the restored cluster's first run. | The restore lasts until its first reply. |
| `budget.cell_overspent`, by 1 mJ | The bound omitted that a message's delay makes a measurement seem later. | The delays are added. They are worth about a tenth of the cheapest job. |
| every change of members stalled | Clients learned the replicas' own ports, which the proxies reserve for replicas. No stage noticed until the last that a third of the gateways were cut off. | Learned addresses keep the client's ports, and a stage requires every gateway to be served. |
| a stall in seed 20635 | A fault kept the leader paused until gateways had registered. An overlapping power cut had left the others waiting for its blobs. | The pause no longer waits for them. |
| 40 ms of client lag | Finding a connection's sender read the status of every process: 72% of the harness's CPU in one profile. | It compares process groups. |

Seeds 20704 and 20705 timed out with five replicas while seven schedules shared the 8 cores (client lag 68 and 90 ms), and passed with five schedules.
A timed-out schedule lists no later rounds, so 20704 also reported lost rounds, and summed its cells' jobs across a restore. Seed 20712 found a port in use by a leftover process.

## Changes to existing tests

| test | change | why |
| --- | --- | --- |
| every schedule | Most gateways run the round core, and none speaks protocol version 1. Links fade; sensors roam, lose energy and change profiles; each gateway has three cells. Two thirds of the rounds are announced. | The product changed. New kinds and a new trigger also change what each seed means. |
| `quarantine_farm` | After the release it waits for an accepted update, not for a job. | A handed-over job is in no reply. |
| `test_unreplaced_lost_jobs_are_reported` | Its gateways take no offers. | Spare offers replaced the lost jobs, so that the bug needed 58 s to show. |
| `test_missing_fence_is_reported` | The owner is deposed at a segment with three batches. | Most segments now have only reports, and one run needed 220 s. |

## The final check, on 3d53d4a

| command | result |
| --- | --- |
| `fault_schedules.py --disk-images --seeds 21000-21063 --parallel 8`, on 14 cores | no violation; 63 passed, and 21006 stalled |
| `fault_schedules.py --replicas 5 --seeds 21100-21125 --parallel 4`, on 10 cores | 26 passed |
| `pytest tests/deployment/test_upgrade.py tests/compatibility` | 62 passed |

Ten of the 64 were run again after exceptions of the harness: a disk image could not restore a chosen copy (nine), and the checker assumed that a report names a link to its gateway (one).

In seed 21006, a lying farm withheld every update under policy `batch`, and 24 rounds in a row were abandoned. The last six each had exactly 130 jobs, and 87 to 94 updates of 100.
That limit was documented, but it may have become worse. In another schedule with such a farm, e5677ab assigned 131 to 157 jobs, and lost at most three rounds in a row. The cause of the difference is not isolated.

The suite explores the start gate's clean stops and unreadable disks separately. Together they give 317,538 states, with no lost write and none that cannot recover.

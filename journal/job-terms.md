# A job carries the terms that it was priced on

## The problem

Three independent tests each got a job to a sensor that could not pay for it, with a clean audit: [after a delayed report](bug-delayed-report-prices-next-round.md),
[at a sibling, or as a local job](bug-job-delivered-on-unaffordable-link.md), and [with a raised upload limit](bug-repeated-offload-limit-exceeds-estimate.md).
An offer stated what it assumed, and the gateway priced it again. The job of a decision stated only its price. The coordinator repeated it to any later report, and the gateway
guessed its basis from the check-in that it had relayed itself. The guard, the audit and the fault checker looked only at a job's first assignment.

## The design

- A reply has an `Offer` in `job_terms` for each job in its decisions: profile, `boot_count`, cost scale, earlier charges, and the charged price as the limit.
- `judge_delivery` tests an offer, a decided job and any repetition of either against the check-in that it would answer.
- `repeat_jobs` prices a repeated job on the newest report. It raises the charge if the budget allows, and otherwise answers with a sit-out and counts the job as lost. This also protects the sensors of
  gateways that are not upgraded yet, except between a decision and its poll at the same gateway.
- A gateway whose poll costs more than the charged price, but is affordable, relays the poll to have the charge raised. It does so at most three times.
- The guard, and so the audit, checks every repeated job. The audit skips that rule for plans that earlier releases logged, since they repeated jobs even to check-ins that awaited no answer.
- The fault checker recomputes the job in every reply, and every job that a round core sends to a sensor.

## Options rejected

These were rejected by reasoning, not built.

| option | why not |
| --- | --- |
| deliver at the old price while the budget covers the new cost, as before | the ledger is charged too little, so the next job on the same measurement, or a cell's allowance, overspends |
| withhold at any rise of the cost | a goodput estimate that jitters would lose half of all jobs at a poll |
| charge a decided job twice its price, like an offer | it needs a hand-over report to lower the charge again, and a gateway of 0.2.0 sends none |
| put the terms into `Decision` | that row also goes to the sensor, over the radio |

## Cost

The backhaul protocol is version 3, so that a new gateway refuses a cluster that sends no terms. Gateways of version 2 are served as before.
A sensor whose link is slower at its poll than at its check-in sends one more poll.

Simulated with `benchmarks/scenario_measures.py --seeds 701`, release 0.3.0 against all fixes of the ledger and the gateway's core together, on 16 built-in scenarios: none lost a further round, and 15 kept their delay,
energy and messages to three digits. In `mixed_batteries`, the median delay rose from 57 to 62 s, and the energy per update from 0.916 to 0.994 J.
By reading, that comes from the [bound on a cell whose count starts within its service life](bug-restarted-count-overspends-stuck-cell.md); the fixes were not measured one by one.

## A mistake

The first version counted a job as lost whenever a check-in had no link to its gateway. Each gateway checks in for an MQTT sensor with only its own link, so the sibling's check-in lost a job that was running.

# The ledger: profiles, offers and the audit

## Problem

Independent tests of release 0.2.0 found four faults with one cause: the facts behind the budget promise were mixed with heuristics, and checked by the code that produced them.

| fault | evidence |
| --- | --- |
| an erased sensor kept its old profile | a 52.8 J offload was priced at 0.005 J |
| the guard trusted `estimated_j` | with a planted bug in the costs, a 40 J job passed on a 15 J budget |
| replay ran heuristics | the owner learned a success rate of 1.0, and its standby 0.75 |
| the audit could not see a missed revocation | a revoked gateway's updates were published, and the audit was clean |

## Erased sensors

Profiles and reports each had an order of their own, and only the reports' order expired.

- **Expire the profile's order too.** Not enough. The gateway sends a profile once, 26 rounds earlier, and the counters of a device can also catch up before they expire.
- **Ask for the profile after every outdated report.** Correct, but each delayed copy would cost a sensor an exchange.
- **Chosen:** a profile counts exactly when its report counts. A different profile on an outdated report disputes the recorded one.

Tests of the whole kind found three more cases on 0.2.0: jobs from the old *budget* during those 26 rounds, equal counters taken for a retry, and a job repeated after a change of profile.
A review found a fourth, which deferred reports make likely: the gateway that holds a new profile crashes. So a new `boot_count` now needs a profile.
The price is that an erased device sits out for 26 rounds.

## Planning without changing the state

The owner must plan on reports that are not committed yet. Release 0.2.0 passed an overlay through every function, and the guard had to merge it again.
Now the owner records the reports in a trial, which saves the written rows, and rolls back. Each report is thus recorded twice on the owner.
In a profile of 19,950 sensors (one process, the gateways' real core, no network), both passes together took 5% of the time from decoding the requests to encoding the replies.
Keeping the trial's result would halve that, but readers would see uncommitted state, so it was not built at first. `partition-cost.md` has the later decision.

A first version of the property test discarded plans for good. The selector then knew sensors that the ledger did not, and raised. The coordinator retries the same requests, so the test does too,
and an exception of the selector only makes one commit's sensors sit out.

## Offers

A release must not free an offer that the gateway has yet to receive, or that an earlier process may have handed over. An id per offer would add bytes to every offer and release.
Instead a gateway has one report in flight, and the owner tags each offer with the number of the report that it answers. That one number settles lost replies, late copies and restarts.

A released offer is removed from the history of charges. Otherwise six unused offers would push a sensor's real jobs into the column that sums all older charges.

**A wrong guess:** an unresolved offer could expire by the clock alone, once a measurement follows its round's deadline. Fault schedule 20308 broke the budget promise with it.
A power cut delayed a report into the next round, so its measurement looked new, and a job that had run was no longer charged: 3.87 J minus two jobs of 1.26 J was below the reserve.
Without early expiry, a gateway's crash locks small budgets for 24 rounds. The rule now uses a bound that no delay can break: a report with a new number was sent after the previous one was committed.
A jump of the cluster clock can still settle an offer early, but only if its holder has also lost the hand-over.

## Auditing revocations and quarantines

The first idea was to record the revision of `control` in each segment. An owner that missed the change would record the old revision, and the audit would agree with it.
So the operator's command records where each log ended once the change was in force. On its first fault schedules, this check found another fault of 0.2.0:
`batch` gave jobs to sensors that had checked in before their farm's quarantine.

## Numbers after a restore

A restore skipped ahead by the backup's age. Restoring a backup, a backup of the result, the first one again and a newer one gave the versions 19,000, 20,060, 19,120 and 3,180.
The number now follows from the cluster's age, on which all backups agree. A cluster that is a year old jumps to about 63 million.

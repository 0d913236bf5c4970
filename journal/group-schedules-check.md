# Fault schedules for groups and changing voters, and a second reading of their rules

The reader, a model, had written none of the product's code. All runs used real processes on six shared cores of a busy 32-core machine, two to four at once. Each took the newest source of its time.

## Runs of `benchmarks/fault_schedules.py`

| replicas | faults | seeds | runs | with dense batches | with `--models` | failed |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | by the seed | 31000-31035 | 37 | 30 | 23 | 1 |
| 3 | `--kinds`: slowness, power cuts, cut links, restarts, revocations | 32000-32017 and 4 more | 22 | 15 | 12 | 0 |
| 6 | by the seed | 33000-33018 without the next row's, 36014, 7204 | 17 | 9 | 8 | 1 |
| 9 | by the seed | 33002, 33007, 33012, 33017 | 4 | 0 | 0 | 2 |
| 6 or 9 | `--kinds` | 7204, and 31 from 34000 to 38006 | 32 | 3 | 2 | 1 |

They published 2,723 rounds with 226,851 updates. No run lost an update or gave a wrong answer. Three used `--disk-images`. The list of kinds grew meanwhile, so a seed with groups now has other steps.

| kind | times | kind | times |
| --- | --- | --- | --- |
| slow processor, link, disk | 12, 11, 12 | lost zone, lost group | 9, 13 |
| power cut of all | 22 | old disk beside a lagging peer; restart beside a lost one | 7; 4 |
| one cut link, for a round | 11 | add, drain, replace, split and drain | 7, 5, 3, 2 |
| restarts in turn | 12 | during a move: lost zone, damaged disk, restore | 3, 3, 3 |
| a removed machine returns | 8 | during a change of voters: damaged disk, restore | 4, 3 |
| restore of the voters alone | 2 | two resumed voters | 1 |

| failed seed | cause |
| --- | --- |
| 34000 | [The leader could not reach a group](bug-leader-cut-from-group-abandons-rounds.md). Fixed, and the kind has passed since. |
| 33004 | The checker: its new rule on model 0 also judged a round that had its quorum. The same history now passes. Its delays showed [another bug](bug-lost-group-delays-every-model.md). |
| 33007 | The harness waited for an update of a group without farms. Fixed. |
| 31005 | A timeout beside three other schedules: most rounds missed their deadline of 5 s. It passed on two cores of its own. |
| 33017 | A timeout on four cores that it shared with six more replicas, at a client lag of 87 ms. etcd's requests timed out, so the nine were never ready at once. A further run, alone on six cores, passed in a quarter of the time. |

In 33017 each replica also compared its speed 20 to 35 times in four minutes, and one was named slow. Whether those tests deepen a common overload was not measured.

## Planted bugs

| bug | reported as |
| --- | --- |
| `abandon_before_deadline` | `whole.false_unavailability` |
| `publish_without_lost_group` | `saved.wrong_version`, in one of two seeds |
| `skip_catch_up`, `accept_any_blob_proof` | `saved.no_majority_on_disks` |
| `skip_copying_for_new_members`, in a drain | Not at first. With the source's hand-over removed too: both rules on majorities |
| `ignore_shares_of_added_models` | Not at first. After the change below: `share.jobs_exceeded` |
| gateways state no generation to two resumed voters | `forward.stale_read`, `whole.false_refusal` |

## The second reading

| check | as strict as the promise? |
| --- | --- |
| `updates_unavailable` during group faults | No. Any round near any change or overlapping fault was excused. Now the round must have reached its deadline, while an outage lasted that can include a farm of its updates. |
| A majority after moves and lost disks | No. An fsync counted for ever, also once the disk was erased. The files are now scanned. |
| An added model's share | No. It counted only farms that had got a job, and the other farms' idle sensors without their updates. A model that has had a trial still counts only farms with a job. |
| Liveness with several models | No. Model 0 was unchecked if another published. An added model still is: one without a fault was abandoned at 14 of 20 updates. |
| A link fault accepts "not ready" | No, one sample sufficed. It must now last 8 s. Of 27 hand-overs, 4 took that path. |
| Progress without a zone | No. It was not required if the schedule's later faults overlapped each other. |
| A farm may always have one job, and the share's fixture | Yes. No round with a quorum below three could have a job otherwise. The planner's page now says so. |
| Each model's versions, quorums and jobs; `--deferred-checkpoints`; `omit_content_in_open_round` | Yes. |

A later reader of the resulting changes showed, on synthetic histories and with planted bugs, that these checks accept more than the promises do. All are stricter now, and [the final schedules](final-fault-check.md) ran with them:

| check | what it accepted | the rule now | test |
| --- | --- | --- | --- |
| `saved.no_majority` and the scan of the disks | a batch in the parent's group after a split; in the scan, in any partition | Only the partition that its round had. Parent and child both count if the split's call overlaps the round's first acknowledged batch | `test_batch_counts_only_in_the_partition_of_its_round` |
| `saved` and `expired`, with retention | a missing or expired batch of any age | Both the clock and the number of later rounds must allow the expiry | `test_round_expires_only_by_both_…` |
| an added model's share | an excess that the other farms and the farm's own share could have replaced | That share counts too. The sum must cover the planner's margin for losses, so only a share above that margin tightens the rule: few farms, or a large quorum. The reader's case, 4 jobs for a quorum of 3, is within the margin | `test_share_counts_towards_the_quorum_of_an_added_model` |
| `liveness.abandoned` | a round whose reported updates reach the quorum, although none was acknowledged | It counts acknowledged updates, unless the outcome of a batch has expired unseen | a case of `test_breach_is_reported` |
| the model of groups | one intact copy among the voters, for ever | Only a new voter that met a silent holder and a corrupt file is excused, until all peers answer and it repairs | the planted bug `repair_copies_nothing` |
| the last drain in `test_group_changes.py` | a stale `groups` in the specification | It drains every group, and finds none in the cluster or the specification | that test |
| the audit | a replaced offer in the round before its gateway's revocation | The segment must name the gateway as revoked. Segments of 0.4.0 cannot, and keep the earlier rule | `test_audit_reports_an_offer_replaced_before_the_revocation_…` |
| the upload window's test | a fixed threshold of 0.1 s for a queue | Cases 10% below and above the thresholds of 0.01, 0.02 and 0.04 s | `test_full_window_shrinks_just_above_its_queue_threshold` |

## Attacks

| on | attempt | result |
| --- | --- | --- |
| admission | One gateway keeps 50 requests for 8 MiB open | No round was slower. But four of five replies to the other farms then spaced their reports by 5 s. Fixed: a backlog needs more gateways than a farm has. |
| admission | A request for 2 GiB, to use up the rate | A wrong guess: it is rejected. |
| sealing at admission | Reading; scripted and real gateways that ask before they seal, under faults | No counterexample. |
| [changing voters](voters.md) | Two of the first three return to their etcd from before a growth, bypass the start gate, and run a round of their own, while a current replica restarts | No client believed them, and they were rebuilt. Real snapshots of memory were not tried. |
| the stop proof, the hand-over | Reading; an old disk with a proof; a source that is silent throughout a move | No counterexample. |

## Earlier open items

**The audit of seed 7204** was slow, not stuck. With five or more partitions each round is a task, and with deferred checkpoints each task read the rounds since the last checkpoint again, with a read of etcd for each blob.
A shared cache cut the reads of a small test from 118 to 49. The audit of that seed took over a minute for 35 rounds before, and 16 s for 27 rounds after, once each and under different loads. A log that is audited in several processes still repeats those reads.

**A run with `--parallel` that hung after its summary** did not recur: not in these runs, which each had a pool of one process, nor in 30 runs of that pool with three processes and empty tasks. No run that was inspected left a child process.

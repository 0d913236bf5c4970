# The final fault schedules

Do the promises hold on the source of release 0.5.0, under [the stricter checks](group-schedules-check.md#the-second-reading)? The checker's reader, a model, had written none of the product before the fixes below.

Of 96 new seeds, which were chosen in advance, 94 passed. Twelve more, added for the fixes, passed too. The two failures were bugs of the product, and both are fixed. No run lost an acknowledged update or gave a wrong version.
The 108 runs published 2,771 rounds with 273,253 acknowledged updates, and abandoned 121. All used real processes on eight cores of a busy 32-core machine, up to six at once, at a median client lag of 8 ms and at most 40. None used `--disk-images`.

| failed seed | cause | one more run, after the fix |
| --- | --- | --- |
| 70013 | [A sibling's finished update was refused](bug-sibling-trains-model-of-later-offer.md) | passed; the race is rare, so only its unit test shows the fix |
| 73102 | [A former voter stored every version again](bug-former-voter-stores-every-version.md), and the fault never healed | passed |

## The runs of `benchmarks/fault_schedules.py`

| seeds | replicas | options, which the seeds take in turn |
| --- | --- | --- |
| 70000-70050; 71000-71009 | 3; 5 | `--dense --models`; `--models`; `--dense`; `--dithered --cohorts`; `--dense --models --deferred-checkpoints`; `--dithered --models`; none |
| 72000-72011; 72012-72017 | 3; 5 | `--kinds` `throttle_replica`, `slow_down_link`, `slow_down_disk_of_owner`, `cut_all_power`, `cut_one_link_for_a_round`, `restart_replicas_in_turn`; each once with `--dense`, `--models` and both |
| every fourth of 75001-75029 | 3 | `--deliveries --models` |

These also had `--deliveries`: 70009, 70013, 70021, 70025, 70029, 70037, 70041, 70049, 71001, 71009, 72003, 72004, 72009. The seeds with groups, of which the last four were added:

| seed | options |
| --- | --- |
| 73000 | `--replicas 6 --models --kinds lose_zone split_and_drain_group` |
| 73001 | `--replicas 6 --dense --kinds lose_group return_drained_group` |
| 73002 | `--replicas 9 --kinds lose_zone drain_group` |
| 73003 | `--replicas 6 --dense --models --kinds leave_group_with_old_disk return_replaced_replica` |
| 73004 | `--replicas 6 --models --kinds restart_beside_lost_peer damage_disk_during_move` |
| 73005 | `--replicas 6 --dense --kinds cut_leader_from_group restore_during_move` |
| 73006 | `--replicas 9 --kinds lose_group replace_replica_of_group` |
| 73007 | `--replicas 6 --dense --models --kinds restore_voters damage_disk_during_voter_change` |
| 73008 | `--replicas 6 --models --kinds grow_and_resume_first_voters cut_all_power` |
| 73009 | `--deliveries --replicas 6 --dense --kinds throttle_replica add_group_without_source` |
| 73010 | `--replicas 9 --kinds leave_group_with_old_disk lose_zone_during_move` |
| 73011 | `--replicas 6 --dense --models --kinds restart_replicas_in_turn restore_during_voter_change` |
| 73012 | `--replicas 6 --models --kinds erase_disk add_group` |
| 73100 | `--replicas 6 --dense --models` |
| 73101 | `--replicas 6 --models` |
| 73102 | `--replicas 6 --dense` |
| 73103 | `--replicas 6 --dithered --cohorts` |
| 76000 | `--replicas 6 --dense --models` |
| 76001 | `--replicas 6 --models --deliveries` |
| 76002 | `--replicas 9 --dense --models --kinds lose_group add_group_without_source` |
| 76003 | `--replicas 6 --dense --models` |

In all, 67 runs had dense batches, 69 changed models, and 21 had groups. Each of the 19 kinds of group faults ran at least once. There were 14 slow processors, 14 slow links, 13 slow disks, 20 power cuts of all replicas, 13 cut links,
12 restarts in turn, 5 lost zones and 8 lost groups. Real gateways fetched and trained 62 signed packages.

The source changed meanwhile. The planner's reservations for several models are in 2a2c0449 and the later commits, and only the last two rows have the final product.

| commit | seeds |
| --- | --- |
| 49afc064 | 70000, 70001, 70002, 71000, 72000, 73000, 73001 |
| 183f98fa | 70003, 70004, 70005, 70006, 72001, 73002 |
| e6031f35 | 70007, 70008, 70009, 70010, 71001, 72002, 72003, 73003, 73004 |
| 1eede44f | 70011, 70012, 70013, 70014, 71002, 72004, 73005 |
| 1fa08ee6 | 70015, 70016, 70017, 70018, 70019, 71003, 72005, 72006, 73006, 73007 |
| 2a2c0449 | 70020, 70021, 70022, 70023, 71004, 72007, 73008, 73009 |
| c9e6ff61 | 70024, 70025, 70026, 70027, 70028, 70029, 70030, 71005, 72008, 72009, 72010, 73010, 73011, 73012 |
| e96d63e7 | 70031, 70032, 70033, 71006, 72011, 73100 |
| fb52b2b1 | 70034, 70035, 72012, 73101 |
| 006a83b2 | 70036, 70037, 70038, 70039, 70040, 71007, 72013, 72014, 73102, 73103 |
| be2d6867 | 70041, 70042, 70043, 70044, 70045, 71008, 72015 |
| fa040bbd | 70046, 70047, 71009, 72016 |
| 74ef34bf | 70048, 70049, 70050, 72017, 75001, 75005, 75009, 75013, 75017, 75021, 75025, 75029, 76000 |
| 990c09ee | 76001, 76002, 76003 |

## The same options on the final source

The first 96 seeds above, plus 10,000 each, ran on c502418f, whose `src/` is that of the release. They shared all 32 cores, at a load average of up to 80 and a median client lag of 10 ms.
Of them, 64 had dense batches, 57 changed models, and 17 had groups. 92 passed, and none was repeated.

| failed seed | report | cause |
| --- | --- | --- |
| 80033 | `access.revoked_served` | [An open bug](bug-stalled-replica-admits-revoked-gateway.md) |
| 80005, 80012 | `liveness.abandoned`; the second also `whole.standbys_unused` | Not isolated. Both had `--dithered --models`, and three of their rounds ended 5 to 25 updates short beside idle sensors. It resembles [an open bug](bug-scarce-round-ends-one-update-short.md) |
| 83009 | a timeout, and `saved.no_majority` | Adding a group took 255 s, beyond the stage's limit, at up to 70 s a step. The checker therefore did not know the new group. All 190 reported batches were on two of its three disks before the receipt |

## Planted bugs

Each ran on six replicas. A run in which the bug did no damage passes.

| bug | seed and kind | reported as |
| --- | --- | --- |
| `abandon_before_deadline` | 74000, `lose_group` | `whole.false_unavailability` |
| `publish_without_lost_group` | 74001, `lose_group` twice | `saved.wrong_version`, and by the audit |
| `skip_catch_up` | 74002, `leave_group_with_old_disk` | `saved.no_majority_on_disks` |
| `accept_any_blob_proof` | 74004, the same | Not in two runs, after which each batch was on two disks. With every batch staged and five rounds missed: `saved.no_majority_on_disks` |
| `skip_copying_for_new_members` | 74008, `split_and_drain_group`; 74010, `drain_group` | Not in the first, whose move outlasted the retention, nor in the second, which restarted every replica during the move. 74010 without interruptions: both rules on majorities |

`pytest tests/faults` has `ignore_shares_of_added_models`. The gateways without a generation beside two resumed voters were not tried again.

## What the checks reach

In the first 54 histories that passed:

- The bound on the age judged 1,180 batches in scans of the disks, in 7 runs with retention. Before, it judged none.
- Of 64,366 batches, 437 could be in either a parent or its child.
- A farm exceeded its share, with no gateway waiting, only once. So the share's rule rests on its synthetic histories and its planted bug.

The deliveries showed that the checker could decode neither a packed first copy nor another model's step in a reply. It now compares both.
Two of its reports were false, and those rules now accept more: [a gateway that waited throughout a round](bug-share-exceeded-beside-blocked-partition.md), and [a hand-over at a revoked gateway](bug-checker-misses-hand-over-at-revoked-gateway.md).

A second reader, also a model, accepted these changes and the eight stricter checks. It found that the stricter audit reported correct logs of 0.4.0, which is fixed. These remarks of it remain:

- Late in a round, the planner discounts idle sensors that may never poll again. The share's rule counts them, so it could give a false alarm. None occurred.
- A prompt rejection counts as a wait in that rule. No present workload records one that is not.
- A revocation at any time of the run excuses `no_link` at that gateway.

## Not checked

- No rule requires an added model to publish. Their parts were abandoned 818 times and published 2,636 times, under faults, trials on three farms and retirements. The causes were not counted.
- Only three replies had another model's step.
- In seed 73102, nine replicas logged 546 speed tests in four minutes. What they cost was not measured.

# An independent check of groups, several models, admission and deferred checkpoints

The reader, a model, had written none of this code. All runs used real processes on three shared cores of a busy 32-core machine, once each.

## The argument for groups

Each step of [the invariant](groups.md#why-the-promises-hold) was compared with the code, looking for what its model leaves out.

| attack | shown by | outcome |
| --- | --- | --- |
| A move while one source replica is stopped, and another's copy of a blob is corrupt | real processes | **Lost data.** The move ended without the blob, and the first replica then deleted the last copy. Fixed; the same run then waited for that replica, and kept the blob. |
| A source loses its disk between its listing and the copy, while another is silent | real stores over HTTPS | **Lost data.** All three targets reported the copy as complete without the blob. Fixed by the source's epoch. |
| A restore while two supervisors of a group are paused; the third replica then loses its disk | real processes | **Lost data.** The old workers had stored acknowledged segments, which their supervisors set aside. Fixed. |
| A split during `replica replace` | real processes | The command reported success, but the replaced replica kept the new partitions. Now refused. |
| A split while a group is lost | reading | Retention stopped in every partition. Fixed. |
| Staged batches across a step or the first group; an owner that commits after its partition has left; a partition that moves back; a cancelled move; a removed replica's return; a child's reads from a parent that has moved; floors with deferred checkpoints | reading | No counterexample. |

A damaged disk in the model loses blobs only at a restart, and the model has no restore and no split. Four of the five findings lay in those gaps.

## Upgrade from 0.4.0

A cluster of three with two farms was upgraded, one gateway with it. It then gained two models and two groups, split from 4 to 12 partitions, promoted a network, retired `default`,
restored the backup of 0.4.0 beside running groups, reused a model's name with another trainer, and drained both groups. The forecast numbers that were sampled never fell, and the three audits that were read were clean.

In a second run, a gateway of 0.4.0 followed its partition into a group and through the replacement of a killed replica, with no lost round. It was then offline during a drain, and found the voters.

One wrong answer: after a split, `status` showed 6 updates of an added model and -2 of `default`, because each new head kept its parent's counts by model. Fixed.

## Fault schedules

Two paths were not visibly covered. No schedule had a partition large enough to defer a checkpoint: `--deferred-checkpoints` now lowers that threshold. And nothing counted the batches that are sent without
their content. The recorded request is the whole batch, so a wrong omission shows as a false refusal, which a planted bug now confirms. Seed 7103 had 642 admissions and 960 omissions, and 397 hand-overs in farms with two gateways.

| options | seeds | result |
| --- | --- | --- |
| `--dense --models` | 7001-7004 | passed |
| `--dense --deferred-checkpoints` | 7100-7104 | 7103 timed out in a rolling restart; the others passed |
| the same with `--models --replicas 6` | 7203, 7204 | both timed out in a move |
| those three, after the change below | | 7103 and 7203 passed. 7204 healed, but its audit exceeded 120 s, and it had [one wrong decision](bug-repeated-job-changes-mode.md) |

A schedule that times out has no list of outcomes, so the checker then also reports `forward.lost_round` or `forward.reused_version`. The cluster's log showed the first `reused_version` of 7203 to be a round that published only an added model.

**The throttle counted latency.** A catch-up or a move slept for a multiple of each read's duration, which for a small blob is mostly the request's latency. A replica needed about 30 to 50 s after a clean restart,
and a drain of 30 MB did not end in four minutes. A read now counts for at most its size at 4 MB/s. The drain then ended within its timeout, but the load on the cores differed between the runs, so the gain is not measured.

## Not checked

Privacy with several models was only read: the labels by kind, the shared noise budget, the comparison and the choice of trainers. That found no leak. A comparison adds two losses per candidate to the validation's,
which the factor √n of their noise does not count. [A later check](group-schedules-check.md) restores clusters with groups.

# Why the fault schedules missed three broken promises

Release 0.2.0 passed several hundred schedules. Independent tests then showed that one old disk could roll the cluster back, that an erased
sensor kept its old profile, and that a revoked gateway's updates were published. More seeds would have found none of them: each needs a state
that the generator could not produce. All runs below are real processes on a shared 32-core machine, with the source of e5677ab.

## The causes

| fault | what the schedules did | why that could not find it |
| --- | --- | --- |
| rollback by an old disk | They kept one copy of each disk, and each restore took a new backup. | Two incarnations never had the same etcd cluster id. A copy from the start also has a lower Raft term than the live cluster, and no run was long enough for etcd's first snapshot. |
| outdated profile | `boot_count` only rose, and a profile was constant. | The checker relied on both: it ordered reports by their counters, exactly as the product did, and priced every job with the sensor's first profile. |
| revocation and quarantine | The revoked certificate replayed old requests, and the checker read its replies. | See the next section. |

The common cause is that the harness shared the product's assumptions. It varied the timing of faults widely, and the identity of disks and devices not at all.

## Three attempts at the stalled owner

| change | schedules that found the revocation | the quarantine |
| --- | --- | --- |
| Stall the owner, and keep the operator away from it. Its client stays with the replica that answered last, usually the owner, so a command had simply waited for a pause to end. | 0 of 2 | 0 of 2 |
| Send new work with the revoked certificate, and look for its effect. A replay changes nothing, and a second batch for the same sensors reveals the first one's receipt. Also silence the fleet in three stalls of four, since any other commit refreshes the owner's view. | 4 of 4 | 0 of 4 |
| Block the event loop inside a timer, not inside a signal handler. By our reading, the loop then reads its sockets before the overdue heartbeat refreshes the view. | not rerun | 1 of 2 |

The first guess, that overlap alone was missing, was wrong. In no run did the revoked certificate get a reply: `access.revoked_served` stayed silent
while its updates were published. The quarantine rule also excused a job in the answer to a sensor's first check-in of the open round.

## What the schedules cover now

| kind of gap | closed by | result on e5677ab |
| --- | --- | --- |
| disks of any incarnation | Every copy of a disk is kept, including `data-before-restore`. A restore takes any earlier backup. One kind restores a backup twice, with elections and an etcd snapshot every 50 entries. Another bootstraps or restores one replica by mistake. | seed 20009: `forward.stale_read` (version 1058 after 1117), `saved.lost_update` |
| devices that change | Half of all reboots bring a new profile. Two kinds erase a tenth of the sensors, with counters that soon pass the recorded ones, or never do. Sensors record the true order of their reports and their true profile, so the checker no longer infers either. | 4 of 4 schedules: `budget.outdated_profile`, `budget.low_estimate` |
| commands during a stall | Revocation, quarantine, release, pause, resume, settings, rollback and prune, while the owner has blocked event loops, paused workers or held metadata replies. | as above; the other commands kept their promises |

Repeat them with `--kinds`, as in `python benchmarks/fault_schedules.py --seeds 20022-20024 --kinds revoke_during_stall`.
The changing profiles also exposed a fourth fault in two unrelated schedules: a retry repeated a job at its old price after a reboot.

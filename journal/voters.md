# Changing the voters of a cluster with groups, and using the spares

## Problem

[Groups](groups.md) froze the voters. With six machines, five are voters, so `replica replace` could move a lost machine's partitions but almost never remove it: its successor needed its bundle and its address.
A cluster that had grown from three kept three voters, all beside each other, so two failures stopped 30 machines. A dead machine blocked `group add`. And the seventh machine of seven owned nothing.

## The design

Every command that changes the machines also stores `planned_voters`: five, spread so that no zone and no group has more than two, with as few changes as possible (`supervisor/members/voters.py`).
The voters then add or remove one at a time, by the [steps of any cluster](members.md). So an interrupted command needs no repetition, and a later command only replaces the plan.

| order | step | why there |
| --- | --- | --- |
| 1 | A failed voter that is to leave does so | It counts against every majority, and a move to the voters would wait for it. |
| 2 | The moves | A group's lost third copy is more urgent than the fifth voter. No move copies while a voter changes. |
| 3 | Additions, and then removals, between two rounds | The voters never pass through fewer than they end with. |

A replica of a group that gains or loses its vote keeps its name, its certificate and its blobs. Its supervisor exchanges its gate driver, which restarts its workers. So the rest of its group must be ready,
and the plan leaves a group with a failed replica alone. A replica reports whether it has etcd, so that one without is never stopped for it. To etcd, a second term as a voter is a rebuild.

At its first `group add`, a cluster of three makes its own machines a group, in the command's swap. No blob changes its list, so that needs no move, which would wait for a dead machine.
Otherwise the two new voters would store the first machines' whole share as well as their own.

| rejected | why |
| --- | --- |
| Only a new machine becomes a voter, and only one without a group ceases to be one | It needs no exchange of drivers. But a cluster grown from three would keep three voters in one group at any size, and a spare that replaces a voter would leave four. |
| The plan as a function of the stored list alone | The zones are not in it, and a plan that followed readiness would change during the restarts that it causes. |
| Keeping the workers through the exchange | Their stores treat their own member differently after a restore. The restart costs one replica of three for seconds. |

## Safety: voters that resume from snapshots

The etcd cluster id survives a change of voters. So machines that were once a majority can, after a snapshot of their memory is resumed, form a second etcd that passes every check of the id.
Two of three suffice, and two are a tolerated minority of the later five. A disk alone does not: it meets the start gate, and a removed voter that was only away has lost its majority under Raft's own rules.

**The rule: nobody believes an etcd whose member list is older than the newest one that they have stored.** A replica or a gateway is therefore safe while, of that list and of each later one,
fewer than half of the voters are resumed from snapshots. Removed machines count.

| party | how it refuses |
| --- | --- |
| a read through another machine's member | Its witnesses are half of the known list, never those of an older list in the response. So one of them is current. Before, a worker that started took the count from the response, believed two of three, and could then delete partitions by that list. |
| a swap through such a member | The same, unless it has succeeded in comparing `members`, as every commit with groups does. So commits still need one witness, and only the heartbeats of replicas without etcd need two. |
| a watch | It follows a read at the same member. |
| a gateway | It states its generation on each stream, and a worker with a lower one answers nothing. Its list has only its farm's replicas, but the cluster's generation. |
| a forwarding replica | It now states its generation too. Before, it could pass a current gateway's batch to a resumed owner, and return the receipt. |
| a deletion | It follows a hand-over to the list that it believes, so even a wrong list destroys no last copy. |

`replica add` without groups waits until every gateway has the new list. This does not. Of 75,000 gateways some are always offline, so the cluster would never get five voters,
and waiting protects nobody: a gateway that still has the list of three has exactly the tolerance that it had with three.

What remains is the limit that the fault model already had. A gateway with an older list can believe a resumed majority of that list, whose owners can also store blobs on current replicas.
It lasts until any current supervisor exchanges a status with the resumed ones, which stops them.

## A silent source

A move used to wait for every replica of its source, because a silent one may hold the only intact copy, and deleted it on its return. `group add --without` would have left that risk to the operator.
Instead a replica now **hands over** before it deletes: it lists the partition's new replicas, and writes each blob that lacks a majority there. One that was down starts a worker for that.
Meanwhile such a blob is exactly as unreadable as it was before the move. Only a source that is about to be removed must still answer, and must have finished its earlier hand-overs.

The hand-over also repairs the race for which a step compares the target's epoch. That planted bug now loses a blob only with the hand-over removed too. Both rules stay.

## A clean stop beside a lost peer

A restarted replica waited for its group's lost peer, even after a clean stop. The stop tokens of the voters do not help: they are issued only when etcd lacks a majority, so four of five voters had the same problem.
Tokens in the peers' memory would be unsafe here, because a worker accepts writes before it has reached a peer to void them.

But every worker raises its group's epoch before its first write. So the proof is that epoch's revision, written after the workers have exited, and it is void from the next start on. It needs no new key and no request.
It is used only if a peer is silent, because a catch-up also verifies files. A peer's restart voids it too, as it does a token.

## The models

`group_model.py` now also plans and changes voters, adds and removes spares, restarts a replica for its role, and hands over. `start_gate/voter_model.py` runs the Raft model on six machines that gain and lose their votes,
so that a damaged disk can be from an earlier term. 1,200 and 3,000 schedules lost no write, and all recovered. The first finds eleven planted bugs, and the second four.
Neither has snapshots of memory: that rule has only unit tests with fake etcd members.

One schedule of 140 first failed. A new voter lacked a blob whose one holder was silent while the other's file was corrupt. The steps of any cluster allow that, and repair copies it later, so the model now has that repair, and allows the gap only until all peers answer.
A spare that is silent during its removal still counts as a lost disk.

## Rounds during a change

`benchmarks/group_changes.py --lead 25`, real processes. Up to seven replicas and the generators shared three cores of a busy 32-core machine. Each replica first had 300 MB of log, and each change began 5 s after an opening,
so its copy overlapped the peak. One run of each size, with the longest wait of any request in parentheses:

| change | 40,000 sensors | took | 120,000 sensors, `--seed 2` | took |
| --- | --- | --- | --- | --- |
| none, five rounds between the others | 46.8 to 48.7 s (0.7 to 1.2) | | 47.5 to 49.3 s (1.2 to 7.5) | |
| add a group, and two voters | 47.8, 48.7 s (1.3) | 152 s | 48.2, 49.1 s (4.2) | 156 s |
| replace the running leader | 48.1, 48.7 s (0.9) | 156 s | 48.1, 48.9 s (2.5) | 164 s |
| replace a voter that is killed in the round | 48.2 s (3.8) | 69 s | 48.6, 49.7 s (5.8) | 155 s |
| drain a group | 49.4 s (1.8) | 58 s | **58.9**, 48.3 s (7.3) | 168 s |

Every round published exactly its acknowledged updates, and both audits were clean. Most of each duration is the wait for a gap. A replica's supervisor served again 1.2 s after it had learned of its vote.

The one late round ran on saturated cores: each replica's own test got 10 to 27% of a core, and one handed over its partition and etcd's leadership as slow. The copy's share of that was not isolated.
The throttle counts only the time of a read, so it protects a link, and not a processor that the round already fills. Separate machines were not measured.

A process used to copy its moving partitions one at a time, while the throttle divided its budget by all partitions of the source. Together, three partitions of 30 MB reached a majority in 6.7 to 7.0 s, against 9.8 to 12.2 s
(three runs each, alternately, on the same three cores). The guess was six times faster, which holds only where the link is the limit.

With rounds that followed each other within 10 s, each step waited for its fallback of a whole period, which was 15 minutes. After one whole gap has been too short, a step now takes the next one.

## Spares

With 7 or 8 machines, the voters get the spares' share of the partitions, and rank the spares first for them. A gateway's list names them in `preferred_names`; one of 0.4.0 follows the owner's notice instead.

| 7 machines, as a fraction of the fleet | 12 partitions, idle spare | 14 partitions |
| --- | --- | --- |
| owned by the busiest machine: its CPU, and the versions that it sends | 0.167 | 0.143 |
| batches received by the busiest machine during a round | 0.333 to 0.417 | 0.357 |
| stored by the fullest machine | 0.583 | 0.571 |

These are counted, not measured. The spare's two partitions send their first copies to different voters. It receives no copies, so its uploads are admitted at half of its link, like the others', and not at a third.
Giving the spare the first name, so that round-robin picks it, needed no new field. But zones decide which machine is left over, and a split breaks the pattern.

# Groups: each partition on three of many machines

## Problem

Every replica received and stored everything. On separate machines, each of seven replicas wrote the whole round: 1.3 GB at 10 million sensors, and 6.2 GB in a dense round of a million.
A machine added CPU, but no disk and no incoming bandwidth, and seven was the limit. One list named the etcd members, the owners and the copies of a blob.

## The design

The list keeps its meaning for a few machines, the *voters*, and gains *groups*. `Membership.select_partition` turns it into a list of one partition's replicas, of the same type.
Majorities, repair, takeovers and routing already took such a list, so their rules did not change. Nor did the start gate or the changes of members, which see only the voters.

| | voters | a group |
| --- | --- | --- |
| machines | five in a new cluster with groups; all machines of any other | three, in three zones. Groups are disjoint, except while one replaces another |
| run | etcd, the start gate, and workers | workers |
| store and own | partition 0, and any partition that no group lists | their partitions |
| compared by a commit | `epoch` | `epoch/<group>` and `members` |

A cluster without groups is the case in which the voters have every partition. It stores, compares and sends what it did before, so an upgrade changes nothing.

### Partition 0 lives on the voters

Models, round records and renewals were already blobs of partition 0, and its owner was the leader. Putting that partition on the voters therefore answers four questions with no new mechanism:
these blobs are on a majority of the etcd machines; the leader's role needs no group; an operator's client needs only the voters; and a backup is restored on the voters alone.
The voters are spread over the groups and the zones, so partition 0 is available exactly when etcd is, and adds no way to fail.

Its price is that a voter also stores partition 0's farms. With two partitions per machine, that is 7 partitions instead of 6, or 17% more. So `cluster init` gives each machine at least two.
A voter runs partition 0 in a process of its own: a process serves only once all of its partitions have caught up, and a lost group must not hold up the leader.

Any other worker reads a model from the voters, by the partition in the blob's reference, verifies its digest, and caches it in memory as before. The same rule lets a split partition read its parent's log in another group.

### Metadata

| key | change |
| --- | --- |
| `members` | Gains `groups` (name, three addresses, partitions) and `moves`. With groups, generation 0 is stored too, and a worker whose file differs exits: nothing else would notice two files with different groups. About 3 kB at 30 machines. |
| `epoch` | Unchanged, and now the epoch of the voters' partitions. |
| `epoch/<group>` | New. A worker process increments it for each group of its machine, then reads the list, and only then lists its peers' blobs. |
| `round`, `control`, `partition/<p>`, `liveness/…` | Unchanged. Nothing grows with the number of farms. |

With one epoch, a crash loop of any of 30 machines would repeat every commit in flight, and put every staged batch into its payload again.

### The start of a machine without etcd

It never votes, so it needs no permission (`supervisor/start_gate/storage_driver.py`). Its disk may be old or empty all the same, and the rule for blobs covers that:
raise the epoch, so that no commit can still count a copy on the earlier disk; then fetch what lacks a majority without this machine; then serve. Writes that it accepts meanwhile are real copies, and count.
The catch-up needs both peers' listings, unless those that answer have caught up themselves and meet every majority. So a restart beside a lost peer waits, as in a cluster of three, and `cluster vouch` overrides that.
A clean stop [leaves a proof](voters.md#a-clean-stop-beside-a-lost-peer) instead. If a whole group loses its disks, the heads in etcd still name the lost segments: the partitions never start, and give no wrong answer.

**A restore while it runs.** A voter's workers stop with its etcd member. These would keep running, and ask the new etcd cluster for the keys after their last revision. It has none, so they would
serve the old version for ever. Their stores therefore stay with the etcd cluster id of their first confirmed response. The supervisor finds the new cluster, sets aside the old blobs, and starts them again.
Until then the old workers refuse the new ones, and the reverse, by that id in a header. Otherwise a commit could count a copy that is about to be set aside.

### Routing

A gateway never learns of groups. Its bundle, and each list that a worker sends it, has its farm's three replicas as the members, and up to three voters as `registered`. That is a valid list for release 0.4.0,
which refuses more than seven members. It connects only to the three, and ranks them with the same function as the workers. If none answers for 20 s, it already asks every listed machine's port of partition 0 for a newer list.
So a gateway that was offline while its group was drained finds the new one through the voters. Every machine listens on that port, because gateways also check their clocks there.

### Zones and spares

`cluster init` forms groups from six machines on. Each takes one machine from each of the three zones that have the most left; if that is impossible, it refuses. Consecutive partitions go to one group, so that
the owners' round-robin stays even. Five voters are then spread so that no zone has more than two, and no group either, except with exactly six machines.
With three voters, 3 of the 66 pairs of 12 machines would stop everything. With five, no pair stops more than one group.
The one or two machines beyond a multiple of three become voters. [A later entry](voters.md) gives them a share of the partitions, and lets the voters change.

A triple tolerates one lost disk. Seven replicas used to tolerate three, and five still tolerate two.

### Add, drain, replace: one mechanism

A group's machines never change. Replacing `c` in `{a, b, c}` creates `{a, b, d}` and moves every partition there. A draining group's partitions go to the least loaded others, and a new group takes from the most loaded,
where the load is the number of sensors. A split leaves each child in its parent's group. The command only writes a queue of moves to `members`, and any voter takes the next step (`supervisor/members/moves.py`):

| step | lists that a new blob needs | owner | the step ends when |
| --- | --- | --- | --- |
| preparing | source | source | all of the target's replicas run workers that have caught up |
| copying | source and target | source | all of them have copied what lacks a majority of the target, and no round is open |
| finished | target | target | the source deletes its copies; a group without partitions is deleted, and its machines are removed |

Without the first step, commits would wait for the target's processes to start. If the target loses its majority while copying, the move returns to the first step. The source is complete until the last,
so a later command may drop the queue. A machine copies for at most 30% of the time, like repair. A worker whose partition has left forwards to the new owner, and sends gateways the new list, until its process next restarts.

The source deletes, which no change of members did. That makes two races, and one rule closes both: **a step waits for all replicas of the target, and its swap compares the target's epoch from before their reports.**

- A slow machine learns only now that the partition left it, while a later move is bringing it back. It would delete copies that were just counted. But it reports a generation only after the deletions of all earlier ones.
- A target machine has lost its disk, and is catching up from the source when the source deletes. It would take the empty listings for complete ones. But it has raised the epoch, so the step fails.

The source must be read in full, too. **The copy asks every replica of the source, and the last step compares the source's epoch.** If that has changed since the copy began, a new generation repeats it.
A source that stays in the cluster now [hands over](voters.md#a-silent-source) instead of being awaited.
The exception is a replica that the operator replaces, or names as lost. While it is silent it counts as its group's damaged disk, so a corrupt file on a second one can lose a blob.

### A group without its majority

Its owners cannot commit, so its farms get no job and no receipt. Its heads stay in an earlier round, and count for nothing in later ones. The other owners already plan around a stalled peer.

If it has updates in the open round, the leader needs their sums. One surviving machine usually has the log. If none does, the leader retries until the round's deadline, and for at least a minute, and then abandons
the round as `updates_unavailable`. It never publishes without an acknowledged update. This is the one case in which a round with a quorum is abandoned.

### Repair and retention

Repair lists only the group's two peers, so it no longer grows with the cluster. `segment_quota_bytes` is shared by the partitions of one group, so the log lasts as many times longer as there are groups.
Each partition of the voters gets the share of one in a group. Floors are per partition, and committed before any deletion, as before.

### Revocations and paging

Both concern the number of gateways, not of machines, and [have their own entry](large-fleet-commands.md). A page of the fleet is a partition, so revoking a gateway needs only its own group.
If the supervisors show a group without a majority, the client asks for a partial result, which names the missing partitions. The server does not decide that by itself: a takeover of two seconds would then drop farms from a backup.
A backup keeps the missing farms' entries from its previous manifest. An audit checks the other logs, and the rounds without the lost group's updates, and exits 1.

## Why the promises hold

All rest on one invariant: **every committed, unexpired blob is on a majority of its partition's replicas, counting a damaged disk as if it had it, while each group and the voters have fewer than half damaged.**

- A commit establishes it. It counted a majority of each list in its view, and its swap shows that the lists have not changed, and that no machine of them has begun a catch-up since.
- A catch-up keeps it. A commit that counted the earlier disk either precedes the new epoch, and then another holder lists its blob, or fails.
- A move keeps it. While copying, each new blob reaches a majority of the target. The earlier ones were committed before that step's swap, so the listings after it have them, and each replica of the target copies those that lack a majority there.
- A deletion keeps it, because a machine deletes only partitions of which it is no replica in a committed list, and rejoins only by reporting a later one.

1. **Budget.** A farm has one partition, and that has one head in one etcd. A move changes who may take the head, not the swap by which they do. A new owner reads the log from any majority of the present list, by the invariant. A sensor's charges never span partitions.
2. **Saved.** The receipt follows the write to a majority of the partition's group, and the swap. The leader adds each partition's sums up to the segment in its head, or publishes nothing.
3. **Forward.** One swap of `round` publishes, after the blob is on a majority of the voters. A machine without etcd confirms the version by the same read of three of the five voters, and only in the etcd cluster in which it started.
4. **Whole.** Every commit of every group compares `round`, so one swap still closes the round everywhere. Two leaders may now disagree on whether the updates can be read, but only one swap ends the round.
5. **On the farm.** It does not depend on the replicas.

## The model

`tests/supervisor/group_model.py` runs the product's lists, fences and steps through additions, drains, replacements, dropped queues, restarts, and disks from earlier moments. It treats the metadata as linearizable,
which the models of the voters show. A commit, a catch-up, a deletion and a step each take several turns, and every process acts on an outdated list. It checks the invariant above, and that every move ends.

Ten planted bugs lose a blob in it: a start that raises no group epoch; a commit that compares only the voters' epoch, omits `members`, omits the target's epoch, or stores only on the source; a copy that omits a silent source;
and a step that omits the target's epoch, ignores a restart of the source, waits only for a majority, or accepts outdated reports. The first version found two of them. Its commits wrote all copies at one instant, so a catch-up always saw one.
Uniform delays then found six. The others need one slow activity among fast ones, which the schedules now have as profiles.

## What a second reader found

The argument and the model passed, and a reader who had written neither then lost acknowledged data in three ways, with real stores or processes. Each has its rule above, and a test.

| counterexample | why the argument missed it |
| --- | --- |
| A move ended while one source was stopped and another's file was corrupt. The first then deleted the last copy. | The copy used the catch-up's rule, which trusts a replica that has caught up. That was enough while nothing deleted. |
| A source lost its disk between the listing and the throttled copy. | The model listed and copied at one instant. |
| After a restore, old workers stored new blobs, which their supervisors then set aside. | It considered what such a worker serves, not what it accepts. |
| A split during a replacement left the new partitions on the replaced machine. No data was lost. | A split now waits for the moves. |
| After a split beside a lost group, no partition expired its log. | Each waited for all splits, and now only for its descendants'. |

## Fault schedules

`fault_schedules.py --replicas 6` on two cores, where one schedule takes 2 to 7 minutes. This is a first sample, and each seed ran once on the code of its hour.

| run | result |
| --- | --- |
| seeds 0, 1, 2, 4 and 5: a lost zone, a lost group, an old disk, a drain and a replacement, each before three other faults | passed |
| seed 3, `--kinds add_group` | passed. Before repair stopped counting a small blob's latency as link time, the copy timed out |
| seed 11, `--kinds lose_group`, which loses all three | passed, with one round abandoned as `updates_unavailable` |
| the same with `publish_without_lost_group` | `saved.wrong_version`. Seeds 1 and 7 miss it; seed 7 leaves a survivor that has the log |
| seed 4, `--kinds drain_group`, with `skip_copying_for_new_members` | `saved.no_majority_after_change` |

## The upgrade

Three replicas of 0.4.0 were upgraded and gained a group, with 0.4.0's own client as the gateway. It followed its partition to the new machines while connected.
It was then stopped, the group was drained and switched off, and it found the voters 24 s after its start.

## etcd

`benchmarks/group_metadata.py` runs real etcd 3.4 members and the views of all worker processes, through a round in which every partition commits as often as it may. The 30-machine rows ran at a quarter of the rate on two cores,
and are multiplied by four, so they are upper bounds. Ranges are of three runs:

| machines, partitions | worker processes | swaps/s | etcd, cores | its busiest member | each worker process |
| --- | --- | --- | --- | --- | --- |
| 3, 6 | 6 | 12 | 0.13 | 0.06 | 0.010 |
| 12, 24 | 29 | 40 | 0.72–0.78 | 0.19–0.20 | 0.012–0.014 |
| 30, 64 | 65 | 113–117 | 2.9–3.0 | 0.69–0.72 | 0.025–0.028 |
| the same, with three voters | | | 2.6–2.7 | 0.90–0.96 | |
| the same, with no watch at all | 65 | 113 | 1.7 | 0.68 | 0.010 |
| the same, if no process reads or watches a liveness key | 65 | | 1.7–2.0 | 0.42–0.50 | |

The guess was that the watches would dominate. The swaps do: each returns every key that has changed since that process's last one, twice because of the witness, and that is about 90 keys at 30 machines.
So the cost is quadratic, and a summary by the leader would not remove it. The cap of 40 commits a second stays cluster-wide for the same reason.
The last row bounds what reading only one's own group's liveness keys would save. That is not built, because no member is near a full core.

## Rejected

| option | why not |
| --- | --- |
| A random triple for each partition | With 64 partitions on 30 machines, two failures take some partition's majority in about a third of the cases. With disjoint groups it is 7%. |
| Independent cells, each with its own etcd, under a root | Closing a round becomes a two-phase commit, and a cell's read no longer proves the newest version. |
| etcd on every machine | Each commit would be written 30 times, and the gate's comparison would need all 30. |
| Partition 0 in a group, with a separate store for models and a key for the leader | A second kind of blob store, repair and election, to save the voters a sixth of their writes. |
| A partition 0 without farms | Gateways of 0.4.0 hash farms over all partitions. |
| Sending gateways the whole list | 0.4.0 refuses it, and it is 3 kB for each of 75,000 gateways. |
| Changing a group's machines with the steps of the voters | A second protocol beside moves, which a drain needs anyway. |
| Moving the log by a checkpoint, without its history | Receipts and the audit would depend on the source until they expire, so it could not be switched off for a week. |
| Deleting the source's copy after a linearizable read | The read can be outdated by the time of the deletion, so the store would also have to hide from its peers meanwhile. |

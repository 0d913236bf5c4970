# Changing the members

## Problem

A cluster was fixed at its creation. Moving one dead machine to a new address needed a restore and a new enrollment of every gateway, and with one
machine gone, a crash of a second needed an operator. Three things depended on the fixed list: etcd's voters, the majority that stores a blob, and the start gate.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Where is the first list? | Written at the first start: a migration, and a race between replicas. | Generation 0 is the TOML files' list. The key `members` exists only after a change. |
| How do commits compare the generation? | One more compared key in every commit, in publishing and in staging. | A swap of `members` also increments `epoch`, which all three compare already. |
| Which comes first, etcd or the blobs? | The blobs: from one to two replicas, or with one of three dead, every commit would wait for the new replica's start. | etcd. The two lists for blobs begin when its workers are ready. A removal is the reverse. |
| Who takes the steps? | The command: an interrupted one would leave two lists for ever. | Every serving supervisor, with a swap. |
| How are the blobs copied? | A transfer of everything before the change ends. | The catch-up of a restart: fetch what lacks a majority without this replica. Repair brings the rest later. |
| How does a restarted replica learn the list? | From etcd only: after a power cut nobody can read it. | From `members.json` and its peers. A step waits until a majority has stored the previous one. |
| An old disk with an old list of voters | Start it after rule 1, as before. A pilot's disk then elects itself. | It is rebuilt. The etcd data is a few kilobytes. |
| Which gateways would be stranded? | Each worker remembers what it has sent: lost at a restart. | The gateway declares the names in its file, so the log has them. |
| Rule 2 for five | `--force-new-cluster` on the newest log: etcd discards the entries beyond its stored commit index, which may be acknowledged. | A bare majority that can only elect a newest log. |

A restarted replica used to wait for the blob listings of all peers. With five, it needs all of them, or enough *caught-up* peers to meet every majority. That is what lets
an old disk return while another machine is gone.

## The model

`tests/supervisor/start_gate/cluster_model.py` came before the steps' I/O. It runs the product's rules on a Raft with real logs and learners, through additions, removals,
restores, partitions, power cuts and disks from any earlier moment. Exhaustive search is out of reach here: three fixed replicas already have over 200,000 states. So it runs seeded
schedules of 600 actions, and six planted bugs show that it can find a loss.

What it found in our design:

| finding | change |
| --- | --- |
| 14 of the first 150 schedules never recovered. Two interrupted rebuilds leave three etcd voters of five replicas; rule 2 starts two, and rule 1 waited for three running peers. | Rule 1 needs a majority that is reachable, and a commit. |
| From two members to one: the leaving member learns that its removal committed, the other does not, and can never be elected. | A removal must leave two. |
| An unstarted disk and a started one from an earlier restore kept the restored majority from forming. | A formation counts only if a majority has its cluster id. |
| The first test for a safe starting group was too strict, and left five replicas down. | A candidate's log is at least as new as its voters', so fewer lists must be considered. |
| 4 of 5,000: a rebuild erased its data before its member was removed, and a power cut left too few usable disks. | The data is erased afterwards. |
| 3 of 5,000: the current cluster id was on a majority only if the joining replica counted. | It counts. |

Our wrong guess: the first schedules found none of the four planted bugs in the gate, in 100 seeds each. Disks were copied at random moments, and a
healthy leader always reached a stale member before it campaigned. Now disks are copied whenever the voters change, several return to one moment together, and the oldest
log campaigns first. Each bug then appeared within 50 seeds.

One hazard came from reading: a sole voter elects itself whenever it is inspected, so an old copy of a converted pilot's disk gains a term at every look. Rule 2 ignores such a disk once the cluster has grown.

## Under load

`benchmarks/member_changes.py --lead 6`: real replicas and commands, and generated gateways for 40,000 sensors on 300 farms, on 8 cores of a 32-core machine with the data in memory.
Each step began 25 s after an opening. Other work oversubscribed those cores for most of the run, so the times are upper bounds: one etcd swap took 2.8 s.

| step | took | round delays |
| --- | --- | --- |
| none | | 49.8, 54.5 s |
| the pilot gets a second replica | 111 s | 53.6, 62.7 s |
| the third, fourth and fifth | 5 to 7 s each | 52.4, 48.3, 48.3 s |
| two of five lost with their disks, the owner among them | | 47.8 s |
| one returns empty, then with the pilot's disk, while the other stays gone | 5 s each | 48.5, 47.4 s |
| each of the five replaced at a new address | 28 to 67 s each | 51.6 to 87.7 s |
| one partition becomes two | 25 s | 52.9 s |
| back to four, and to three | 1 s each | 48.9, 62.8 s |

All 20 rounds published exactly their acknowledged updates, the audit was clean, and all 300 retried batches of the pilot got the same receipts as before the changes. In the last
round no request waited more than 0.7 s; we did not isolate why it was slower.

The first run never converted the pilot. It waited 15 s after a round for the fetches, and the next round was always announced sooner. It now takes the next gap, however short.

## Five replicas against three

`benchmarks/wake_storm.py --replicas R --cores 1 --sensors N --rounds 3 --lead 22 --settle 5 --idle 0 --skip-audit --kill-after 15`, real processes on a 32-core machine:

| replicas | sensors | partitions | delay with the leader killed | healthy round before it |
| --- | --- | --- | --- | --- |
| 3 | 680,000 | 4 | 53.0 s | 53.8 s |
| 3 | 850,000 | 6 (`--partitions`) | 57.1 s | 54.4 s |
| 5 | 1,360,000 | 8 | 53.6 s | 57.3 s |
| 3, with `--seed 2` | 850,000 | 6 | 54.9 s | 54.6 s |
| 5, with `--seed 2` | 1,360,000 | 8 | 57.6 s | 56.8 s |

The goal was 1.6 times the sensors within 55 s. The first pair meets it, and the second does not (both on commit b672e83). In the second, the generator of five replicas lagged
by 5.2 s instead of 0.8 s, and the survivors used only 43% of their cores, so we suspect other work on the generator's cores. On the final code, with seeds 3 to 5 and both sizes side by side on an otherwise idle machine, three replicas took 56.6, 56.5 and 54.4 s. Five took 53.5 and 52.9 s, and their third run was stopped before its last round ended.
So 850,000 sensors are the limit of three, and five serve 1.6 times as many.

Four survivors do not serve twice what two do, because every replica stores everything: per CPU-second of a survivor, five served, with seed 1, 41,000 sensors, and three 24,000 to 26,000.
The busiest survivor sets the limit, so with over three replicas `cluster init` rounds the partition count up to a multiple of the survivors. We did not measure that rule by itself.

## What we assume of etcd

| assumption | 3.4.23, 3.5.16, 3.5.30 | 3.6.18, 3.7.5 |
| --- | --- | --- |
| With `--strict-reconfig-check=false`, a learner is added and promoted while a voter is down | run | source |
| A promotion is refused until the learner has caught up | source of 3.4.23 | source |
| One learner at a time, by default | not tested | source |
| A joining member is matched to the list by peer URL, not by name | run | source |
| The revocation list is read at each handshake, as DER, and its signature is not checked | run | source |
| The log lines with the position, the voters and the cluster id | run | source |

We had no binary of 3.6 or 3.7: Debian's newest is 3.5.30, and conda-forge's 3.4.16.

## What a growth waits for

A snapshot of a pilot knows of no peer, so only a client with the newer list refuses it. Each rule closes one way for a gateway to lack that list:

- The second replica's bundle is written only once every gateway that has ever connected has stored the list. A fifth or seventh replica, and a removal, wait for the gateways that know fewer than half of the members, even uninstalled ones.
- The cluster may have forgotten a gateway that was enrolled before the last restore, or one of a farm that has 16. The growth waits for those too.
- A removed replica can still join a snapshot. So after any removal, a pilot's growth also waits for uninstalled gateways. So does the removal of a `registered` replica that has a bundle, unless only the pilot stays; it also waits for gateways that have been silent for 12 hours.
- After a restart of all its replicas, a first start over 10 s after the bootstrap, or a pilot's pause or clock step of over 10 s, a cluster of one or two admits a new gateway only after an operator's request (`new_gateway_waits`).
  A new gateway whose clock is that far ahead of the pilot's connects, but trains only after such a request. While a replica is registered, known gateways then wait too (`gateways_wait_for_growth`).
- A restarted cluster of which fewer than half are `active` waits until every registered replica runs, or until the operator vouches.

## Limits

- After a power cut during a change or a rebuild, with a damaged disk too, the logs' lists of voters can differ too much for any safe group. An operator must then vouch: 13 of 5,000 schedules. None lost a write.
- Two replicas tolerate no failure, and a pilot passes through two.

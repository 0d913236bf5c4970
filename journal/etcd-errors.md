# Which etcd failures mean bad data

## Problem

Every exit of etcd counted as a lost disk unless its log had one of 13 texts. With 3.4.23 started in a 3.5 cluster, a
replica erased its intact data and rejoined 55 times in 4 minutes, while `doctor` passed. A missing certificate did the same.

## Options

| option | result |
| --- | --- |
| A longer list of harmless errors | Rejected: the next unknown error erases data again. |
| Never erase without an operator | Rejected: a corrupt disk must heal by itself. |
| A list of the errors that mean bad data | Chosen. An unknown error costs time, and `status` shows it. |

The list in `supervisor/etcd/exits.py` comes from the fatal and panic messages in the source of etcd 3.4.23 and 3.7.5 and of
raft 3.7.0, and from booting 3.4.23 and 3.5.16 on 13 damaged directories. Only the first fatal line is matched.

Then each of two versions booted on 150 copies of a new member's log or database, truncated or with 1 to 8 flipped bits:

| etcd | no failure | failure recognized | failure not recognized |
| --- | --- | --- | --- |
| 3.4.23 | 73 | 77 | 0 |
| 3.5.30 | 69 | 78 | 3 |

Two of the three were `failed to parse member id`, which is now listed. The third, `found pointer to free object`, comes from
Go's garbage collector and names no cause, so that replica waits for an operator (see below).

## What the list alone missed

- A damaged database page often gives no message, only a fault inside bbolt. The first stack trace decides those.
- A member that did not catch up in 20 polls also counted as lost, although a blocked port looks the same. That verdict, and
  rule 1 before a rebuild, now need both peers to answer `/version` on their peer port with a compatible cluster version.
- Exit code 0 stood for a removed member. etcd logs the removal as a warning, so it now runs at that level.

## Versions

3.6 and 3.7 were not run, for lack of a binary: the newest that we could install were Debian unstable's 3.5.30 and conda-forge's 3.4.16. In 3.7.5's source we checked the tuning and TLS flags that could have been removed,
the Unix socket URLs, and the three log lines that the gate parses. `--max-snapshots` is announced for removal in 3.8.

## A miss of the list

Fault schedule 2018 flipped one bit of a revision in the database file. etcd then panicked in its key index at every start, the message was not
listed, and the replica never rebuilt; both peers had restarted too and waited for it. Every panic of the index code now counts as bad data.
Counting any panic would also erase on a denied permission, which etcd reports that way.

## An unlisted panic must not stop the peers

A replica whose etcd panicked for an unlisted reason never reported a position. If its peers restarted too, no rule of the start gate held.

| option | result |
| --- | --- |
| Erase after several unknown panics | Rejected: an unknown error never erases. |
| Report "no data" under rule 2 | Not built. The two etcd members would start, but their workers would wait for the third replica's blobs, and rule 1 would then erase. |
| Rule 5: the replica reports `unreadable`, and each peer starts as if vouched for | Chosen. Only one disk may be damaged, so the other two are intact. |

The model checked three forms of rule 5:

| form | result |
| --- | --- |
| Any replica may become unreadable, also with intact data | Loses a write: that replica has it, a second returns with an old disk, and the third lags. So a panic that names a failed system call, memory or a version does not count, nor one that a second boot does not repeat. |
| A peer starts without taking its stop token | Loses a write; this was our first version. The token stays valid, and later proves an old copy of the disk (our reading of the final state). Rule 5 therefore needs an answer from both peers. |
| Only the damaged disk becomes unreadable, and tokens are taken first | None of 141,705 states loses a write, and all can recover. |

A repeatable panic on intact data thus counts as the one damaged disk. The operator's remedy, moving the data away, has the same effect.

## The list is gone: an experiment decides

The list failed a third time. On etcd 3.7, one flipped bit in a write-ahead log gives `cannot parse invalid wire-format data`, which is
neither listed nor a panic. That replica never reported a position, so after a power cut all three stayed down. Our wrong guess was that the
list would converge. Each series has new messages, and we cannot run every series.

| option | result |
| --- | --- |
| Add the new messages | Rejected: the same failure with the next series. |
| Count every failure as bad data | Rejected before: it erased intact data 55 times in 4 minutes. |
| A control experiment: check the certificate and the ports, and boot the same etcd on new data in the same directory | Chosen. If that works, and the member's data fails twice, the data is at fault. Otherwise the machine is, and the data stays. |

3.4.23 and 3.5.30 each booted on 60 truncated or bit-flipped copies of a new member's files. For each, 27 counted as lost, and the other 33 gave a
position: the true one, or in 6 and 7 cases an earlier one, which is an old disk. None was left undecided.

This deleted `exits.py` and rule 5. A replica whose etcd cannot run answers rule 2 with "no position". That uses up a tolerated
fault although its disk may be intact, and the model shows the lost write if a second of three disks is old at the same time. So it answers
only after 10 s of failures, which a briefly full disk does not reach.

Rule 5 had also told the other replicas' workers not to wait for the unreadable one's blobs. Now its supervisor lists and serves them, so
the blobs no longer depend on etcd at all.

## 3.6 after an early 3.5

3.6 reads its members from the database file, where releases of 3.5 before 3.5.26 can leave a promoted learner as a learner. The
guide named that step, but nothing checked it. The gate and `doctor` now refuse 3.6 while a peer runs less than 3.5.26. If only the upgraded
replica's own file is outdated, the experiment above rebuilds it.

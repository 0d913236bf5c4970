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
Go's garbage collector and names no cause, so that replica waits for an operator.

## What the list alone missed

- A damaged database page often gives no message, only a fault inside bbolt. The first stack trace decides those.
- A member that did not catch up in 20 polls also counted as lost, although a blocked port looks the same. That verdict, and
  rule 1 before a rebuild, now need both peers to answer `/version` on their peer port with a compatible cluster version.
- Exit code 0 stood for a removed member. etcd logs the removal as a warning, so it now runs at that level.

## Versions

3.6 and 3.7 were not run, for lack of a binary. In 3.7.5's source we checked the tuning and TLS flags that could have been removed,
the Unix socket URLs, and the three log lines that the gate parses. `--max-snapshots` is announced for removal in 3.8.

## A miss of the list

Fault schedule 2018 flipped one bit of a revision in the database file. etcd then panicked in its key index at every start, the message was not
listed, and the replica never rebuilt; both peers had restarted too and waited for it. Every panic of the index code now counts as bad data.
Counting any panic would also erase on a denied permission, which etcd reports that way.

# The start gate

## Problem

etcd trusts its disk. In an [early trial](research.md#storage-and-transport), a member that restarted from an old copy formed a majority with a
lagging member, and an acknowledged write was lost. Two rules make it safe to start a member: its peers
commit a write without it, or all three compare their stopped logs. This entry records how they became a protocol.

## Decisions

| question | rejected | chosen |
| --- | --- | --- |
| Who compares the logs? | Any waiting replica. Answering voids earlier permissions, so two collectors can void each other forever (found on paper). | The replica with the lowest name. Rule 2 needs all three anyway. |
| How does a permission expire? | A timeout: a paused process outlives it. | A generation number, random at start, that every transition increments. One activity runs per generation, and is cancelled with it. |
| When does the last running member stop? | When asked for its position: a late request would stop a healthy member. | When two consecutive polls show both peers reachable and not voting. With a peer unreachable it keeps running, since it could not start again. |
| How is a cluster created? | A marker that makes the first start pass `--initial-cluster-state=new`: a copy of the marker creates a second cluster. | `cluster bootstrap` boots etcd in isolation until it has logged the three membership entries. The result is an ordinary disk at (term 1, index 3), and the first start is rule 2. So every test and demo exercises the rarest path. |
| How is the position read? | A parser of etcd's WAL, which would be home-made. A throwaway authority, as first planned. | Boot with no certificate and only Unix sockets, and read the `newRaft` log line. Booting three members at once this way takes 0.3 s, so every start does it. |
| How does an interrupted join resume? | A record of its steps. | It restarts with a new member id. A file `voter` is written only after the promotion, and data without it counts as absent. |
| Does a dead worker stop etcd? | Yes, as first planned: with one replica gone, a worker's crash would stop the cluster until an operator vouches. | No. The member never stopped, so only the epoch is incremented. |
| Who may vouch? | An operator's certificate: without a quorum, the revocation list cannot be read. | The replica's own certificate, on its machine. |
| Who compacts? | The supervisor. | etcd's periodic compaction, every 10 s. The supervisor only defragments; in the test, a 51 MB file had 41 kB in use by then. |

The election timeout is 700 ms, with 50 ms heartbeats. With etcd's default of 1,000 ms, an election can take the
workers' whole 2 s failover timeout. We did not measure other values.

Two checks were added to the rules:

- etcd checksums its log, but not the values in its database. Before a member serves, its keys must equal a peer's
  at the same revision. A test changes one byte of the revocation list on disk: the member is rejected twice, and
  serves again, rebuilt, 3.7 s after its first inspection.
- A position includes the etcd cluster id, which a restore changes. Otherwise a disk from before the restore would
  have the newest log.

## Exploration

`tests/supervisor/start_gate/gate_model.py` runs the product's transition function for three replicas around an abstract Raft,
with crashes, delayed and lost messages, learners, and one old or empty disk at a time. It has 62,049 states. None
loses a committed entry, and from each, fault-free steps can make all three replicas serve. It catches seven planted
bugs: no gate; an answer that voids nothing; an answer while etcd runs; three members starting; a fixed pair; a
pair without the newest log; and a last voter that keeps running (a deadlock).

It does not model terms, double votes, blobs, or the I/O in `etcd_driver.py`. Real-process tests cover those.

## What failed

- The first model also tracked each replica's rejection count, and did not finish in 280 s. A rejection acts like a
  crash with unusable data, so it moved to a unit test, and the run took 5.5 s.
- The model then showed 756 stuck states. It lacked the product's timeouts in `starting` and `joining`, which are
  therefore necessary, not a precaution.
- The isolated member left its socket files in the data directory, and the next boot could not bind them.
- **Wrong guess: "the newest two" is enough.** On a 32-core machine, an outgoing connection took one member's port.
  The gate chose that member forever, and the cluster never started. Any pair that includes a newest log is safe,
  so the collector now cycles through those. (That machine's ephemeral ports start at 16384, not 32768, so local
  clusters now read the range.)
- After that change the model reported a lost write. The trace showed a fault in the model: its log levels are
  relative to the last commit, and a commit lowered a stopped replica's log but not the position that it had read
  earlier. The old tie-break had hidden this. The correction was checked independently, and we added the
  planted bug that imitates it.

## Limits

- If the only newest log is on a member that cannot start (a full disk, a port in use), the cluster waits.
- The keys are compared only at start. A value that is corrupted while etcd runs is not detected.

Later decisions: [which errors erase data](etcd-errors.md), and [a clean restart with one replica gone](clean-restart.md).

## A disk from an earlier restore

The etcd cluster id came from the backup's digest. After two restores of one backup, a disk from the first had the same cluster id and member id as
its successor, and a higher term. Rule 1 let it start, it became the leader, and the version fell from 1071 to 1022. The model missed this
because it ordered all logs on one scale: an old disk was always a prefix of the current log.

| option | result |
| --- | --- |
| The operator passes a new token to each `cluster restore` | Rejected: a manual step, and a repeated token brings the fault back. |
| The time of the restore in the token | Rejected: each replica is restored at another time. |
| A random number per disk, and the token is their digest | Rejected on paper: a disk that missed the formation can match two clusters. |
| Bootstrap and restore write only an origin. The collector of rule 2 draws the token | Chosen. It is repeated until all disks of that origin have the same log, and only then does one start. |

A member with another cluster id is now rebuilt at once, and its blobs are set aside, because repair would spread them. Reading this code showed a
second fault of the kind: a replica that had not been restored could win the race to create the first round, from its own older backup or from
none. A replica that joined never creates it now.

`cluster_model.py` has real logs, and its damaged disks are copies from any earlier moment. With the old token it finds the lost write.

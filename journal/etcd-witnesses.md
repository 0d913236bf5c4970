# No single etcd member is believed

## Problem

Raft makes the logs equal, but nothing checks the databases that result. On real processes, one member's word served an old version after a flipped revision, and after a restore.
A flipped value spread by snapshot and by `members.json`.

## Options

| option | result |
| --- | --- |
| Each replica stores the highest version that it has seen | Rejected: the diverged replica never sees the newer version, and a peer's mark arrives late. It covers no budget and no receipt. |
| Only a periodic comparison, ours or etcd's | Rejected: wrong answers go out until the next one. |
| Verify a stopped member's keys before it votes | Not built. It needs a parser of etcd's file, or a second boot on a copy with `--force-new-cluster`. |
| A checksum in each value | Chosen. It decides between two members, and exposes a copy. It cannot cover the revision, which etcd assigns. |
| A second member confirms each read and swap | Chosen. It also covers a stale read, and a member of another cluster. |

## Design

- **Witness.** After a swap, another member must have the same entries at that revision, and the same cluster id. After a read, its newest entries count. The next witness is asked after 0.1 s, or later if etcd is slow (`bug-slow-etcd-gets-each-request-once-per-member.md`).
  Watch events are not confirmed, which would cost a request per event and process. A worker process ends if a later read contradicts one.
- **Comparison.** Every 2 s, a supervisor checks its member's checksums and compares its keys with one peer's, in turn ([less often between rounds](idle-cpu.md)). If one differs, it writes `barrier/<name>` and reads each member right after that write.
  A member is rebuilt if it fails a checksum, lacks a write of the other, or is outnumbered.
- **No copy of an unverified database.** Rule 2 prefers a group in which no member needs a snapshot, and takes another only if none exists. Rule 1 admits a member only if the running ones have equal values.

Two members that differ only in a revision are both kept, and the third is admitted to decide. We first meant to break that tie by name. On paper, both intact members then yield to the corrupt one in turn.

## Cost

Each read and swap costs a second request, to a peer, and a third if another swap falls in between.
If every disk is slow, those requests wait for fsyncs too, and [rounds take longer than in release 0.3.0](slow-disks.md).

With two members running, of which one is corrupt, nothing is served until a third returns. If each of the two lacks a write of the other, the third is not admitted, and an operator must vouch for it.

# Storage: a small consensus store beside a content-addressed blob store

## Problem

An acknowledged update must be on a majority of three replicas. A round of a million sensors logs about
1.1 GB, and a dense round of 300 gateways 630 MB. etcd limits a request to 1.5 MiB and its database to
2 GiB, so payloads cannot go through it.

## Options

The figures in this table come from [early trials](research.md#storage-and-transport), on two shared cores.

| option | finding | decision |
| --- | --- | --- |
| everything in etcd | a dense update exceeds one request | rejected |
| PySyncObj, raftify, NATS JetStream | no fsync; unmaintained; lost acknowledged writes under Jepsen | rejected |
| etcd over gRPC | 3.4 ms per guarded transaction, but the asyncio client has no TLS | rejected |
| etcd over its JSON API, payloads in immutable blobs | 7.3 ms per transaction, 337 a second | chosen; a cluster needs under 100 |

Blobs are immutable and named by digest, so their replication needs no ordering and no leader. One swap in
etcd orders them. A swap returns every key in the same round trip, so a commit needs no separate read.

## Durability

- **Write, fsync, rename, fsync the directory.** Renaming before the fsync would save one journal commit on
  ext4. But a retry would then replace an acknowledged copy with an unsynced one, and a crash would leave a
  torn file that listings count as a copy.
- **An existing file proves nothing.** It may be corrupt, or its process may have died before the directory
  was synced. A write always replaces it. Catch-up reads, verifies and syncs it before counting it.
- **A corrupt file is hidden, not deleted.** The first idea was to move it aside on a failed read. That races
  with a write of the same blob: the reader would move the new, acknowledged copy. Instead the file is left
  out of listings, which makes anti-entropy overwrite it.
- **A failed fsync ends the process** (exit code 74), because Linux marks the pages clean and a retry would
  succeed. A failed `write`, as on a full disk, only fails that replica's copy.
- **Catch-up needs both peers' listings.** A committed blob has two copies. If this replica lost one, the other
  is on either peer. Blobs of old rounds that both peers list are left to background repair, so a replica
  with an empty disk serves again without first copying a week of segments.
- **Absent and unreachable are different errors.** An uncommitted blob may have no intact copy anywhere.
  Catch-up skips a blob only if every peer answered that it has none.

## Slow replicas

- A write returns on any two copies, so a slow local disk is bypassed like a slow peer.
- Each replica has a backlog of at most 32 writes or 64 MiB. Cancelling the oldest write was considered and
  dropped: it closes the TLS connection, which makes a slow peer slower. A thread cannot be cancelled either, so
  a local write stays in the backlog until its fsync returns.
- The write timeout is 8 s. With a fixed 2 s, one dead replica and one slow disk would never commit. Twice the last
  write's duration, from 2 s on, still cost [healthy owners their partitions](overload-at-full-size.md) when a storm began.
- A read asks the next replica after 0.2 s and remembers the peer that answered. Otherwise a paused peer would
  cost a replay 0.2 s per segment.
- An etcd request times out after 1 s and carries the `hasleader` header. etcd drops a proposal that it forwarded
  to a dead leader, and says so only after 5 s plus two election timeouts.
- A worker prefers its own etcd member and turns to a peer's after 3 s of failures. A member on a slow disk answers
  late although the swap commits, so its worker would keep its partition alive with heartbeats and never serve it.
- Timeouts count ten timers, not one (`limit_wait`). After a stall of the event loop, a single timer fires before
  the loop reads the response that is already there. An unknown outcome costs a takeover and a replay, which is
  the worst response to overload.

## Memory

The directory tree is the only index: one directory per round. Anti-entropy sends a digest of each round's
listing and receives names only where it differs. In memory there is one size per retained round, and the set
of known corrupt files.

`journal/scaling.md` has the measurements of this layer.

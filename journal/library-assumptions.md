# What the code assumes of its libraries

Fault tests find only what they trigger. So the finished code's assumptions were listed, and each was read
against the library's source. "Tried" means that it was also observed by running it.

## Mismatches

| Assumption | Source opened | Result |
| --- | --- | --- |
| A task is unaffected once it has caught the error of its `TaskGroup` | CPython 3.11.7 `asyncio/taskgroups.py`; `timeouts.py` of 3.11.2 and 3.11.7; aiohttp 3.14.5 `client_reqrep.py` | **False, tried.** `task.cancelling()` stayed 1 after a worker lost its partition. On 3.11.2, Debian 12's Python, the next timeout then raises `CancelledError`, which ends the worker. aiohttp reads the same counter. Each ownership now has its own task |
| An etcd range request is linearizable | etcd `CHANGELOG-3.4.md` to `-3.6.md`; `etcdserver/v3_server.go` of 3.4.23 | **False after a process pause**, until 3.4.42, 3.5.28 and 3.6.9: a retried ReadIndex reuses its request id. Not reproduced here. See below |
| A watch delivers every event, once | etcd `CHANGELOG-3.4.md` to `-3.6.md` | **False in older releases**, which can lose events after a compaction (pull request 17610) and repeat old ones (20291). Workers ignore old revisions, and their reads and swaps never build on the watch |
| Every etcd from 3.4 to 3.6 survives a kill | etcd `CHANGELOG/README.md`, `CHANGELOG-3.5.md` | **False.** 3.5.0 to 3.5.2 can drop committed transactions on a member, and until 3.5.6 a crash in a defragmentation can change revisions. 3.5.0 to 3.5.5 are refused. conda-forge's 3.4.16 is still accepted, though etcd recommends 3.4.22 or later |
| Several processes may write one SQLite file in WAL mode | SQLite `src/wal.c`: commit fe57e14b49, and the tags 3.40.1, 3.51.2 and 3.51.3 | **False before 3.51.3.** A checkpoint can race with a writer that restarts the log. Not reproduced here. The writers of `metadata.sqlite` now hold a `flock` through the commit and its checkpoint. The outbox has one writer. For the gateway's other files, see `sensor-input-limits.md` |
| A `metadata.sqlite` that exists holds a cluster | Tried | **False.** SQLite opens an empty file as a new database, so the gate let a truncated file start again from version 0. It now requires the `epoch` key |
| `Process.wait` returns when the child exits | CPython 3.11.7 `asyncio/base_subprocess.py` | **False, tried.** It also waits for the pipes. With unread output and a child that needs SIGKILL, `stop_process` never returned. It now drains the pipes. The first test missed this: a child that obeys SIGTERM costs only the 3 s timeout |
| A request that times out shows that its WebSocket is dead | Tried | **False.** Its reply may be queued behind a model of up to 1 MiB, whose download every such timeout ended. The stream now stays open if a chunk of a large reply arrived meanwhile |
| The root keys are durable after `cluster init` | Tried, by recording each `fsync` | **False.** They and their directory are now synced. Kits are not: they can be issued again |

### Stale reads

A stale read cannot break a commit, which is a swap, or move a worker's view backwards. Gateways send the highest
version that they have seen. A new operator command has none, so a second `model export` could return an older
version than the first.

| Option | Cost |
| --- | --- |
| Require etcd 3.4.42 | Debian 12 has 3.4.23, and conda-forge 3.4.16 |
| Send every read through the Raft log | Near a quorum each owner reads every 30 ms: up to 530 more log entries a second at 16 partitions (computed) |
| **Send only the operator's reads through the log** | One entry per request. A swap without values deletes an absent key, because `isTxnReadonly` would otherwise make it a read |

## Confirmed

| Assumption | Source opened | Result |
| --- | --- | --- |
| A transaction with a write goes through Raft, also if its comparison fails | etcd 3.4.23 `isTxnReadonly` | Holds |
| The `hasleader` metadata fails a request at once without a leader; a learner refuses requests | etcd 3.4.23 `v3rpc/interceptor.go` | Holds |
| A dropped proposal is reported after 5 s plus two election timeouts; membership changes wait 5 s | etcd 3.4.23 `ReqTimeout`, `HealthInterval` | Holds |
| A member list may be stale, so both peers are read after a change | etcd 3.4.23 `MemberList` | Holds: the list is local |
| Defragmentation outlives the request's 1 s timeout | etcd 3.4.23 `Defragment` | Holds |
| The gate's log lines, `--pre-vote` and the flag that skips SAN verification exist | etcd 3.4.23, 3.5.37, 3.6.18 | Holds in the source. 3.6 has `newRaft` in another repository, which was not opened. 3.5 and 3.6 were not run |
| The JSON API keeps its field names and omits zero values | etcd 3.6.18 `server/embed` | Holds |
| A watch through the JSON API outlives its request body; a response has whole revisions; a compacted start cancels it; `min_mod_revision` filters a range | etcd 3.4.23, 3.5.37, 3.6.18, 3.7.5: `v3rpc/watch.go`, `watcher_group.go`, the range filter | Holds. Tried on 3.4.23 and 3.5.30 |
| With `hasleader`, a watch ends after three election timeouts without a leader | etcd 3.4.23 `monitorLeader`; its constant in 3.6.18 and 3.7.5 | Holds in the source |
| aiohttp never repeats a POST | aiohttp 3.14.5 `client.py` | Holds. It may repeat GET and PUT, and a blob's PUT is idempotent |
| A disconnect does not cancel a handler; TCP keepalive ends dead connections | aiohttp `web_server.py`, `web_protocol.py` | Holds |
| A write to a closed TLS connection raises no unexpected error | aiohttp `http_writer.py`; uvloop 0.24.0 `sslproto.pyx` | Holds |
| Bounded floats refuse NaN, infinity and booleans, from MessagePack and from CBOR | msgspec 0.23.0, tried | Holds |
| An array's length is checked at its header; deep nesting raises `RecursionError`; decoded bytes are copies | msgspec 0.23.0, tried | Holds |
| A replay is refused before decryption, and only a verified request moves the window | aiocoap 0.4.18 `oscore.py` | Holds |
| A request's nonce protects at most one response; a truncated option raises `IndexError` | aiocoap `oscore.py` | Holds |
| A retransmitted datagram gets the stored response, not a replay error | aiocoap `messagemanager.py` | Holds for 247 s. For the size of the table, see `sensor-input-limits.md` |
| The ID Contexts are R1, R2‖ID1 and R2‖R3, of 8 random bytes each, sent as CBOR byte strings; request #1 is not executed | RFC 8613, appendix B.2, and its source in `core-wg/oscoap` | Holds |
| A replayed request #2 is refused, and every cached R2 is removed on success | RFC 8613, appendix B.2 | Holds. Replays of request #1 could evict a pending R2, a denial of service that the appendix describes, [since fixed](bug-replays-block-oscore-negotiation.md) |
| `synchronous = FULL` syncs the log at each commit; a failed sync has a code that ends in `_FSYNC` | SQLite `wal.c`, `os_unix.c` | Holds |
| `-wal` and `-shm` get the database's mode 0600; `data_version` shows another connection's commit | SQLite `os_unix.c`; 3.40.1, tried | Holds |

## Extreme input

An exception while a segment is built or replayed would end each worker that takes over. The guess was that valid
but extreme messages could raise one. 2,878 random scenarios of four rounds, with 0, 5e-324, 1e12, 2**31-1 and empty lists
in the gateways' declarations and check-ins, under a 1.5 GB memory limit, found none. They found one in the
operator's settings: `period_s = 5e-324` raised `IndexError` in the ledger. `period_s` and `deadline_s` now have a
minimum of 1 ms. `tests/coordinator/state/test_extreme_input.py` is a short form of that search.

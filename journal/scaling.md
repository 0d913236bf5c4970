# Scaling: the roofline, the profiles and what each change gained

All figures are from real processes on a 32-core virtual machine whose three replicas share one disk. Timings there vary by up to 50%
between runs. `batching.md` and `standbys.md` cover the three trade-offs.

## Roofline

The measured columns are of commit 2b26686. "Second pass" has the later figures.

`benchmarks/roofline.py` measures each primitive and multiplies by a round's counts. In the quietest runs: 15 µs per small TLS message,
1.5 ns per TLS byte, 0.24 ns per hashed byte, 0.4 ms per synced file plus 0.55 ns per byte, and 0.4 µs to decode a check-in and encode its decision.

| round | CPU bound, all replicas (six runs) | measured CPU | bytes sent, bound / measured | disk bytes, bound / measured |
| --- | --- | --- | --- | --- |
| 40,000 sensors | 1.2 to 2.2 s | 23 to 25 s | 204 / 246 MB | 137 / 166 MB |
| 1,000,000 sensors | 21 to 38 s | 237 to 286 s | 5.1 / 5.7 GB | 3.4 / 3.9 GB |
| dense, 300 gateways | 4.5 to 7.7 s | 11.3 to 12.1 s | 1.9 GB / not recorded | 1.9 GB / not recorded |

The bound assumes 4,500 swaps and 40,500 fsyncs at a million sensors; the cluster now makes about 2,000 commits. Bytes are within about 20% of the bound
and the dense round's CPU within 2.5 times. The storm is ten times above it, so it is not near the roofline. Its profile is flat: 38% of an owner's samples are
inside the event loop (socket reads, TLS, WebSocket framing), 9% in the planner, and no Python function has more than 5% of its own. Closing that gap needs a
native request path. We stopped because the largest target uses 5 of its 24 cores.

## Changes

| finding | change | effect |
| --- | --- | --- |
| One write of N bytes grows a TLS connection's buffer to 1.35 N for good | write replies and blobs in chunks | 2.84 to 0.14 MB per connection after a 2 MiB reply. A writer of 16 MiB blobs: about 300 to 144 MB. Dense replica (3 partitions): 2.1 to 0.9 GB |
| All gateways fetch at once, and each reply held two copies of its blocks | gather each chunk from the shared model | million sensors: 3.9 to 2.8 GB, measured together with the later rows |
| `write` was a third of a follower's samples in a dense round: new page-cache pages | drop large blobs from the cache after fsync | writing 1.8 GB alone: 5.3 to 7.0 CPU-seconds buffered, 1.2 to 1.3 so. The dense round barely moved: 2.58 (2.57–3.47) to 2.50 s (2.47–2.73), and not at all with the next row |
| glibc maps new pages for every segment | raise its mmap and trim thresholds | dense round 2.50 to 2.39 s; CPU 11.1 to 10.2 s |
| One event loop per replica bounds a dense round | 6 partitions instead of 3 | best rounds 2.2 to 1.5 s; memory 0.88 to 1.32 GB |
| A follower held each blob twice | hash and copy chunks as they arrive | 1.32 to 1.29 GB, within the noise |
| The scrub read 225 MB a round on each replica at 250,000 sensors | an eighth of the rate | not measured alone |
| The audit of two million-sensor rounds took 165 s | one process per partition | one round in under 50 s |

`O_DIRECT` used the least CPU (0.8 s) but took 1.7 to 1.9 s against 1.0 s, and was dropped. The first version of hashing on arrival used
aiohttp's `iter_chunks`, which never ends on an empty body. The test with an empty blob hung on it.

## Congestion collapse

A million sensors on one core per replica finished no round in 200 s, in three runs of three, with no takeover in the logs. The server's queues were bounded, so we had
expected throughput to hold. In a smaller reproduction the check-ins stopped while the owner was mostly idle. The cause was in the client: a reply slower than 2 s
made every gateway probe two more replicas, and one slower than 5 s closed the stream. Both cost TLS handshakes, which delayed more replies.

Now a gateway does not probe while the owner still answers, and closes a stream only after 14 s of silence. The two rules were measured together. In alternating runs of
`wake_storm.py --sensors 500000 --partitions 6 --cores 1 --rounds 1 --wake-window 8 --batch-interval 0.267`, slightly above capacity:

| client | round delay | check-in p99 | largest replica |
| --- | --- | --- | --- |
| before | 76 s, 85 s, unfinished | 54 s in the best run | 1.97 GB in that run |
| after | 49.1, 49.3, 49.9 s | 2.2 to 3.5 s | 1.28 GB |

The cost: a connection that silently loses every packet, to an owner that has not changed, is replaced after about 15 s instead of 5.

At three times the capacity (`--wake-window 3 --batch-interval 0.1`, with other work on the machine), rounds took 50.7, 51.4 and 63.4 s. In the last run,
answers stopped for about 10 s and then resumed, so the change may only have raised the threshold. We did not diagnose that stall, and did not repeat the
million-sensor runs on one core.

## Second pass

`batching.md`, `dense-rounds.md`, `links.md` and `overload.md` have the larger changes. We had thought that only a native request path would help; fewer
wake-ups did. A million sensors now take 145 to 212 CPU-seconds (2b26686, alternately: 244 to 313), about six times the bound, and 5.4 GB sent and 3.6 GB stored, 6% above it.
40,000 sensors take 12.9 to 14.3 (20.0 to 21.3).

| change, alone | effect, one run each |
| --- | --- |
| `GOMAXPROCS=1` for etcd; heartbeats of 100 ms instead of 50; database commits every 1 s | etcd at 40,000 sensors: 9.7 to 7.7; 8.1; 8.5 CPU-seconds, and 5.8 together. An earlier trial had lost this in the total's noise |
| check-ins packed into rows on arrival | one core per replica: 175,000 to 332,000 and 273,000 check-ins a second |
| Zstandard for reports and decisions | 8 cores: 1.38 (under a profiler) to 2.05 million a second; one core: 273,000 either way. The shared disk had been receiving about 535 MB/s |

From 1 to 8 cores, that last pair gave 7.5 times. Three later pairs on another machine gave 5.0, 4.7 and 6.1: its single core was much faster, and its eight barely.

## Open questions

- Does the check-in rate grow 6 times on separate machines? On one machine, a check-in costs 6 µs with 3 cores busy and 8 to 9 µs with 32. The benchmarks start
  their replicas locally, so that run was not made.
- With 333,000 sensors in one partition, five times the intended size, the planner's forecast refresh took most of the owner's samples.

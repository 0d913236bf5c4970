# Dense rounds: staging, and the third copy

Real processes on 32-core virtual machines with one disk; `dense_round.py --gateways 300`. The round took 0.53 to 0.61 of Flower's time, and some rounds twice as long.

## Options

A partition made about seven commits of 16 MB in sequence. Each cell is one run.

| design | round, s | CPU of all replicas, s | on 1 Gbit/s links, s |
| --- | --- | --- | --- |
| sums inside the segment, three copies at once | 1.48, 1.89 | 10.8, 10.9 | 7.9 |
| the same, third copy by repair (bb2bf74; a slower machine, where the first row took 1.86) | 1.95 | 19.4 | |
| each batch as its own blob on arrival, three copies at once | 1.64 | 13.2 | |
| the same, third copy by repair (chosen) | 1.42, 1.41 | 15.2, 14.6 | 6.3 |
| the same, with larger chunks and 16 concurrent writes | 1.67 | 15.2 | |

The choice costs 40% more CPU and a few seconds with two copies. Nine partitions took 1.27 s but 1.63 GB, over the memory goal. One allocator arena saved 90 MB.

## Faults found on the way

- Repair took a replica to 2.6 GB. `limit_wait` had a recursive closure, whose cycle kept each finished task and its blob until a garbage collection. Now 1.27 GB.
- We had blamed the disk for the slow rounds. But a run on tmpfs had one too, and with 4 KiB updates rounds took either 0.7 or 1.7 s. The planner assumed that a
  partition which had not opened the round was as large as its own, so the largest admitted too few sensors, and the others polled 1.5 s later. It now weights peers
  by their sensor counts. Some rounds still take 2.5 to 2.8 s; the disk and the host's handling of free pages remain suspects.
- The leader could learn of the quorum only at its next heartbeat. It now polls in proportion to the round's age. Before these two changes and the single arena, three runs
  gave 0.52, 0.58 and 0.51 of Flower's time; they were not measured apart.
- Eight staged batches of the largest model filled the write backlog, which then refused their segment. With a slow disk and two replicas, 1 of 48 batches
  was saved in 60 s, with 43 takeovers. Staged bytes are now limited to half the backlog: 48 of 48 in 37.5 s, with none.

## One partition, and rounding

The figures above used six partitions and one repeated pattern. `cluster init` writes one partition, so the benchmark now does too, and sends normal values.
Three alternating runs on a 32-core machine; the roofline is `roofline.py`'s bound on CPU, from primitives measured on a 2-core machine:

| system | round, s | CPU of all servers, s | roofline, s |
| --- | --- | --- | --- |
| Flower 1.47 | 3.04, 3.41, 3.25 | 3.6, 4.0, 3.8 | |
| 7053786, one partition (third round only) | 3.44, 4.10, 4.03 | 12.1 to 13.9 in other runs | 4.1 |
| 3449913, 4 bits | 1.34, 1.52, 1.34 | 2.2, 2.5, 2.2 | 0.62 |
| 3449913, 32 bits (third round only) | 4.87, 5.27, 4.62 | 13.8, 15.3, 13.5 | 4.1 |

- At 4 bits the time is 0.41 to 0.45 of Flower's, against a goal of 0.4. One event loop decodes, validates and sums every batch: about 0.85 s.
- At 32 bits the round became slower; it had taken 3.3 to 3.4 s. The next section has the causes.
- The benchmark used to fetch at the opening. With bounded fetches that took 7.5 to 9.2 s a round, because a fetch during a round starts from 1 KiB requests.
  It now fetches when the version is published, as a gateway does, and that fetch is part of the round.

## The slower float32 round

A profile had shown the owner's loop mostly in TLS, so 4ebf5a9 sent large blobs from another thread. That was a wrong guess, and 5e06c02 removes the thread.
Alternating runs of c05203b; a time limit ended the first run without the thread before its third round:

| peer writes | second round, s | third round, s | owner's CPU in the third, s |
| --- | --- | --- | --- |
| on a thread | 5.47, 5.48, 4.83 | 4.46, 5.18, 5.00 | 6.4, 7.4, 7.0 |
| on the event loop (chosen) | 5.44, 4.74, 4.43 | 4.46, 4.42 | 5.9, 5.6 |

Of 4.4 s, decisions take 0.3, uploads 3.1, publishing 0.1 and the fetch 1.0. Float32 blocks are not compressed for a fetch, as we had suspected.
The release's benchmark overlapped the fetch with decisions and uploads, and drew its updates before the round, so the two do not time quite the same work.

One run each, second round, on a machine whose speed varied too much to rank the first four rows:

| variant | round, s | CPU of the owner and the first standby, s |
| --- | --- | --- |
| without the thread | 6.93 | 10.7, 7.0 |
| the same, with no warm standby | 5.54 | 7.5, 4.2 |
| the same as the first, with 128 KiB chunks and 24 staged writes | 4.72 | 6.3, 5.4 |
| 7053786, one partition | 4.72 | 7.3 for the owner |
| the same as the first, with three partitions | 2.42 | 5.9, 5.6 |

Only more partitions clearly help, because one event loop otherwise passes 1.9 GB through TLS. The rest of the difference from the release is not isolated.

## Results at 6d9ff52

Three alternations, each on another 32-core machine, with one partition. Float32 runs report the third round, and the others the median of the next two with it.
Only the first alternation ran the audit, and its host was contended. A time limit ended the second during Flower's last round, which lost the figures marked "-".

| system | round, s | CPU of all servers, s | busiest server's memory, GB |
| --- | --- | --- | --- |
| 7053786 | 4.62, 3.91, 3.78 | 13.5, 11.0, 10.4 | 0.90, 0.90, 0.90 |
| 32 bits | 5.76, 4.21, 5.22 | 16.5, 13.0, 15.2 | 0.88, 0.90, 0.88 |
| 4 bits | 1.72, 1.71, 1.26 | 2.8, -, 2.1 | 0.67, -, 0.68 |
| Flower 1.47, first alternation | 5.17 | 4.9 | 6.43 |

Flower's rounds took 4.0 to 9.7 s on contended hosts, and the third alternation omitted it, so the comparison uses its earlier 3.25 s.
**Misses:** 32 bits take 1.3 to 1.8 of that (goal: 1.0), and 1.08 to 1.38 of the release's time. 4 bits take 0.39 to 0.53 (goal: 0.4).

## The owner's event loop is the limit

One run each on 16 cores of a shared 32-core machine, at 32 bits with one partition; rounds 3 and 4.

| variant | round, s | CPU of the owner's loop in round 3, s | CPU of both standbys, s |
| --- | --- | --- | --- |
| 7053786 | 5.12, 4.37 | 5.3 | 7.9, 6.6 |
| a6773fc | 5.15, 5.09 | 4.9 | 9.1, 9.3 |
| standbys read no staged batch (75036f7, kept) | 5.28, 5.07 | 5.1 | 8.4, 8.4 |
| the same, with replies in 256 KiB chunks | 4.57, 4.92 | 4.3 | 8.2, 8.8 |
| the same, also with 16 staged writes on 8 threads | 5.18, 5.25 | 4.9 | 9.2, 8.8 |

We had expected the warm standby to be the cause, since it read every staged batch from disk again. That cost 0.8 s of CPU, but no time. The change stays because it saves 630 MB of disk reads per round;
after a takeover in such a round, the leader now sums the partition's batches before it publishes. Larger chunks shorten the fetch by about 0.15 s, which does not justify eight times the buffer per connection.

The owner's loop is busy for the whole round, in the release too. `perf` gives 22% to the kernel, 22% to the interpreter, 21% to OpenSSL, 19% to libc (14% is `memmove`), 9% to NumPy and 2.5% to BLAKE3.
The only repeated work was a second encoding and hash of each staged batch, 4% of the loop, which 27aabff removes.

Three alternations on a 32-core machine that ran nothing else (`dense_round.py --gateways 300 --partitions 1 --precision-bits 32 --skip-flower --rounds 2`, without the final audit):

| system | rounds, s | owner's CPU, s | CPU of all replicas, s |
| --- | --- | --- | --- |
| 7053786 | 3.40, 3.25; 4.47, 4.15; 3.80, 3.47 | 5.5, 7.1, 6.1 | 9.3, 12.5, 10.9 |
| 27aabff | 3.92, 3.51; 3.80, 3.90; 3.92, 4.01 | 4.7, 4.9, 5.1 | 10.9, 10.8, 11.5 |
| 27aabff, fetching at the opening in one request, as the release's benchmark does | 3.50, 3.62; 3.82, 3.52; 3.76, 3.73 | 4.7, 4.9, 5.1 | 10.5, 11.0, 11.7 |

The medians are 3.63, 3.91 and 3.67 s, so what remains of the difference from the release is the benchmark's later fetch. a6773fc did not run on that machine, so the gain over it is not isolated.
**Miss:** 1.08 to 1.23 of Flower's earlier 3.25 s (goal: 1.0). It needs a second event loop: more partitions, or gateways that fetch from a standby.

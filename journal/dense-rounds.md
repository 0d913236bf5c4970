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

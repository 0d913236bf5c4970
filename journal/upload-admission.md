# Admission of batches and reports

## Problem

At twice the load of a link or of the cores, the cluster did less than at its capacity. All figures are from real processes, one run each. Three workloads show it:

| name | fleet | what is short |
| --- | --- | --- |
| small | `many_batches --incompressible`: 2,000 gateways, batches of 224 kB, on five shared cores | links of 50 Mbit/s, limited by a router |
| link | `dense_million --incompressible`, on separate machines | links of 100 Mbit/s, limited outside the machine. A round needs twice what they carry in its 50 s |
| cores | `dense_million`, on separate machines | every replica runs for a fifth or a quarter of the time. A healthy round takes 140 CPU-seconds on six cores |

Without admission, *small* published after 183 and 103 s, with a generator that was short of CPU. With 750 gateways on links of 10 Mbit/s, no round ended within 9 minutes, and etcd failed
900 requests. All uploads started at once, and the copies and swaps that would commit them were a few flows among hundreds.

## Options for batches

| option | outcome |
| --- | --- |
| Leave bodies in the senders' TCP buffers, as for POST requests over 512 KiB | It bounds memory. But every sender has already filled its first windows, and a stream cannot be paused without its reports and probes. |
| Credits in the replies to reports | Not built. A gateway with terms reports a few times a round, so a credit would be seconds old. |
| Ask before each attempt | Chosen. It costs a round trip, and the same request finds a late or saved batch by its digest. |
| A window that follows the time from admission to receipt | Rejected on paper. It cannot tell a slow farm from a full link, and would serve farms of 50 kbit/s two at a time. Gateways know their uplink only after three batches. |
| A rate from `round.link_bps`, and a window that follows the link's queue and the commits' delay | Chosen. The queue comes from the probes that [pace the versions](serving-versions.md). |

The most updates per byte go first. A gateway's further requests follow the first ones of all others, so a faulty gateway that claims 4,096 updates delays nobody twice.

## Steps, on *small*

Goodput is the acknowledged bytes per replica while requests wait. Each batch crosses two links, so the limit is about 22 Mbit/s.

| step | `link_bps` | published after, s | goodput, Mbit/s | retransmitted by TCP, MB |
| --- | --- | --- | --- | --- |
| before | right | 183, 103 | | 92, 34 |
| admission | right | 117, 58 | about 19 | 1.7, 0.3 |
| the plan counts two copies of a batch instead of three; the window's gains are damped | twice the link | | 15.7 | |
| a third copy only if a write is unusually slow | twice the link | 70 | 18.9 | 3.9 |

- **The window oscillated** between 1 and 6 MB, because one commit answers twenty batches at once. It now doubles only after 10 s without overload.
- **Hedging was a third of the traffic.** A payload went to the third replica after a fixed 0.5 s plus its time at 20 MB/s, and then all payloads did for 10 s. On a full link every write is that slow.
- **A gateway with a waiting batch looked dead,** so the planner replaced its jobs. It now knows which gateways wait. This has a test, but no measurement of its own.

## What else filled the link

Each of these made etcd time out on *link*, and cost healthy owners their partitions. The first run never finished its first round's fetches.

| cause | change |
| --- | --- |
| Repair fetched the third copies from 10 s after the publication, and every two minutes even in a round. It took a quarter of the link from the fetches | It waits for the round and for every replica's fetches. With that, and admission, `platform --incompressible` went from 64, 56 and 57 s to 47 and 49 s, and with a kill from 91 and 114 s to 72 and 66 s |
| Its throttle of 20 MB/s exceeded the link | It copies for 30% of the time, whatever the rate |
| Checkpoints began 20 s after the publication, on top of the fetches | They wait for the fetches |
| The pacer's lowest rate was the backlog in 60 s, which was the whole link | At most a tenth of the link |
| The base delay of the probes was measured during minutes of uploads, so the queue became invisible | It is measured only without uploads and fetches |
| The leader gave an owner 2.5 s for its sums, and then read a log of 120 MB: 28 s from the quorum to the publication | 8 s, plus the time at 1 MB/s |
| A blob write timed out after 2 s when a storm began: 6 takeovers while 30,000 gateways connected | 8 s. The next run, of 40,000, had none |

## The cores

A sliced fleet already degraded well. With 340,000 sensors and all replicas on one core, a round took 71 s and 71 CPU-seconds. Throttled to 35%, it took 76 and 108 s, with no takeover and 650 MB.
A gateway has one report in flight, so slow replies make its reports fewer and larger.

The dense fleet collapsed at a fifth of its cores: no round, and 28 changes of owner in 200 s.

| step | result at a fifth of the cores |
| --- | --- |
| Reports wait undecoded, and take at most 5 ms of an iteration of the event loop. Reading and refusing them had taken 54% of the samples, and commits 8% | Commits got 18 to 28%. Still no round: partitions moved about every 7 s |
| An overloaded standby waits longer for a heartbeat, and a replica that is short of CPU does not [judge its link](slow-replicas.md) | No takeover. 274 and 539 s, with 2.4 and 3.3 batches per gateway, and 295 and 555 CPU-seconds |

Our window then caused a second collapse. Commits were late because of their fixed cost, the plan above all. The window shrank until each carried 20 batches instead of 128, the round dragged on, and the planner added jobs.
Late commits now leave room for 256 batches unless the link has a queue. A gateway also pipelined two batches of 64.5 kB under a limit of 64 KiB; its later updates now wait, and share one.

At a quarter of the cores, two rounds then took 179 and 398 s, with 244 and 511 CPU-seconds. Reports starved behind the batches and were refused after 10 s, so gateways repeated 23 and 113 kB each. They now wait for up to 50 s.

On 12 machines, windows still stayed at 2.5 MB with 1,100 batches waiting and the link 9% used. A machine that is short of CPU delays 5 to 9% of the link's measurements, and each one suspended the room for 256 batches for 10 s.
A full link delays 37 to 39%, so the rule now uses that fraction. A test reproduces the fault. Three machines with a kill did not (80 s before, 78 s after), so the gain is not measured. *link* was unchanged: 282 and 283 s.

## Results

| workload | rounds, s | takeovers | batches per gateway | repeated bytes |
| --- | --- | --- | --- | --- |
| *link* | 273, 221, 210 | 0 | 0.9 to 1.2 | not counted |
| *link* | 313, 223, 218 | 3, from checkpoints, which now go to one peer first | 0.9 to 1.4 | under 0.01% |
| *link*, with that change | 282, 230, 236 | 0 | 0.9 to 1.3 | under 0.01% |
| *link*, with `link_bps` at twice the link | 262, 286, 294 | 4, each a minute after a publication | 1.3 to 1.4 | 0.2% |
| *cores* at 30%, after a healthy round of 54 s and 172 CPU-seconds | 101, 160 | 0 | 1.4, 1.7 | 0.01%, 1.1% |

TCP retransmitted 0.6 to 1.6% of the segments on *link*. In the first round of *cores*, the largest replica had 1.6 GB.

- **The cores' first round meets the goal of 90% of the best throughput:** 172 CPU-seconds on 1.8 cores need 96 s. **The second reaches 60%.** It took 231 CPU-seconds, for more batches, and 14 s from the quorum to the publication.
- **The link misses it.** While requests waited, each replica acknowledged about 30 Mbit/s of a possible 42, or 72%. Forty reports per gateway and their segments share the link,
  and their bursts look like a queue, so the window shrinks: the incoming links were about 60% used over the whole round. Other gains and thresholds of the window did not raise that.

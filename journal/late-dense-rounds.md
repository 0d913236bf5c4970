# Why a late dense round got later

## The question for separate machines

`dense_million --incompressible` took 60 s on three machines of 2 cores, but up to 238 s once a machine was lost. [The first runs](overload-at-full-size.md) blamed further batches, without a trace.
A scaled fleet has the fixed costs of the full one and a fraction of its batches, so it cannot show which of them binds. So: where does such a round spend its time at full size, and do the changes hold on 6, 7 and 12 machines, and with 10 million sensors?

The method is that of the first runs. Each worker also logged its plans, admissions and commit phases. The hypervisor withheld 4 to 45% of the machines' time, and one Python loop took 42 to 109 ms, depending on the machine. Each figure is one round.

## The guess was wrong

With the leader killed after 25 s, the round took 109 s, with only 1.07 batches per gateway. The traces and a profile showed four other causes.

| cause | evidence | change |
| --- | --- | --- |
| A 4-bit batch was a POST request, on a new connection | Handshakes and HTTP took a third of the event loops' samples while batches arrived. Decoding and summing one takes 1.9 ms, in threads | Batches of up to 256 KiB go on the stream |
| The upload windows of one machine diverged | One stayed at 2.3 MB for 30 s with 1,040 batches waiting, while its neighbours had 33 MB. All saw the same queue of 10 to 60 ms, and shrank by the same factor | A smaller window tolerates a longer queue, up to 40 ms |
| A new owner's window started at 4 MB, and grew only with replies | The partitions that were taken over finished last in all four rounds, by up to 25 s | A full window grows by 40% twice a second, while the link has no queue |
| Spare sensors poll once a round is late, and each poll is relayed at once | A partition answered 250 to 800 reports a second beside 60 batches | While batches wait, replies space a gateway's reports by up to 5 s |

A batch is also sealed only when it is admitted. Before, a job that ended during the wait cost a second batch with one update: 7% more batches after the kill, and 14% at half the CPU. A closed round now also costs no noise budget.
The price is that a gateway's crash during the wait loses those updates. They were not acknowledged, and a crash during the hold already lost them.

| source | leader killed, s | reports per gateway | batches per gateway | CPU-seconds |
| --- | --- | --- | --- | --- |
| before | 109 | 31.9 | 1.07 | 271 |
| the stream, the tolerance and the late sealing | 74.6; 74.9 with the kill after 40 s | 13.1 | 1.04 | 188 |
| the same, reading 4 MB of a peer's copy per iteration instead of 256 kB, on slower machines | 97.2; 74.3 | 21.0; 12.4 | 1.04 | 248; 199 |
| the second row, the growth and the gap between reports | 69.8 | 9.2 | 1.01 | 192 |

The changes of one row were not measured apart. Larger reads gained nothing, and were dropped: the event loops were short of CPU, not of turns.

## Three faults of the plan

- **Waiting reports looked like outages.** With all replicas at 30% of their CPU, batches went first, reports waited 9 s, and a plan took 570 of 1,221 gateways for down. It then wanted 1,500 further jobs. A backlog of batches now counts as a stall, in which silence is no evidence.
- **A successor knew no waiting batch.** Its first plan found 21,452 jobs overdue, and added 14%. It now gives large batches 6 s to ask again.
- **The margin's last jobs held every batch.** On 7 machines, 56 missing updates of 250,000 moved the limit of a partition's plan from 51 to 60 s. Every gateway that reported then kept its batch, and six partitions received none for 5 s.
  Rounds 2 and 3 took 62 s, and the first 58. A gateway now waits beyond the expected quorum only for its own jobs.

The last change alone, simulated with three seeds:

| fleet | mean publication, s | slowest, s | batches per gateway |
| --- | --- | --- | --- |
| 40,000 sensors of `dense_million` at 4 bits, three partitions | 55.6 to 54.5 | 58.4 to 55.4 | 1.000 to 1.000 |
| the same at 1 bit, one partition | 49.9 to 49.9 | 54.5 to 54.5 | 1.000 to 1.000 |
| 160,000 of `platform`, three partitions | 13.7 to 13.7 | 15.0 to 14.6 | 1.000 to 1.003 |
| two farms | 49.2 to 49.2 | 61.1 to 60.9 | 1.000 to 1.042 |

## A link of a tenth of `link_bps`

With the default setting and links of 100 Mbit/s, limited outside the machines, a round published after 207 s. But the version started at ten times the link's rate, and the pacer's floor was the whole link.
etcd lost its leader, streams closed, and gateways fetched 2.3 times the version. It took 329 s, with 23 changes of a healthy owner.
The floor is now 2%, and a version starts at 5% if the uploads had filled the link: 273 s, 1.4 times the version, and 14 changes.

Those 14 began 4 s after the first upload. The link drops packets at a short queue, and one dropped packet fails a probe of the owner. A standby whose own link has a queue now waits 6 s longer, as one that is short of CPU does: 253 s, and one change.
Measuring the link's rate while the cluster is idle would avoid the overshoot altogether. It is not built.

With `link_bps` set to those 100 Mbit/s, the plan spreads the batches over 142 s:

| variant | first round: publication; whole, s | second round | batches per gateway | changes of a healthy owner |
| --- | --- | --- | --- | --- |
| before the standby's longer wait | 220; 272 | | 0.99 | 0 |
| the same, with leads of at most 68 s | 238; 336 | | 1.40 | 9 |
| the present source | 221; 273 | 157; 216 | 1.33, 0.89 | 0 |

The simulator had preferred the shorter leads, with 152 s every round against 145 to 188. The second round's 6,699 batches need 94 s of the links, and its version 50 s, which is 67% of its time.
In the first round the links idled from 70 to 150 s, because the target moved later after the early gateways had sent. The plan also prices a gateway's second batch only by its delay, so a late shortfall is filled with batches of one or two updates.

## A large quorum's last 0.3%

With 10 million sensors, 60 partitions share 40 commits a second, so each commits every 1.5 s. A second round had 99.7% of its quorum after 52 s, and the rest after 59.
Fewer spares had asked in time than the forecast expected, by 0.45% of the quorum, where the margin for chance is 0.04%. Each repair took a poll, a commit, a poll, a job and a commit, and delivered about half of what was missing.
The margin now has a further 0.6% of the quorum, less 150 updates, so quorums up to 25,000 are unchanged. On the same 12 machines, the first three quorums came after 59.0, 53.2 and 48.6 s instead of 64.4, 59.4 and 49.1, for about 1% more jobs.

## Results

Delays are in seconds, until 99% of the gateways hold the version. Every version matched the acknowledged updates. The source gained the changes above between the rows.

| workload | machines × cores | goal | rounds 1, 2, 3 | a machine lost (goal) |
| --- | --- | --- | --- | --- |
| `platform` | 3 × 4 | 30 | 22.0, 30.0; 21.1 | 38.1 (40) |
| `platform_four_models` | 3 × 4, whose network had further cores | 40 | 23.5, 25.8 | 32.3 (50) |
| `dense_million` | 3 × 2 | 55 | **56.2**, 52.7 | 53.8 (62) |
| the same, `--incompressible` | 3 × 2 | | 60.8, 59.5, 59.8 | 64.7 |
| the same | 7 × 2 | 60 | 57.7, 59.1, 57.3 | |
| twice that fleet | 6 × 2 | | 70.2, 65.7, 63.3 | |
| four times that fleet | 12 × 2 | 1.2 times that of three | 68.1, 61.7, 61.2 | 75.7 with a zone of four (1.5 times) |
| `hulda_field`, 10 million sensors | 7 × 8 | 70, then 52 | 64.3, **52.8**, **52.4** | 54.2 (60) |
| the same, before the margin | 12 × 4 | 70, then 52 | **71.6**, **66.0**, **55.0** | 55.1 (60) |
| the same, with it | 12 × 4 | | 67.6, **62.5**, **56.9** | |

The third rounds of the same work per machine, until the publication:

| machines | CPU-seconds per machine, whole round | received, Mbit/s | written, GB: least; mean; most |
| --- | --- | --- | --- |
| 3 | 46 | 196 to 221 | 1.30; 1.36; 1.47 |
| 6 | 67 | 172 to 233 | 1.22; 1.42; 1.64 |
| 12 | 60 | 170 to 260 | 1.15; 1.43; 1.77 |

The mean at 12 machines is 1.05 times that at three, and the most 1.20 times the most. Those are voters, which also store partition 0. The CPU of equal work varied by 40% between machines.

**Ten million sensors miss 52 s.** On 7 machines the quorum came after 48.0 s, the publication 1.0 s later, and the version 3.4 s after that, where the links need 2.3. The generator lagged by 0.4 s at the median.
On 12, a voter's four cores run etcd, its own partitions and its standbys', and one or two event loops were waiting for a core on average. In the second round with the margin, one voter had a third of its peers' speed, so the close took 5.2 s, and it lost its partitions.

Where the time of the third round on 12 × 2 cores went. The limit is about 55 s:

| | seconds | computing | incoming link | outgoing link |
| --- | --- | --- | --- | --- |
| until the last batch (half: 46.0; 90%: 52.2) and the publication | 54.7 | 28 to 62% | 17 to 26% | 11 to 19% |
| then until 99% hold the version (half: 58.2; 90%: 60.3) | 6.5 | 23 to 40% | 1 to 4% | 83 to 88% |

The farms' radio channels bound the first part, and the links the second. The last tenth of the batches came from farms with twice the sensors, whose leads are shortest.

With all replicas at 30% of their CPU, a later round of `dense_million` took 92 s and 145 CPU-seconds, where 1.8 cores need 81. That is 87% of the best throughput, and was 60%. It preceded the three changes to the plan.

## Three replicas and a sliced model, against 201b5ab

`wake_storm.py --sensors 1000000 --cores 2 --rounds 3 --lead 20 --settle 12`, with seeds 81 and 82. Both sources ran on one 32-core machine, mostly at the same time, on cores of their own.

| source | first round | its CPU-seconds | later rounds | their CPU-seconds |
| --- | --- | --- | --- | --- |
| 201b5ab | 53.2 and 52.5 s | 165 and 168 | 47.3 to 47.9 s | 72.5 to 83.6, mean 78 |
| with groups and models | 48.5 and 48.7 s | 148 and 147 | 47.3 to 47.9 s | 70.5 to 80.5, mean 77 |

So three machines are no slower than before, and later rounds are no cheaper.

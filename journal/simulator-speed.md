# The simulator's speed, and its agreement with real processes

## Speed

The goal is a day of `hulda` in 30 s on one core, of which 10 s outside the planner. A round is about 190 batching
intervals, 51,000 reports and 13,000 jobs.

CPU seconds by `python benchmarks/simulated_day.py`, on one core of an idle 32-core machine, in alternate runs. The planner
is the same in both commits. The 10 s are missed.

| commit | outside the planner | planner and guard |
| --- | --- | --- |
| a6773fc | 26.2, 26.0, 23.9 | 44.7, 44.3, 40.8 |
| e8cf28a | 11.7, 11.3, 11.6 | 42.4, 40.8, 42.0 |

Each change by itself, over 4 or 5 rounds on a loaded 2-core machine. Its speed varied by half, so the rounds' time is
given relative to the planner's in the same run.

| change | before | after |
| --- | --- | --- |
| Answer the first check-ins at the opening. Defer decisions and polls until one can affect the coordinator: 23 passes a round, not 196. Calendar queues (a9fd37b) | 0.48 | 0.31 |
| The ledger's breakpoints as linked lists, merged instead of sorted by `np.lexsort` (f7bcc1a) | 0.31 | 0.29 |
| Bucket only the next 32 intervals; one array of spare energy; no view of the round until the quorum (e8cf28a) | 0.28 | 0.27 |
| No rekeying or failover checks without failures; no history of batches that are answered within an interval (e8cf28a) | 0.27 | 0.26 |
| Delay bound, ms per round: quicksort and radix sort instead of `np.lexsort`; then no sort if no local job counts | 37 | 19; 11 |
| Bound on published rounds, ms per round: a ledger without gauges | 18 | 5 |

The bounds were 5 s of the day, and no earlier profile had included them.

Deferring is exact. Over two rounds of 49 scenarios of the sweep, jobs, outcomes, job energies and round delays were the
same with it and without it. One rule changed: a second poll within an interval uses that interval's latency estimate.
That alone moved the p99 round delay of `hulda` from 49.4 s to 49.6 s, and left the p50.

### What did not work

- **Scheduling the uplinks up to 16 intervals ahead** (c666edb), and retracting when a decision interfered. The guess was
  a gain of a quarter, since per-interval calls run on cold caches. On an idle machine the time relative to the planner's
  was 0.32 to 0.34 before and 0.32 to 0.33 after; in `congested_farms`, 0.50 before and 0.56 after. A quarter of the intervals
  were retracted, and the extra passes over each message cost what the saved calls had.
- **Numbering the sensors by wake time**, for locality. A fleet that was drawn in that order gained 3 to 8%, without the
  cost of permuting it every round.
- **Higher trim and mmap thresholds in `malloc`** removed up to 40% of the page faults, and no measurable time.

What is left is flat: no method has over 7% of it.

### Earlier changes

| change | share of the profile before | after |
| --- | --- | --- |
| run the offloads of up to 4 s together: none has a result sooner | 10% | 2.5% |
| keep most of an event queue as a sorted run | 8.6% | about 8% |
| build the reports once per round | 3.3% | 2.9% |

The second was a wrong guess: the cost of a queue is its calls, not its scans.

A real owner commits every 0.3 s after a burst of ten, so `CommitPacer` would save about a tenth of the plans (calculated).
It would also delay those decisions by an interval, and was not built.

Planning once a second instead of four times would remove most fixed costs. It was not done, because the planner's
choices depend on the size of a batch, and the simulator would no longer run it as a cluster does.

## Faults found by reading the rules against the code

| fault | effect |
| --- | --- |
| A fetch was queued behind every decision of the period, also the later ones | a round delay of 490 s instead of 116 s, with a wake window of 500 s |
| A drop-out's point was in seconds at the nominal goodput | with `link_scale` 100 and `dropout_probability` 1, 7053786 applied 21 updates in two rounds |
| Virtual gateways granted airtime past the deadline | energy for uploads that a real gateway refuses |
| A gateway that lost power during its fetch was left out in virtual time, and awaited by real processes | two definitions of the round delay |

## Agreement

`python benchmarks/real_fleet.py benchmarks/scenarios/NAME.toml --rounds 6 --seed N --time-scale 5 --processes 6`, at
bfdb5bb: 800 sensors and three replicas, on 8 cores of a 32-core machine. Each cell is real over simulated, for seeds 401
to 403. Every round published.

| scenario | round delay p50 | round delay p99 | joules per update |
| --- | --- | --- | --- |
| `short_frost` | 1.01, 0.94, 0.97 | 1.01, 0.93, 1.04 | 1.01, 0.94, 0.99 |
| `dead_gateway` | 1.01, 0.99, 1.00 | 0.99, 0.96, 1.00 | 1.00, 1.02, 0.99 |

This holds only with idle cores, because the time scale multiplies every processing delay. Four runs of 2,000 sensors at
once, at scale 7, gave p99 ratios of 1.15 to 1.68. With ten runnable threads per core, six runs each lost two of six
rounds. The first guess was that the real planner kept using the dead gateway. Counting jobs by gateway refuted it: after
the round of the failure it got none, and each round's delay followed the measured processing delay.

## With offers: half of release 0.2.0 was missed

`python benchmarks/simulated_day.py`, three alternating runs on a busy 2-core machine, in CPU-seconds:

| commit | total | planner | rest |
| --- | --- | --- | --- |
| e5677ab | 59.4, 54.6, 53.1 | 45.2, 41.1, 40.4 | 14.2, 13.5, 12.7 |
| f5ba760 | 45.4, 38.0, 44.8 | 29.0, 24.4, 28.8 | 16.4, 13.6, 15.9 |

That is 0.70 to 0.84. The rest alone takes half of the goal, so the planner would have to fall to a third.

The cause is the number of passes, not a slow line: in a profile by source line, none takes more than 1.4%. A round has six to eleven snapshots, each of which prices
29,000 to 40,000 sensors in about 7 ms, before its forecast. From the tenth round on, up to ten more commits answer a few gateways each, at a fixed 3 ms.

Runs on this machine vary by 20%, so each pair below ran at the same time on one core, for 16 rounds.

| change | gain | result |
| --- | --- | --- |
| test only low batteries for a last resort; no masks in the costs while every link works; no offers priced for sensors that poll too late; no plan for an empty commit | 4% together, with the same energies and served sensors in five scenarios | kept |
| first report after 12 s instead of 4.5 s | 1%, and it changes the results | rejected |
| glibc keeps freed arrays mapped | 2% | not worth a setting |

Not tried: keeping each sensor's options between snapshots, which the profile bounds at 11%, and compiled kernels.

## The part outside the planner, with offers

The goal was 8 s a day instead of 14 to 16. Commit c6e2654 removed a fifth, which misses it. Over 24 rounds of `hulda` on a shared 2-core machine, with an unchanged planner,
the rest took 0.56 of the planner's time before (two runs) and 0.45 after (two runs). On 26 whole scenarios, checksums of the jobs, the measures and the bounds stayed the same;
one scenario's per-round measures differed by less than one part in 10^11.

Each change, in milliseconds per round, from two runs with a timer around every method. The timers add a fifth.

| change | before | after |
| --- | --- | --- |
| keep each poll's time of effect, instead of computing it from three whole arrays | 11.1 | 7.2 |
| solve an offer's tests for the backlog before the loop that books jobs | 21.0 | 17.5 |
| log jobs as columns, not as rows of 104 bytes: the log; the measures | 7.1; 6.0 | 4.0; 4.1 |
| copy no events when all or none are taken, and one release time per offer | 13.1 | 10.1 |
| the energy ledger returns only the rows that brown out | 11.4 | 9.0 |
| draw job noise only for sensors with a job: all random numbers | 6.9 | 5.2 |
| tombstones in the event queue | 6.5 | 6.1 |

| tried | rest over planner | result |
| --- | --- | --- |
| answer each group of requests in order of sensor index, for locality | 0.456 against 0.448 | rejected |
| glibc keeps freed arrays mapped | 0.562 against 0.559 | rejected |

A tenth of the fleet still takes 42 ms a round, of 141, and 8 s a day would allow 78. So about a quarter is the fixed cost of NumPy calls: a round has 82 steps, 29 groups of requests
and 17 commits. The remainder is flat, with no line above 1.2%. Indexed reads and writes of arrays are 23% of the whole process in `perf`. Compiled kernels were not tried.

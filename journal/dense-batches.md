# One large batch per gateway and round

## Problem

A dense batch has the model's size, with one update or with sixty. In 0.4.0 a gateway held its updates until the earliest possible quorum, and then sent each
further one at once. A first round held hardly any. Hulda sent 1.7 batches per gateway, and 27 in its first round, and one real gateway 8 to 17 in every round.
Batches that queued at the coordinator looked like lost jobs, so the planner assigned more.

## Options

| option | outcome |
| --- | --- |
| Reports carry the finished jobs, and the leader asks for the batches once they reach the quorum | Not built. It adds a report's interval, a commit, a swap and a status to 40,000 gateways to every round: 1.5 s or more. Offloads are predictable, and their losses are reported already. |
| Every gateway sends at the target | The round ends once the replicas' link has drained: 63.5 s against 52.7 s with a free link, in a simulated fleet whose batches take 15 s of it. |
| Leads that are spread at random over the draining time | 58.4 s on a twelfth of `dense_million` at 4 bits, and 50.5 s at 1 bit. |
| The longest leads for the smallest farms | Chosen: 55.9 s and 49.9 s, and up to 9% less energy. They run out of jobs early anyway, and the plan prefers the gateways that give fuller batches. |

A lead and the upload's duration simply add to the gateway's latency. The ranking, the target and the terms then stagger the work with no further rule.

The cost is about 2 s a round: with a free link, `dense_million` publishes at 49.5 s, against 47.7 s with as many batches as the gateways like. The batch waits for the
margin's jobs too, and the tolerance for cheaper jobs is always spent. A single farm with a quorum of 8 loses 3 s. So small batches keep the former rule.

## What failed

All figures are simulated, on a twelfth to a tenth of `platform`, unless stated.

- **The gap before a second batch included the whole draining time.** A shortfall of a few updates then cost 30 s. It is now twice the gateway's own lead, plus 2.5 to 5 s.
- **A batch waited only for jobs that were booked.** In a first round a job is booked at its sensor's poll, so gateways sent just before their last jobs began, and the round
  took 19.9 s instead of 12.2. A decision now counts from its arrival.
- **The planner gave jobs to gateways that had sent.** Their updates waited for the gap. It now starts their queues at the next batch. Its first version derived that time
  from the newest hold, which each reply moved, so it receded for ever.
- **One partition hid a livelock.** Real processes with three partitions took 37 and 58 s where the simulator took 16. With partitions in the simulator it took 40 to 47 s.
  When cores are idle, a peer's forecast of 1.5 s ago promises jobs 1.5 s sooner than the own ones, so each partition left the last jobs to the others. Shares are now
  taken a job's duration later, which gave 14.7 to 17.4 s. Computing them from the own previous forecast as well gained about 0.3 s for 2% more jobs, and was dropped.
- **A hold that was too long could not be shortened.** With the standby reports of the last round missing, a cohort seemed nearly empty, the target was late, and on real
  processes batches left after 85 s. A gateway without terms, or with an unusually late target, now reports again after half of the elapsed time.
- **A sensor that failed silently held its farm's batch for most of the round.** The batch waited for its job until after the hold. The planner took the missing updates for
  losses and extended the hold, and a reply after the hold restarted the wait. The simulator awaits only offloads, whose losses a gateway sees, so it never showed this. On real
  processes, with the fault tests' fleet (200 sensors, a quorum of 50, 5% of the jobs lost) and a `job_cpu_s` of 30, the median round took 249 s and 103 jobs, against 40 s with
  small batches. A job is now awaited only until shortly after its predicted end, and an ended hold stays ended: 56 s and 79 jobs. At a `job_cpu_s` of 2, both take 42 s. One run each.
- **The download of version 0 as a first estimate of the uplink** was rejected on paper: when a whole fleet fetches, it measures the coordinator.

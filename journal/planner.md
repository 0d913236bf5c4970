# The incremental planner

All figures are simulated unless marked real. "Tenth" is `hulda` with 4,000 sensors on 30 farms. Tuning used seeds 1 to 4 and
random scenarios. [planner-ablations.md](planner-ablations.md) has each mechanism's gain. [planner-liveness.md](planner-liveness.md) and [planner-costs.md](planner-costs.md) continue this entry.

## Problem

`batch` leaves every gateway idle for the 30 s wake window, and its fixed 130% is too much at 10% loss and too little at 40%.
Starting jobs at once has the opposite fault: an early sensor with a 4.8 s upload takes the airtime of twenty later ones.

## Designs considered

| design | outcome |
| --- | --- |
| First come, first served | built as an ablation |
| Replan everything on every batch | built as an ablation; its cost grows with the fleet, not with the batch |
| Airtime histograms per gateway | not built: local jobs, poll times and risk need a pass over sensors anyway, and a sort adds little to that |
| Assign a surplus that starts late and is cancelled at the close | not built: by estimate 5 to 6 jobs per gateway are in flight at the close, about 0.2 J per update |
| A ranking recomputed about ten times a round, a binary search per check-in, timed polls | chosen |

One number, the target time, couples farms and partitions. A standby poll is timed at the sensor's turn on its gateway, so
the polls are a priority queue that needs no push channel. The first run gave 46.8 s at p99 against 72.7 s for `batch` on the tenth.

The first plan was hysteresis on last round's gateway. Weighted rendezvous hashing is as stable, needs no state, and splits ties
by capacity in the first round as well.

## Tuning

| setting, on the tenth | p99 publish delay, s | J per update |
| --- | --- | --- |
| airtime scale on an idle channel: 1, 0.4, 0.25, 0.1 | 47.8, 47.6, 48.1, 49.1 | 0.697, 0.725, 0.738, 0.748 |
| 0.6, fading over 2 s of backlog (0.65 chosen) | 46.6 | 0.709 |
| deferral of marginal offloads: 0, 0.1, 0.25, 0.5 (0.2 chosen) | 47.4, 47.1, 47.3, 48.8 | 0.730, 0.717, 0.714, 0.713 |
| the same on 600 sensors | 57.2, 55.2, 54.0, 54.4 | 0.755, 0.732, 0.717, 0.710 |
| refresh after 20% or 35% of the time to the target (35% chosen) | 47.0, 47.0 | 0.711, 0.714 |
| the same when loss jumps to 50% | 148, 154 | 1.21, 1.21 |

We expected an idle channel to be free for any sensor. It is not: a long upload blocks the better sensors that arrive during it.

## What went wrong

We ran 260 random scenarios of 1 to 600 sensors for 12 rounds each, and read every case that a baseline won. At that stage `incremental`
published 2,211 of the 3,120 rounds, `batch` 2,065 and `random` 1,772; many rounds are impossible. Real processes and further scenario files found the rest.

| symptom | cause | fix | result |
| --- | --- | --- | --- |
| 300 s wake window: 118 s in round 1, up to 169 s later | the window was learned only until the round closed | record check-ins after the close too | 119 s |
| 5 sensors: 257 s where `batch` took 41 s | an unreachable margin put the target at the deadline, and slow local jobs replaced offloads | choose modes by the likely close time | 31 s |
| `batch` assigned 0 to 3 offloads on 1,000 equal sensors | local jobs that would never be assigned were counted as using the channel | count only those in time | 60 offloads |
| dense slices: 1,407 jobs for a quorum of 500 | updates queued on the backhaul and looked lost | learn a backhaul rate per gateway | about 620 from round 4 |
| 5 to 50 kbit/s radios: 537 s, 5.5 J | uploads queued behind downloads and looked lost; replacements added downloads | simulate both transfers | 329 s, 3.2 J; a 10 to 200 kbit/s case rose from 193 to 203 s |
| that case with fairness: 228 s | uploads of 20 s and more stalled local jobs | fairness only up to 10 s of airtime | 193 s |
| real first round, 90 s deadline: 85.5 s, 1.57 J | the assumed wake window was 5% of the deadline, and late first check-ins halved the measured rate | a fixed prior; measure from the first arrival | real: 48.6 s, 0.73 J |
| real leader kill at 15 s: up to 58.9 s, 1.98 J | 4 s of silence looked like the window's end and like lost jobs | `stalls.py` | real: 49.2 to 50.1 s, 0.72 to 0.76 J |
| real clock jump: a job beyond the budget | an unreported job expired by the clock alone | expiry also counts rounds | regression test |
| quorum lowered in 22 of 24 reachable rounds | the safety margin also decided whether to lower | separate reachable from sustainable | 0 of 12 |
| 70% outage with `min_quorum`: three rounds lost | silent farms stayed in the forecast | drop them after one round | one round lost |
| a frost was learned as a recurring drain | it shows in two rounds of reports, and the median was over three | median over seven | 60 s against 86 s for `batch` |

A target that is too late cannot be undone, because slow jobs already hold the channel. One that is too early is corrected by polls.
Every prior therefore errs early. The simulator hid both real faults at first: it declared the whole fleet in advance, and has no failover.

## Tried and rejected

- **Rationing at night.** Idle use drains every store, so we guessed that expensive sensors should work first. In a count-only model of
  4,000 sensors, cheapest-first published 16, 35 and 31 rounds of a first, a summer and a winter night. Richest-first published 13, 31 and 26,
  and an opportunity-cost rule with its best horizon 16, 35 and 30. Shortest airtime first is already about cheapest first.
- **An energy term in the ranking** (variant `energy_penalty`). Adding 1 or 3 times the airtime took 12 sensors from 2.19 J to 1.94 and 1.51 J, and their p99 from
  27.1 s to 29.1 and 30.6 s. At a 5% quorum: 0.875 J to 0.852 and 0.778 J, and 16.1 s to 17.1 and 18.8 s. Delay ranks first, and
  neither reaches `batch` (about 0.5 to 0.7 J), which reuses the same few cheap sensors.
- **A smaller margin.** On 12 sensors, 2 and 1 standard deviations gave 2.01 and 1.75 J, at 29.1 and 32.1 s.
- **A headroom per sensor that rebooted after a job** (commit a61fdae). With no reserve, brown-outs stayed at 2.9% of jobs and published
  rounds fell from 21 to 16 of 24. With a gauge bias of up to 3 J, brown-outs went from 1.18% to 1.08%. The reserve has to cover bias and cost noise.

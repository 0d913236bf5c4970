# One world model, and a runner in virtual time

## Problem

The planner is judged over thousands of rounds of 40,000 sensors, and the result must agree with real processes.
Policies must meet the same noise, and a process that hosts 40 sensors must not compute the other 39,960.
The goal for speed was a day (96 rounds) in 60 s on one core, planner included: 0.62 s a round.

## Random numbers

A stateful generator makes the noise depend on how many draws a policy causes. One NumPy generator per round and
stream avoids that, but a subset still has to draw the whole column. We hash (seed, stream, sensor index) with
SplitMix64 instead. A test shows that three sensors drawn alone have bit-identical energy after five rounds.

## Energy

A report states the energy at a past time. Keeping each sensor's history would answer that, at a cost in memory and
search. But measurement times do not depend on the policy, so they are known ahead, like drains and changes of the
harvest. The ledger lists all of them as breakpoints once per period and integrates exactly between them: 15 ms per
idle round of the reference fleet, and 58 µs for a call on one sensor.

## The runner: two designs

CPU seconds per round outside the planner, on a shared and busy 2-core machine, one run each:

| design | `hulda`, `batch` | `hulda`, `random` | `outages` (8,000 sensors), `batch` |
| --- | --- | --- | --- |
| a heap of events, one generator per job (commit 66746d1) | 0.84 | 0.93 | 0.16 |
| one vectorized pass per batching interval | 0.24 | 0.42 | 0.12 |

Wrong guess: we expected the heap to cost 15 µs a job, 0.17 s a round, and chose it for its plain code. The profile
put it near 40 µs, which alone used most of the goal. The second design solves each gateway's FIFO channel as a running
maximum, and deals equal jobs to the cores in turn. It gains least where there are many intervals with few jobs each.

The two implementations check each other. Median publish delay was 74.66 against 74.85 s, 278.77 against 278.87 s and
72.34 against 72.36 s, with the same energy per update to three digits. The second seals updates at the end of an
interval, and the first sealed at once when the last batch was old enough.

Both charge a job to the ledger as it runs only if its cost, the period's idle use and the period's drains could empty
the store. The others are charged together after the round. A test shows identical results with that turned off.

Sending all first check-ins in one pass, instead of one per interval, gained about 4% of the world's time relative to
the planner's (three alternating runs; within the noise in absolute terms). The remaining profile is flat.

## What real processes corrected

The first runner declared every sensor before round 0. A real cluster learns of each at its first check-in, and has no
forecast for that round: real first rounds spent 0.74 to 0.80 J per update, and the simulator 0.70. It now declares a
sensor at its first check-in, and charges the extra commit for the profile and the extra message for rekeying.

A later check of scenario files found that a transfer kept the goodput of its airtime request, so a `link_scale` event that began
in mid-round missed every queued upload. In such a round, each transfer is now integrated over the changing rate.

## Comparison with the earlier coarse model

| policy | coarse model: p99 s, J per update | this simulator, first 3 to 6 rounds |
| --- | --- | --- |
| `random` | 275, 2.68 | 281, 2.66 |
| `fedcs` | 169, 1.98 | 170, 1.94 |
| `batch` | 75, 0.86 | 75, 0.95 |
| lower bound | 38 | 36.7 |

## Violations

Comparing a job's estimate with the budget that the planner states cannot fail for a planner that computes a wrong
budget. So the world derives its own, from the report and the true end times of earlier jobs. A planner that takes
reports as current passes its own guard, and the world counts 82,958 violations in a day of `stale_energy`.

## Calibrating `stale_energy`

The target was a loss of about 10% of jobs for a planner that trusts reports. Fleets of 800 to 1,000 sensors, 40 to 48 rounds:

| world | trusting | `batch` |
| --- | --- | --- |
| ages up to 1,800 s, drains of 1 to 4 J, a reserve of 0.5 J | 0.8% | 0.5% |
| and a tenth of the radio's rate | 6.4% | 1.9% |
| that, with fresher reports, more harvest, and smaller but more frequent drains | 2.4% | 1.7% |
| slow radio, a reserve of 0.2 J, harvest up to 2 J | 13.9% | 4.0% |
| chosen: the same with harvest up to 2.5 J (8,000 sensors, 96 rounds) | 9.0% | |

Wrong guess: old reports and drains would be enough. The fastest sensors offload for 0.13 J and never run down. A stale
report only hurts when a job costs about as much as a round's harvest, and more than the reserve.

## The energy bound

Total harvest over job cost is no use as a bound: it lets the day's surplus pay for the night, which a 20 J store
cannot. Spending greedily from the first round is no bound at all, since a policy can save for the night. We bound
every interval of up to a day from the fullest possible stores, and take the least sum over divisions of the run.
It is loose, because weak sensors are not full at dusk. On 800 sensors over 192 rounds, `batch` published 166 rounds
against a bound of 192 in June, and 131 against 164 in October.

## Small optimizations that did not help

Replacing the four `np.lexsort` calls and skipping the event look-up when there is no event gave identical output. Fourteen rounds of
`hulda` took 7.5 and 9.3 CPU-seconds, against 7.7 and 8.0 before, on a shared 2-core machine. The gain is below the noise, so the change was
dropped. No line has more than 2% of the profile.

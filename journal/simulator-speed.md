# The simulator's speed, and its agreement with real processes

## Speed

The goal is a day of `hulda` in 30 s on one core. It is missed: 65 s at f86cf2e, on a busy 32-core machine. A round is
about 200 batching intervals, each with some hundreds of small array operations. By the profile, the planner and its guard
take two thirds, and the rest is flat: no function of the simulator has more than 3% of its own.

| change | share of the profile before | after |
| --- | --- | --- |
| run the offloads of up to 4 s together: none has a result sooner | 10% | 2.5% |
| keep most of an event queue as a sorted run | 8.6% | about 8% |
| build the reports once per round | 3.3% | 2.9% |

The second was a wrong guess: the cost of a queue is its calls, not its scans.

Planning once a second instead of four times would remove most fixed costs. It was not done, because the planner's
choices depend on the size of a batch, and the simulator would no longer run it as a cluster does. Fleets of 8,000 and
40,000 sensors cost 0.37 s and 0.62 s a round, so half of the time grows with the fleet, and the day would still take about 36 s.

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

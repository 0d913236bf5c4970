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


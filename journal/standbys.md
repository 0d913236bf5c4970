# Replay at takeover against warm standbys

## Problem

A successor needs the partition's state. It can replay the log from the last checkpoint when the owner falls silent,
or apply every segment as it is committed (`benchmarks/alternatives/warm_standby` in 7053786).
`failover.md` replaces the decision below.

## Measurement

Real processes on a 32-core machine, one run each, with other work on the remaining cores:
`wake_storm.py --sensors 250000 --cores 3 --batch-interval 1 --rounds 1 --kill-after 25`.

| design | round delay | check-in p99 | slowest acknowledgement | survivors' memory | survivors' reads | CPU per update |
| --- | --- | --- | --- | --- | --- | --- |
| no failure | 51.7 s | 2.9 s | 1.7 s | 1.35 GB | 0.77 GB | 1.88 ms |
| replay | 51.0 s | 8.0 s | 10.9 s | 1.92 GB | 1.10 GB | 1.76 ms |
| warm standby | 50.3 s | 4.2 s | 5.7 s | 1.96 GB | 1.62 GB | 1.81 ms |

Before it was killed, the leader used 0.74 GB with replay and 0.84 GB with two warm partitions: 50 MB each, or an estimated 0.5 GB
per replica at a million sensors.

## Decision

Replay. A failure costs the round almost nothing either way, because assigned jobs keep running: at a million sensors it added
1.0 to 1.5 s in three runs. The replay starts before the failover timeout ends, and all six partitions of the killed replica had a new owner
within 5 s. Warm standbys halved the worst latency in this one run, for CPU that was within the noise, which is better
than we expected. They would be the choice if that latency mattered more than memory; one run is too little to change the default.

Three more pairs at 0aaed2c, each pair at the same time (`--sensors 250000 --cores 2 --batch-interval 1 --commit-interval 0.4 --rounds 1 --kill-after 25`):

| design | round delay, s | slowest acknowledgement, s | CPU per update, ms | largest replica, GB |
| --- | --- | --- | --- | --- |
| replay | 52.2, 52.1, 52.5 | 15.1, 7.5, 12.9 | 1.09, 0.97, 1.04 | 1.06, 0.91, 0.95 |
| warm standby | 52.1, 53.2, 52.1 | 7.1, 11.1, 8.0 | 1.12, 1.14, 1.06 | 0.96, 1.04, 0.98 |

Warm standbys won two pairs of three in latency, cost 2 to 18% more CPU, and did not shorten the round. Replay stays.

Most of the remaining latency is reconnection. In the first million-sensor failover, requests waited up to 16.7 s, and 55% of the
generator's samples were TLS handshakes: every gateway with a slow request probed the other replicas, and repeated a probe that timed
out after 1.5 s. With probes after 2 s, a 5 s timeout and one shared search per gateway, the slowest acknowledgement took 10.3 to 12.6 s.

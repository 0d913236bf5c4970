# Serving a version to 40,000 gateways

Every gateway of a dense model needs every step. At 41 kB, 40,000 steps occupy three links of 1 Gbit/s for 4.6 s with their headers, and the slowest
gateways' own links add up to 0.7 s. The goal was that 99% hold the step about 5 s after the publication. All figures are from real processes unless marked.

At full size on separate machines, with the cap outside each machine, it took 12.7 and 13.6 s (de990003). The workers wrote all replies into TCP at once, and sent up to 146% of
the link's rate. The drops also hit etcd and the gateways' probes, which caused elections, takeovers and new handshakes. The [earlier pacer](version-steps.md#pacing) sees only the machine's own queue.

## Each change alone

A quarter of that fleet, cores and links, behind routers with a queue of 20 ms, on a busy 32-core machine, with the data in memory. Three runs each, in turn:
`wake_storm.py --scenario benchmarks/scenarios/many_gateways.toml --partitions 3 --cores 1 --link-mbps 250 --routed-links --rounds 1 --lead 12 --settle 0`.
The first run of each row used 97d1d720, and the others the controller of dd0341c8. Times count from the publication. CPU includes the kernel's work for the routers and the receivers.

| variant | 99% hold it, s | the last, s | CPU until 90%, s | sent per link, Mbit/s |
| --- | --- | --- | --- | --- |
| all changes | 5.26, 5.21, 5.50 | 5.9, 5.8, 6.1 | 6.1, 5.9, 6.6 | 211 to 222 |
| without the whole step in the first request (`DENSE_STEP_FRACTION = 0`) | 7.29, 7.17, 7.71 | 7.3, 7.3, 7.9 | 15.6, 14.5, 16.0 | 145 to 162 |
| without a rate (`MIN_RATE_LIMITED_COUNT` infinite) | 5.38, 5.57, 5.77 | 8.2, 7.9, 8.0 | 9.1, 9.5, 10.3 | 434 to 474 |
| without the shared reply | 5.35, 5.50, 5.71 | 5.9, 6.0, 6.3 | 7.0, 7.6, 7.7 | 196 to 215 |
| with all pushes in one turn of the event loop (`PUSHES_PER_TURN` infinite) | 5.52, 5.53, 5.52 | 6.1, 6.1, 6.1 | 6.1, 6.8, 6.1 | 203 to 212 |
| with `link_bps` four times too high, so that only the probes limit the rate | 5.66, 5.20, 5.60 | 6.4, 5.8, 7.5 | 6.7, 7.9, 8.6 | 231 to 250; then 304 to 345 |

Before all of them (e74388c2, 44.5 kB), three rounds took 6.6, 8.5 and 9.0 s, and the last gateway 10, 19 and 15 s.
Here the rate mostly saves retransmissions and the tail. No variant lost a partition, so this scale does not reproduce the collapse of the separate machines.

A push costs about 70 µs, nearly all in the `write` system call, and a gateway gets four a round: two statuses and two notices. Only fewer pushes would save more.
The notices are a gateway's only sign that its primary is silent, so they stay, but follow the owner's pushes by 1 ms per stream. That delay was not measured alone.

## Finding the rate

| signal | outcome |
| --- | --- |
| the delay or loss on gateways' connections | not built: mobile links have both, whatever the replica does |
| a probe on a stream to another replica | not built: a peer's checkpoint, or a delayed acknowledgement, would look like a queue |
| only the round trip of TCP handshakes with other replicas, starting at 500 Mbit/s per process | built first. It needs no setting, but a cap without a queue gives it nothing to measure |
| 90% of `round.link_bps`, divided by owned partitions, and lowered by those handshakes | chosen. A process does not use what another leaves |

**Failed:** the first controller reacted to each probe, with a target of 6 ms, and fell five times faster than it rose. That was smooth in network namespaces. On virtual machines whose
tunnel shares the replica's cores, jitter held it at 25 to 65% of the link, and sending took 17.5, 16.4 and 8.0 s. A fluid model with exponential jitter reproduces this (simulated):

| controller | link used at a mean jitter of 3; 10; 30 ms | link used if it has 30% of the setting | excess dropped there |
| --- | --- | --- | --- |
| each probe, 6 ms | 97%; 1%; 1% | 97 to 100% | none |
| each probe, 20 ms | 99%; 12%; 1% | 100% | none |
| the least of 4 probes, 6 ms | 100%; 98%; 5% | 79 to 98% | up to 2% |
| the least of 4 probes, 15 ms, half the gains (chosen) | 100%; 100%; 97% | 86 to 100% | up to 5% |

The price shows in the first table's last row: with a wrong setting and a queue of only 20 ms, the chosen controller sent 30% too much, and the first one nothing.

## Catching up

A gateway more than 16 steps behind took a copy of 2 MB, although 50 dithered steps are no larger. It now takes up to 64 steps. A chunk cannot be divided, so 50 steps of one chunk would be one reply of 500 kB,
which a break loses and behind which a receipt waits. `reached_id` lets a reply stop after the oldest steps. Copies and catching up also wait for the newest step in the pacer. Tests in virtual time cover both; neither was timed on real processes.

The client and round logic of 0.4.0, on 200 dense gateways at 4 bits, ran two verified rounds against these replicas.

## Miss

At full size on separate machines, 99% now hold the step after 7.1 to 7.3 s, and after 9.7 s with two replicas. The links carry 62 to 77% of their rate, where the pacer allows 90%.
On [machines with less stolen time](platform-rounds.md#results) it took 5.7 to 6.8 s. The cause is not isolated. In an earlier run there, the cores were 43 to 71% idle, yet 0.5 to 1.4 of each machine's four event loops were waiting for a core, and a late timer makes up only 10 ms.
The controller may also still react to the tunnel's delay. A run with `MAX_DECREASE = 0`, and one with a larger `MAX_BURST_S`, would tell the two apart.

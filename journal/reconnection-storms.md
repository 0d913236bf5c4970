# When every gateway needs the cluster at once

Four events do that: a power cut, one that covers a round's opening, a new fleet, and half of a fleet returning. All figures are from real processes unless marked.
*Scaled* runs had one core per replica and three for the generator, on a busy 32-core machine, with the data in memory. The generator was saturated while gateways reconnected, so those times are upper bounds.
*Before* is 7ef1bb31, and *after* 8d8ddfad, unless stated. Other changes lie between them too.

## A handshake

CPU time in µs, with OpenSSL 3.0.19 and no sockets:

| variant | replica | gateway | bytes from the gateway |
| --- | --- | --- | --- |
| before | 3,420 | 3,330 | 1,567 |
| the client names P-256 | 1,080 | 970 | 1,295 |
| the client omits its root certificate, alone | 180 to 260 less | 200 to 320 less | 400 less |
| the limit: one key, one exchange, one signature and two verifications | about 280 | about 280 | |

We expected to find the time in Python. That has 120 to 200 µs. This machine's `openssl.cnf` prefers P-384, which OpenSSL 3.0 computes without special code. On a system that keeps OpenSSL's default,
X25519, naming P-256 should gain little: the two keys take 67 and 43 µs. Naming a group disables all others, so clients do not do it from OpenSSL 3.5 on, whose default is post-quantum. Servers accept any group.
The rest is inside OpenSSL, and Python's `ssl` cannot keep ticket keys across a restart. So the next gain had to come from fewer handshakes.

## A power cut

A gateway took 3.6 handshakes. A starting worker completed one and answered `unavailable`, so the gateway went to the next replica. A queued handshake looked like a dead replica, and started another after 0.5 s.
Two thirds of the gateways reached a standby. After 20 s, all also asked partition 0 for the member list.

| design | outcome |
| --- | --- |
| priorities in the ClientHello, for the worker's queue | not built: each class needs its own TLS context in every gateway |
| fixed delays, such as the former 10 s before a reader's third stream | too long for a pilot, too short for a large fleet |
| notices state `reconnection_s`, and each kind of handshake waits for [a multiple](../docs/reference/backhaul-protocol.md#reconnecting) | chosen. It is 0 in a small fleet, and also replaces those 10 s |
| every gateway that reached a standby soon moves to the owner | built first: 2.7 handshakes each. Any replica answers reads, so now only a writer moves, and it tries the owner first |
| a standby answers probes during a takeover | not built: a gateway could not tell that from a standby that is cut off from the owner |

10,000 dense gateways, scaled, with the replicas started at a first round's opening. One run each:
`wake_storm.py --scenario benchmarks/scenarios/platform.toml --sensors 500000 --cores 1 --partitions 3 --link-mbps 250 --routed-links --lead 12 --settle 0 --rounds 1 --power-cut-after=-8 --power-cut-duration 8`.

| variant | replicas ready, s | gateways connected: half; 99%, s | handshakes per gateway | round, s | CPU, s | first connection of the fleet, s |
| --- | --- | --- | --- | --- | --- | --- |
| before | 4.1 | 25.2; 46.5 | 3.6 | 94.0 | 242 | 45.7 |
| after | 4.8 | 10.0; 16.4 | 1.4 | 38.3 | 80 | 19.9 |
| after, with P-384 | 4.8 | 18.1; 53.8 | 2.5 | 77.0 | 210 | 38.0 |
| after, with a `reconnection_s` of 0 | 4.8 | 17.1; 24.9 | 3.3 | 54.7 | 114 | 34.7 |

The logs are almost empty there, so the replicas are ready before the handshakes start. A start then takes 0.9 s for the supervisor, 0.5 s for the gate, 1.2 s for etcd, and 2 s or more for the workers' imports, catch-up and replay.

**With longer logs, the order of the start matters.** Each process replayed three partitions while it served handshakes, and passed the failover timeout. Successors then took the partitions, one replica got two thirds of them,
and sending the version took 9 s instead of 5.3. Holding handshakes only until the worker itself served failed too: the first two replicas' busy event loops slowed the third one's catch-up by 4 to 8 s, in two of five cuts.
Now a process reclaims its own partitions, waits for the other owners, and then starts the handshakes (`coordinator/worker/startup.py`). In six further cuts, every partition was acquired once.

## An outage from the announcement into the round

No gateway has offers, and none may create a job, so the farms' radio channels are idle. They are the bottleneck, and every second of the outage is lost.
Simulated, `hulda_field` takes 46.5 s, and 51.5, 57.5 and 63.7 s if the coordinator returns 5, 11 and 17 s after the opening. **The goal of 55 s is therefore below the limit.** If the offers have left, the same outage costs under 1 s.

| cause of the further delay | change | evidence |
| --- | --- | --- |
| The report at the announcement stayed unanswered, so sensors were turned away from the opening on, and slept for up to 20 s | a sensor with no other gateway gets its 15 s from the opening; a resent check-in states its whole wait | 14,000 to 20,000 sensors: 78 s and 22% more jobs, then 58 s and 4%. The first was a second round, with no learned wake times, so the gain is overstated |
| That empty report, arriving at last, counted as proof that no sensor was awake. The target moved to 214 s, and early gateways filled their channels with slow uploads | a first report after such an outage shows nothing until the second | with the row above, 340,000 sensors: 108 s and 90% more jobs, then 68 s and 5%. Both cuts preceded the announcement, and the second was 7 s shorter |
| That rule covered only gateways that had taken offers, which a new cohort has not | it covers all that take part | 5,000 dense gateways: 1.5 to 3.4 jobs per update, then 1.2 |
| The partition that returned first planned for the whole quorum | it leaves the others their share for 6 s | seen in one plan's trace; not measured alone |
| A gateway that had heard no cohort reported, and so joined | it expects the arc after the last one | not measured alone |

After, scaled, with the first owner 11 to 13 s after the opening:

| fleet | healthy, s | three cuts, s | jobs per update: healthy; cuts | replicas ready, s | handshakes per gateway |
| --- | --- | --- | --- | --- | --- |
| 340,000 sliced sensors | 47.6 | 63.0, 63.2, 63.3 | 1.12; 1.15, 1.14, 1.13 | 12.1, 6.4, 6.7 | 2.0 to 2.2 |
| 5,000 gateways of `platform` | 21.5 | 34.3, 36.5, 35.5 | 1.16; 1.23, 1.16, 1.21 | 11.3, 10.0, 8.4 | 1.1 to 1.2 |

The options were `--lead 20 --power-cut-after=-19 --power-cut-duration 24`, or -19.5 and 24.5. In the dense runs, standby gateways reported 6 to 18 s after a round instead of 30 to 90, to shorten them.
The sliced round is 5.5 s above the limit. After 30 s of failures, a gateway retries every 3 s and a sensor polls as rarely, and 99% were connected 6 s after the first owner. Shorter delays would cost every long outage bytes and energy.

## 40,000 first copies

The pacer sends at 90% of the link, of which headers take 5%, so 84 GB need 255 s. At full size on separate machines it took 286 s, with no change of owner. The goal of 260 s needed fewer bytes.
The byte that has a float's sign and exponent compresses to a third, and the others not at all, so a copy shrinks to 83.7% without loss. Pieces of 16 KiB are compressed once and shared. A sliced gateway's scattered blocks share no piece, and stay uncompressed.

| 99% hold version 0, s; no run had a change of owner | before | after, uncompressed | after |
| --- | --- | --- | --- |
| 40,000 gateways on separate machines, with their connection; one run each | | 286 | 247 |
| 2,500 gateways at 125 Mbit/s, limited by a router; by the machine. Five runs shared the cores | 156; 158 | 156; 149 | 145; 130 |
| the same at 250 Mbit/s, with a router, each alone. The bytes need 56 s, or 47 s compressed | | 75.3 | 60.6 |
| 975 sliced gateways at 20 Mbit/s, whose bytes need 46 s | 68.6 | | 69.5 |

In the scaled runs, the last gateways are those whose own link needs up to 28 s.

## Half of the fleet returns

`--return-after 0` restarts every second farm at the opening, with version 0. They took part in the earlier rounds, so the cohort is sized for them, and half of it is missing when the offers are made.

We expected the steps to be the problem. The main cost was that a sensor that checked in before its gateway had a status made a report due, so every returning gateway joined the round.
Now it stands by. It also counts its link as idle, and so asks for large parts, and the cohort's requests overtake its own in the pacer. These two were not measured alone.

| fleet | versions behind | healthy, s | before the standby fix, s | after it, s |
| --- | --- | --- | --- | --- |
| `platform` on separate machines, one run each | 5; 3 | 23.6; 23.7 | 87.3, with 5.3 million check-ins | 33.2, with 0.23 million |
| 5,000 of its gateways, scaled (55c2725a) | 5, 6, 7 | 21.3 | | 30.6, 32.2, 34.3 |
| the same without waiting for the deferred reports, returning at 0, 0 and 12 s | 4, 5, 6 | 17 to 24 | 33.9, 37.5, 48.4 | 33.5, 36.9, 40.1 |
| 340,000 sliced sensors, scaled | 5 | 47.6 | | 54.7 |

With the source from before, one scaled round that was three versions behind took 37.6 s against 20.9, with 92 CPU-seconds against 60 to 64 now.

## Not settled

- [At full size](overload-at-full-size.md), the replicas are ready after 30.3 s, against a goal of 30. The order of the start improved the round, but not that time.
  In an earlier run, the workers took 13 s from their start to the first claim. A catch-up verifies the two newest rounds' blobs; its share is not isolated.
- Most rows have fewer than three runs of the earlier source, and the scaled dense reconnections ran only behind routers, the sliced ones only with the limit on the machine.
- With `--incompressible`, a scaled kill took 78 s, at the pacer's full rate: one of two survivors had two of the three partitions. Gateways read from their owner, so links are only as balanced as partitions.
- The simulator's gateways neither expect the next arc nor wait longer at an opening.

## One budget per process

After a power cut at full size, a commit of one report took 2 to 7 s. Each of a process's three ports had its own budget of half the loop's other time, and counted the other ports' handshakes as such. So, by calculation, all grow to their limit of 20 ms.
They now share one queue, and a fifth. With 10,000 gateways and nine partitions on three cores, two runs each:

| budget | half of the gateways connected, s | round, s | longest wait, s |
| --- | --- | --- | --- |
| per port | 11.6, 11.5 | 32.3, 31.4 | 12.6, 4.5 |
| per process | 10.4, 8.5 | 29.2, 31.5 | 3.8, 9.6 |

One run of each at full size gave 78 and 85 s. The hypervisor withheld a fifth to a half of the replicas' time, so only the first column shows a gain.

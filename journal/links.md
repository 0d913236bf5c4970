# A million sensors on 1 Gbit/s links

By averages the bytes fit: 360 Mbit/s. `--link-mbps 1000` tests that with network namespaces and one FIFO of 20 ms per direction, with real processes on a 32-core machine.
It showed that 2,500 simultaneous model replies per link do not fit. Second rounds, one run each:

| model replies | round delay | delay fraction | slowest check-in | takeovers without a fault |
| --- | --- | --- | --- | --- |
| all at once (6ea07e1) | 57.5 s | 17.9% | 88 s | 2 |
| paced, and no probes during a fetch (99bf2a7) | 54.9 s | 6.6% | 6.4 s | 0 |

A fixed rate would slow faster links, and a fixed number of concurrent replies would let slow gateways block the others. Neither was built. A worker starts a reply when
one of its last eight is acknowledged, or when its share of 720 Mbit/s is due. The cost: with a faster link and only slow gateways, that share is the limit.
Fetches by POST are not paced.

The first pacer was one FIFO. A gateway with four unread streams delayed another farm's fetch by 20.9 s. With round-robin by gateway it takes 0.04 s.

# Versions as steps: storage, fetching and pacing

Gateways fetched float32 blocks in one reply. On `cellular` that took a minute, a break restarted it, and every decision
waited behind it. Replicas stored 73 GB of versions a year. Unless marked as simulated, figures are from real processes
on a 32-core machine.

| from publishing until 99% of the gateways hold the version | 7053786 | with steps |
| --- | --- | --- |
| `demo cellular --rounds 1 --time-scale 1`, seeds 11, 12, 13 (ac7310c) | 65.0, 40.9, 79.5 s | 3.0, 3.1, 4.6 s |
| `cellular`, simulated, which gives no credit for compression (0c5cc0c) | 65 s | 9.2 s |
| `wake_storm.py --sensors 1000000 --cores 8 --link-mbps 1000 --rounds 1`, alternating (69d0944) | 8.63, 8.56, 8.58 s | 3.84, 2.29, 1.85 s |

The machine was overloaded during three of the `cellular` runs, which published late (75 and 154 s with steps, 81 s without).
Seed 11 published after 50.9 s and 50.2 s.

**Miss:** the goal at a million sensors is 1.5 s. The links need about 0.3 s. The last 1% of the gateways finish within
4 ms, which suggests that the generator's saturated event loops, with 940 gateways each, set the time. Adding a whole
step without copying the blocks then cut a fetch's client CPU from about 0.9 to 0.5 ms on a 2-core machine; the run was not repeated.

## Storage

A version's blob holds its step and its predecessor, and every 64th also a copy. The copies cost 1.15 GB a year; one
every 16 versions would cost 4.6 GB, more than the steps' 3.1 GB. Pruning keeps the steps back to a copy. Writing a new
copy instead would have needed a second way to find a version's blob, because round records are immutable.

## Fetching

| option | outcome |
| --- | --- |
| fragments with priority on the replica's end of the stream | not built: TCP still fills the modem's buffer, where no priority applies |
| a second connection | not built: the same buffer, and one more TLS handshake |
| the gateway asks for as much as its link carries in a bounded time | chosen; it also gives resumption without state on a replica |

A block list costs one byte per block as gaps, against about 45 for its step. A list registered with the replica would
save that byte, but only that replica could answer.

- **Failed:** the first window was rounded down to whole requests and blocks. With a round trip over 0.5 s and any jitter,
  that cancelled its growth: 200 KB took 56 s on a 512 kbit/s link in a virtual-time test, and a real `cellular` round published after
  164 s. The test had no jitter. Rounded up, the same copy takes 11 s.
- **Failed:** 300 dense gateways that fetched during a round slowed the replica, which shrank their requests to 1 KiB and
  slowed it further. A request now never shrinks within a fetch. The cost: if the link slows during a fetch, one request's delay grows with it.

## Pacing

The old rule started a reply when an earlier one was acknowledged, and at 720 Mbit/s at least. Without that floor, slow
gateways would block the rest; with it, any slower link overflows.

| signal | outcome |
| --- | --- |
| loss, with additive increase | not built: mobile links lose packets whatever the replica does |
| the total delivery rate | not built: with only slow gateways it grows once per transfer time |
| packets waiting for the machine's own interface (`SO_MEMINFO`) | chosen: immediate, and blind to a gateway's own link. It cannot see a bottleneck in a router or a hypervisor, for which [a rate was added](serving-versions.md) |

With `--sensors 100000 --link-mbps 100 --precision-bits 32`, one run on an overloaded machine sent the version in 13 s
without a takeover. `benchmarks/alternatives/unpaced_fetches` turns the pacer off. That run was not completed, so what the
pacer gains by itself at 4 bits is unknown.

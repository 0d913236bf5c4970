# Slow disks on all replicas

## Problem

In the independent test of the alerts, every fsync of three replicas took 350 ms, and no round published until that ended. `JoulefedPartitionUnowned` fired, and `JoulefedCommitsSlow` did not.
The fault model tolerates slow disks only while the others are a majority, but stated no limit.

## Measurements

Real processes on shared, busy cores, with `strace` delaying each fsync. One gateway, two sensors, and one or two partitions. Each figure is a round's delay.

| fsync | deadline | release 0.3.0 | now |
| --- | --- | --- | --- |
| 100 ms | 8 s | not run | 2 to 3 s |
| 350 ms | 8 s | abandoned | abandoned |
| 350 ms | 29 s | 4 to 8 s | 10 to 11 s |
| 350 ms, with an etcd election | 29 s | 5 to 17 s | 18 s, 25 s, abandoned |
| 350 ms | 119 s | not run | 9 and 15 s |
| 600 ms | 119 s | 26 and 44 s | 51 s |
| 900 ms | 119 s | 36, 37 and 94 s | abandoned in both runs |
| 900 ms | 299 s | not run | 224 s |
| 900 ms on one replica | 119 s | not run | 1 s |

In every run, all replicas were ready within 3 s of the delay's end.

## Cause

The first run's deadline was 8 s. A round needs several commits in sequence, and each waits for the fsyncs of a blob and of etcd's log. An election that the test forced at 350 ms ended within 8 s.
At 900 ms, reads of etcd also took up to 8 s, and the gateway logged `backhaul_down`. [The witness](etcd-witnesses.md) adds such a read to each read and swap, which release 0.3.0 did not.

The alerts were not run again. By its rule, `JoulefedPartitionUnowned` counts an owner only if its metadata is under 10 s old. `JoulefedCommitsSlow` counts only finished commits of gateways' requests, and these rounds had no check-ins.

## Options

One run each, at 900 ms with a deadline of 119 s.

| option | result |
| --- | --- |
| no witness | 44 s. Rejected: one etcd member could again serve an old version. |
| a fixed timeout of 8 s for etcd's requests | abandoned |
| `failover_timeout_s = 15` | 19 and 43 s, probably because fewer heartbeats keep etcd's disk busy. Not the default, since every failover would take that long. |

The code is unchanged. The fault model and the guide to the alerts state the limit.

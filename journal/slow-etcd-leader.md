# A slow etcd leader

## Problem

Fault schedule 24 lets one replica run for 20 ms of every 520. When it led etcd, its pauses were below the election timeout, and each request took
two or three of them. The two healthy replicas logged 202 and 197 timeouts in 120 s, and a 60 s round got 69 of 100 updates. The fixed timeout
of 1 s had turned a latency just above it into an outage. We first blamed the schedule's 5 s deadline; it failed with 60 s too.

## Options

| option | verdict |
| --- | --- |
| a longer fixed timeout | A proposal to a dead leader is dropped silently, so every failover would take that much longer. |
| doubling after each timeout | The second attempt of a failover often starts before the election has ended, and would wait 2 s. |
| three times the mean latency, from 1 to 8 s | Used in release 0.2.0. It counted a timeout as a latency, so a third timeout, or a second on a loaded machine, raised it. |
| twice the second-highest of the last eight latencies | Chosen. A sampled request stays open for 8 s after its caller has given up, and counts only if it succeeds. A dropped proposal never does, and a read that waits for an election is one sample. |
| moving the leadership | Chosen too, because swaps of 1.5 s are close to the failover timeout. A supervisor compares the members' status latencies only after a slow read, so a healthy cluster pays one read per replica every 2 s. |

At first every request entered the mean, so the four concurrent timeouts of an election raised the timeout to 1.4 s, and eight to 2.2 s (computed).
Now one request at a time is sampled. It is chosen at its start: sampling whichever ends first would never see a slow swap among fast reads.

The two changes were not measured separately.

The [speed tests](slow-replicas.md) have since replaced the comparison of status latencies: the slow member's own supervisor now moves the leadership.

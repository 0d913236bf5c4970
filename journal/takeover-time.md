# What a fault adds to a round

The goal is a round of a million sensors in 51 s when the leader is killed, frozen or cut off, in the storm or at the quorum. All figures are from real processes with `wake_storm.py`.
Those before "Results" are single rounds at half scale (500,000 sensors, one core per replica, 500 Mbit/s) on a 32-core machine whose other cores were busy, where the same round
took 57 to 92 CPU-seconds. We logged each claim, slow commit and slow etcd request, and counted the gateways' requests, probes and moves per quarter of a second.

## Causes

At 8bec0c9, third and later rounds, with the leader also leading etcd:

| fault | round, s | where the time went |
| --- | --- | --- |
| freeze at the quorum | 53.1 | The takeover at 2.0 s, the close at 2.6, the publication at 3.4, the last fetch at 5.0. etcd had its new leader at 1.1 s. |
| kill at the quorum | 53.5 | The same, with the takeover at 1.9 s. |
| cut at the quorum | 52.4 | The gateways moved after 1.0 to 2.5 s. |
| freeze just after the publication | 52.8 | The frozen replica's gateways moved at the takeover, at 1.7 s. The stall of 72 s (`quiet-cluster.md`) is gone. |
| freeze at 15 s | 55.3 | Nothing at the fault. At the end, one survivor's event loop had two partitions' batches, reports and fetches. |
| kill at 15 s, return at 25 s | 54.6 | The same. The slowest wait was 12.7 s. |

**Wrong guess: the returning replica caused the long waits.** They began six seconds before its return, and the freeze had them too (9.4 s). All gateways sent a report
within the same second, with 280,000 check-ins. The queues reached their limit, and the survivors took 8 s to drain them. No sensor with an offer waits for such a report. The return itself
cost two repeated commits per partition.

The gateways also all reported one second after the round's target time. A healthy round has been published by then. A late one has not, so every delay of over a second cost
a further 1.2 to 1.7 s.

## The takeover

| option | result |
| --- | --- |
| A shorter timeout | Not built. A busy owner's heartbeat thread alone may take 1.0 s. |
| Taking over when etcd's term changes | Not built. It helps only if the owner also led etcd. |
| Probing the owner's supervisor once a heartbeat is overdue, and halving the timeout if it is silent too (chosen) | Claims at 1.14, 1.26 and 1.30 s after the fault, against 1.71, 1.94, 2.04 and 2.16. The election is now the bound. |
| Failing a request at the first watch event of a new term (chosen, measured with the probe) | Dropped swaps ended after 0.63 to 0.96 s instead of 1.0. A claim waits behind its process's swap, so this gained 0.04 to 0.37 s. |

The probe counts 30 iterations of the standby's event loop as well as 0.3 s, so a busy standby does not mistake its own delay for the owner's. `distant_replicas.py`, with 25 ms each way and
45 modelled losses, had no takeover.

## After the takeover

- A freeze costs about 0.9 s more than a kill. After a kill, the gateways resend during the election, while the survivors are idle. After a freeze, they resend at the takeover.
- In the slowest round (56.1 s), gateways sent 7,000 probes in four seconds, most of them to the process that the round was waiting for. The gaps between probes now triple instead of doubling.
  That was not measured alone.
- By reading: a new leader could ask the failed replica for the sums of its other partition, just before that was claimed, and would then wait 2 s and read the log. A takeover now restarts the collection.
- A standby could tell all its gateways to test their primary once some have moved to it. Not built: at the quorum nearly every gateway has a batch in flight, so each notices a cut within 2.5 s by itself.

## A process for the standby partitions

After a failure, one event loop serves two partitions while another core serves one. A further process per replica, for all standby partitions, would let three owners share two cores.
We imitated that at half scale on e5b05be, with both survivors on the same two cores: `assign_partitions` returned the preferred partition and the rest as two groups.
Two freezes at the quorum took 52.0 and 52.8 s, and a return 53.7 s. Earlier commits had given 51.9 to 56.1 s at the quorum, and 54.6 s for a return. The gain was within the noise, and a process costs 80 MB,
so it was not adopted. The burst of reports was still there, and may have hidden a gain.

## Results

`docs/performance.md` has the rounds at 70f3ccc. That commit also keeps reports away from the target time, commits the quorum's batches first, and answers held fetches together. These changes were
measured only together. The slowest wait of a round with a return fell from 12.7 to 3.0 s. The half-scale rows are from two runs, of which the second (both cuts, the return and the kill at 15 s) kept its data in memory,
because other programs had filled the disk. The full disk voided one more round of the first: a cut at the quorum, with 51.2 s and five claims after failed writes.

Three of seven half-scale rounds miss 51 s, and five miss 2.5 s from the quorum. The traces of a kill and a freeze at the quorum give the same parts:

| part | s |
| --- | --- |
| until the claim; etcd's election takes 0.8 s | 0.9; 1.4 |
| until the close: the successor's event loop reads 1,236 gateways' resent requests, and commits two partitions' batches | 1.3; 1.1 |
| until the publication | 0.5; 0.4 |
| until the last fetch: that loop serves 2,500 gateways, and the other survivor, with 1,250, ends up to 1 s sooner | 1.9; 2.0 |

The three freezes at a million miss both goals. Other benchmarks ran on the same cores, and that run was not traced, so its causes are not isolated. Sending the version took 3.3 to 4.5 s.
Its largest replica grew from 2.0 to 3.2 GB over the freezes. That commit still kept the planner's old snapshots until a garbage collection, which fc0d48f fixed; the run was not repeated.

On overloaded cores, `distant_replicas.py` once had 13 takeovers, and we suspected the probe. Two clusters and four busy loops on one core then gave 10 claims with the probe and 9 without it, in 160 s.
No owner logged that another had taken its head.

## Separate machines

The question is whether the gains survive real latency, separate disks and a returning replica. One machine cannot answer it: its replicas share a disk, and its kernel could not delay packets.
A million sensors take the generator up to 420 CPU-seconds a round, so `separate_machines.py` spreads it over several machines.
It has run only on one machine, with two shards, three replicas and 2,000 sensors. The question is to be asked once one machine meets the goals, so it is still open.

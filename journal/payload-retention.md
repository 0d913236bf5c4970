# Payloads apart from decisions, and a quota that follows the disk

A segment held its batches, and a round expired whole. The default quota thus held three dense rounds of a million sensors, receipts included. A quota above the disk's size filled the disk.
The figures are from real processes on three cores of a busy 32-core machine; [the close](closing-cost.md) describes the benchmark.

## Where the batches go

3,750 batches of 63 kB in 20 s, one run each:

| design | CPU per batch, ms | on each replica at the publication, MB | can expire first |
| --- | --- | --- | --- |
| inside the segment | 4.8 | 252 | no |
| one blob per batch | 10.8 | | yes |
| one blob per commit, to all replicas | 5.3 | 252 | yes |
| one blob per commit, to a majority (chosen) | 5.1, 5.8 | 168 | yes |

The payload and its segment are written at once, so a commit still waits for one fsync. A commit with at most 16 KiB of batches keeps them inline. A higher limit would turn single dense batches into decisions.

The majority is the owner and its first successor, which therefore reads a takeover's payloads from its own disk. A replica's link carries two thirds of the round's payloads instead of all, and repair makes the third copy afterwards.
Staging used to stay with whichever peer had last been faster. That would leave the successor without copies after one slow write. Now a hedge that wins sends every write to all replicas for 10 s.

## Committing sums

The owner could replicate one float32 sum per commit instead of its batches. `alternatives/committed_sums.py` computes both from the same logs:

| round | batches per commit | batches, MB | compressed sums, MB | the successors' CPU for all partitions: batches; sums, s |
| --- | --- | --- | --- | --- |
| Hulda, dense | 11 | 19 | 45 | 0.6; 0.1 |
| 7,500 batches in 40 s | 15 | 484 | 946 | 11.2; 1.6 |
| 7,500 at once | 59 | 484 | 239 | 12.0; 0.5 |

Sums save bytes only above 30 batches per commit, which takes an overloaded owner. They would shorten a takeover sevenfold, for 2.4 s more on the owners. But a farm's correction and the audit's validation need the batches,
so they would come on top. Rejected.

## Floors

Each tier has a floor in the partition's head. Those of the payloads and the decisions are not in the log's position, so any swap can raise them: the payloads' during a round, and both before the checkpoint that may need the space.
A head of an earlier release has one floor, which applies to all tiers. Its segments contain their batches, and expire as decisions.

- In strict order, a fleet whose decisions fill the quota would keep no payload, and could never audit a version. So the newest round's payloads outlast old decisions, up to a quarter of the quota.
- Receipts from before a growth name sensors by the parent's indexes, which were in a checkpoint, and would have expired with the decisions. A split now stores that registry as receipts.
- A replica applied floors only after its catch-up, which could need the very space. It now polls them meanwhile.
- The order holds per partition. One that exceeds its equal share can lose decisions while another still has payloads.

## Disks

Every reply to a peer's write states the free space and the log's size there, so nothing is added to etcd.

| option | why not |
| --- | --- |
| each replica deletes for itself | repair would copy the blobs back, and could not tell expired from lost |
| the smallest disk decides everything | one disk that another program fills for a minute would erase the cluster's receipts |
| a fixed reserve | on a small or shared disk it exceeds the free space, and leaves no log |
| the smallest usable disk decides for payloads and decisions, and the majority for receipts (chosen) | |

A refused payload defers its batches, and the owner stays: a successor would find the same disks. A round whose payloads alone exceed the disk is abandoned.

## Results

Dense Hulda (`wake_storm.py`, 40,000 sensors on 300 gateways, `slice_bytes = 2097152`) stored this in its second round: 19.0 MB of payloads, 3.1 MB of segments, a checkpoint of 6.1 MB, and 43 kB of receipts.
Times 672, that is 19.0 GB of the quota's 21.5 GB, so the whole week fits, and its receipts take 29 MB. That is an extrapolation. With larger or more batches only payloads expire, since the decisions take 6.2 GB.

| `closing_cost.py`, with the default quota | least free space | result |
| --- | --- | --- |
| a pilot on a tmpfs of 300 MiB; 672 rounds of 20 dense batches, 0.9 GB | 120 MB | round 1's retry gets its receipt; the audit checks 672 rounds, and recomputes the last 55 versions |
| one of three replicas on a tmpfs of 600 MiB; 40 rounds of 600, 1.5 GB | 218 MiB | the same for 40 rounds and 3 versions; no takeover, and no deferred batch |

`fault_schedules.py --dense` ran 12 schedules, in which 100 versions lost their payloads to the quota. Eleven passed. In one that added replicas, the checker missed copies of two early rounds' payloads on the new members:
it did not know that a payload can expire before its receipt. That seed passes under the default quota, and the checker now reads the floor.

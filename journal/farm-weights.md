# A farm's share of each block

The limit was on a farm's share of a version's total weight. With Hulda's slices that protects only block 0. In a generated round of 300 farms with 33 updates each,
on block 0 and three random blocks of 2,047, one farm declared weight 1,000 instead of 32. It had 9.5% of the total, so nothing was scaled, but a median of 71% and up to 86% of its other 96 blocks.

## The rule

| option | why not |
| --- | --- |
| Cap a farm's mean weight at a multiple of the median | A batch may give every block its members' whole weight, and the coordinator does not know the slices. |
| Per block, allow the farm's share of the block's updates | That share would come from the same declared weights. |
| Per block, allow only an equal share or a third | Two honest farms would always weigh the same, whatever their numbers of observations. |
| Per block, `max(1/3, 2/n)` of the `n` farms that train it, or the farm's share of the round's updates (chosen) | |

With `n` taken literally, three farms that supply a round of a larger fleet could each have two thirds of a dense model. So a block that every farm of the round trains counts all connected farms,
and a dense model's versions are as before.

In that round the rule scales all 96 blocks of the liar. Without a liar it scales none at equal weights, and 21 of 2,048 blocks with weights drawn from 1 to 49.

## The cost

A table of farms by blocks would be 123 MB at 7,500 farms, all sent to the leader. No limit is below a third, so only a block's two heaviest farms can be scaled. An owner keeps 12 bytes per block
of each batch, and sends those two: 164 kB per partition. The leader reads a partition's segments again only if one of its farms is scaled.

Some block is scaled in most honest rounds, so that read is now the usual path. At 40,000 sensors (`wake_storm.py`, real processes, 8 cores of a 32-core machine, one run), the time from quorum to publication was still 0.11 s.
But in a fault schedule that stages every batch, a leader with 4% of a CPU took 90 s: it awaited every staged batch of every farm in turn. It now reads only the scaled farms' batches, and reads partitions, and the batches
of a segment, concurrently. Keeping the batches in the owners' memory would avoid the read, at about 15 MB per partition and a second request.

## Later

A farm chooses its blocks, so it also chose `n`. The limit now [follows from the connected farms](bug-lying-farm-dominates-two-farm-block.md).

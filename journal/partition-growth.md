# Raising the partition count

## Problem

The partition count was fixed at `cluster init`. A fleet that outgrew it needed a restore, which loses the budgets and receipts, and new bundles for all gateways.

## Options

Only the last was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| any new count | Farms move between all pairs of partitions, so ledgers with different round histories must be merged. |
| a table from farm to partition | Gateways of 0.2.0 hash the farm's id, and the table would grow with the fleet. |
| the command divides the checkpoints, and then swaps all heads | Partitions must stop committing meanwhile, so a command that dies leaves them frozen. The workers that store the new blobs do not run yet. |
| **a multiple of the count; each new head starts as a copy of its parent's** | chosen |

The swap moves no data, so it is atomic and short. Each owner then drops the farms that are not its own, in a checkpoint. A crash at any step is an ordinary failover.

## Details

- Freeing the other farms' rows would keep the old receipts and the estimates valid, but every partition would keep its parent's size. So rows are renumbered. The selector starts without estimates,
  and a retry of an earlier batch finds its sensors in the last checkpoint before the split. Rewriting a week of receipts was the alternative.
- The count cannot fall again, and a replica whose new port is taken cannot start its workers. So each replica first listens on its new ports, and the command connects to them.
- The count only multiplies, so a cluster with more than 32 partitions cannot grow.

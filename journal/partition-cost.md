# The CPU time and memory of one partition

## Problem

A million sensors cost 80 to 92 CPU-seconds a round and 1.9 GB per replica. The aim was to halve what a partition needs of both, apart from the selector. Neither was reached.

## Method

`benchmarks/partition_cost.py --rounds 3` replays one trace of 170,000 sensors as the owner and as the standby: real code in one process, with modelled sensors. Figures are of the third round.
The 32-core machine was busy, and the unchanged selector took 1.7 to 3.2 s for the same work. So building and applying segments is also given as a multiple of the selector's time in the same run.
Memory is what `tracemalloc` counts, which includes pages that are never touched and omits the heap's free pages.

## Changes

Each row adds one change. The first four give byte-identical replies.

| | build and apply, s | over the selector | checkpoint, s | standby, s | owner, MB: kept; peak | standby, MB |
| --- | --- | --- | --- | --- | --- | --- |
| before (b0532a4) | 3.19, 3.28, 2.85 | 1.45, 1.47, 1.26 | 0.32 to 0.35 | 0.34 to 0.35 | 161; 312 | 130; 183 |
| keep the trial (7613266) | 2.14, 2.22, 3.13 | 1.27, 1.27, 1.31 | 0.30 to 0.35 | 0.31 to 0.55 | | |
| compress by column, and drop the batches at the round's end (352293a) | 2.88, 2.72, 3.28 | 1.21, 1.25, 1.32 | 0.24 to 0.32 | 0.46 to 0.52 | 147; 243 | 118; 148 |
| keep small farms' ids encoded | 3.06, 3.03, 3.68 | 1.46, 1.53, 1.54 | 0.23 to 0.28 | 0.35 to 0.44 | 141; 237 | 101; 131 |
| 8f8e734: reports packed in one pass, flat offers, and others | 2.09, 2.04, 2.44 | 0.86, 0.93, 0.77 | 0.23 to 0.27 | 0.39 to 0.77 | | |

All work outside the selector, with decoding, replies and the standby, fell from 4.5, 4.6 and 4.1 s to 4.0, 3.8 and 4.1 s: by a tenth, or by a fifth relative to the selector.
Encoding the replies rose from 0.2 to 0.5 s in the last row. The standby did not gain and may have lost. Neither was isolated.

- **The trial.** The owner saved whole rows, recorded, restored, decompressed its own plan and recorded again. Now each write logs only the values that it replaces, and a successful commit keeps them.
  The price: during a commit, an operator's query can see reports that are then undone. It never sees an uncommitted job.
  A redo log would avoid that, but needs two gathers and three scatters per column instead of one each, so it was not built.
- **Checkpoints.** The owner held the ledger, its encoding and the compressor's buffer at once. The standby copied the compressed ledger without reading it.
- **Encoded ids** first cost a fifth more time, because each of four passes over the requests decoded the farm again. With one pass, the difference is within the noise (0.86, 0.89 and 0.86 with dicts),
  and a checkpoint takes 0.1 s less. The owner gains only 6 MB, since it keeps a list of the ids for its offers. A farm of over 1,000 sensors keeps its dict.
- **Finding offers by farm** removed the ledger's costliest pass over all sensors from a commit. The median small commit, selector included, still takes 7 to 13 ms: no measurable gain.

## Wrong guesses

- NumPy's gathers were thought to dominate. In the first profile, of 5.5 s, the ledger's two recordings and the undo took 0.5 s. Converting Python objects to columns and back took 1.7 s, and update batches 0.7 s.
- `column.take(rows)` is only 15% faster than `column[rows]`, and `put` is three times slower than an assignment. Only for 2-D columns does `put` on opaque rows win: 23 against 82 µs.
- The first benchmark committed a whole burst of reports at once. That set the owner's peak, 300 MB, and hid the checkpoint's gain.

## Left

The columns take 513 bytes a sensor, 87 MB here, and none was narrowed. Energies and profiles must stay float64, or the guard, the profile's tag and the gateway would disagree.
Round ids would save 40 bytes as 32-bit integers, but a restore raises them with the cluster's age, so they would need widening at run time.
Sharing equal profiles would save up to 76 bytes, and changes every reader. The owner's remaining 96 MB of temporaries were not attributed.

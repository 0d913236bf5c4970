# Dense updates stay in bounded memory

## Problem

Release 0.4.0 wrote every update to `outbox.sqlite` as float32, and sealed batches by reading them back. Finished updates queued in memory while a
commit ran, and the next commit took them all, with a second copy in SQLite's cache. So memory grew whenever jobs finished faster than the card
committed. The default model size also wrote about 7 GB a day to an SD card.

## Options

The obstacle is a refusal that names only some members of a batch. The others are then summed again, which needs each update by itself.

| option | memory | card | cost |
| --- | --- | --- | --- |
| Block the jobs until the commit ends | bounded | unchanged | The card's speed limits the round. Not built |
| One running sum | one update | the batch | Any refused member loses the whole batch, also for small slices. Not built |
| Keep each update at 8 bits | a quarter, but still growing | the batch | A second rounding. Not built |
| Train the remaining jobs again | one update | the batch | Impossible for local jobs. Not built |
| **Separate updates up to 64 MiB, then one partial sum** | bounded | the batch, and updates up to 16 kB | See below |

The pool is `gateway/store/update_pool.py`. A refused member of the partial sum loses the others in it, which the gateway reports so that the planner
replaces them. That needs more than 32 dense updates of the default size in one round, and a refusal other than `late`.
A restart loses the large updates that are in no batch yet, as it loses running jobs. No promise covers them before their receipt.
The built-in model's updates have 4 kB and are stored as before. The schema is unchanged, and a start reads an older file's dense updates one at a time.

## Result

One gateway and one replica as real processes on three shared cores, with a model of 4,194,304 parameters, until the first version. One run each.
Memory is the gateway's peak without its trainer processes. Writes are `write_bytes` of `/proc`, and include two copies of the model, 32 MiB.

| updates of 16 MiB | 0.4.0: peak, MiB | written, MB | now: peak, MiB | written, MB |
| --- | --- | --- | --- | --- |
| 18 | 636 | 1,268 | 406 | 38 |
| 60 | 1,544 | 3,011 | 585 (523 in another run) | 42 |
| 180 | not run | | 618 | 50 |

The new figures include the noise and the 1-bit coding, which also shrinks the stored batch. What remains was not profiled; the copies of the
four concurrent jobs and the float64 arrays of one sealing are of that size.

# Commands that need a gap between rounds

## Problem

`model rollback` and `cluster grow` run only while no round is in progress. The next round is announced halfway through the gap, and a round that lasts its whole period leaves none.
With a period and a deadline of 20 ms, the test of both commands failed. A fleet whose rounds are all slow is also the one that most needs a rollback.

## Options

| option | result |
| --- | --- |
| the client polls every 0.1 s | What `model rollback` did. It misses a shorter gap. |
| the replica waits for the round's end | What `cluster grow` did. It races the leader, which has nothing to write first. Removed. |
| the client pauses and resumes | Not built. An interrupted command would leave the cluster paused. |
| the leader performs a stored rollback | Not built. An unreadable old version would stop all rounds, and growth would need a second mechanism. |
| **`control.hold` delays the next announcement by 10 s** | Chosen. It serves both commands, ends by itself, and changes nothing if the gap is longer anyway. Either command ends it when it succeeds. |

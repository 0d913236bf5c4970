# Fewer batches

At 40,000 sensors, 10,000 updates went up in 10,002 batches: a gateway finishes about one job a second, and sealed four times a second.

| option | why not |
| --- | --- |
| a longer `batch_interval_s` | delays the quorum by as much |
| the gateway waits for its own running jobs | it cannot know which update completes the quorum |
| the gateway reports held updates, and is told when to send | the report costs about as much as a 4-bit batch, and a dead gateway's updates would count as arrived |
| the planner gives each job a time until which it may be held (chosen) | |

Only the last was built. The planner knows the hold, so it does not take a held update for a lost job. Simulated with a prototype of the planner's rule, in which held updates
arrive by a fraction of the expected round; each cell is the p99 publish delay in seconds, and applied updates per batch:

| scenario | no hold | 0.7 | 0.8 | 0.9 |
| --- | --- | --- | --- | --- |
| `hulda`, 12 rounds | 49.8; 1.0 | 49.8; 2.1 | 49.8; 2.7 | 49.8; 3.6 |
| `cellular` | 51.0; 1.0 | 51.0; 2.1 | 51.2; 2.7 | 51.0; 3.7 |
| `congested_farms` | 63.6; 1.0 | 64.5; 2.0 | 64.7; 2.6 | 68.1; 3.6 |
| `outages` | 120.0; 1.0 | 121.4; 2.3 | 120.1; 3.0 | 120.6; 4.1 |
| dense, 3 farms of 16, quorum 12 | 24.5; 0.8 | 24.3; 1.0 | 25.6; 1.1 | 25.6; 1.4 |

A small dense fleet gains little from holds. On a slow link it gains from the second rule: what waits behind a large upload is summed.

Updates used to reach the disk only inside a sealed batch. A hold of half a minute would have exposed them to a crash, and 60 dense ones take 126 MB. Each is now
stored on arrival, and a batch is summed from the disk, one update at a time.

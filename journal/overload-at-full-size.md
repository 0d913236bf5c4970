# Overload and storms at full size

## The question for separate machines

Scaled fleets on one 32-core machine leave three things open. A storm's cost follows the number of gateways, and 40,000 do not fit beside the replicas.
Links that are scaled to 10 or 50 Mbit/s keep the timeouts and the batch sizes of 1 Gbit/s. And the hypervisor withheld up to a quarter of that machine's time.
So: at full size, do a slow replica, a power cut, 40,000 first fetches, a returning half of the fleet and twice the links' load meet their goals, without a change of a healthy owner?

The same machines answer two further questions that need them: do four models fit one round of `platform`, and does four times the fleet on 12 machines take as long as a quarter of it on three?

## Method

`separate_machines.py` on shared virtual machines, as in [the first runs](platform-rounds.md): replicas with 1 Gbit/s, limited outside the machine, and generators of 8 cores. The hypervisor withheld 5 to 50% of their runnable time, and most in the last runs, when one Python loop took 44 to 98 ms, depending on the machine.
Every row is one run, and the source changed between runs. Delays are in seconds, until 99% of the gateways hold the version. Every published version matched the acknowledged updates.

## `platform`, on three replicas of 4 cores

| case | goal | results, oldest source first |
| --- | --- | --- |
| healthy, rounds 1 and 2 | 30 | 20.8, 23.6; 20.9, 23.7; 21.5, 24.8 |
| the leader killed after 9 s | 40 | **41.0** |
| the leader at 15% of its CPU, 5 s after the opening | 1.15 times that | **33.0**; **35.5** |
| the leader's link at 2%, from the same time | 1.15 times | **37.9**; **40.4**, with one healthy owner replaced |
| a power cut that ends 11 s after the opening: ready | 30 | 28.5; **31.9**; **30.3**; 27.2 |
| that round, and its jobs per update (healthy: 1.14) | | 57.6 with 2.2; 67.3 with 2.6; 51.9 with 1.3; 104 with 1.2 |
| half of the gateways return, several versions behind | twice a healthy round | **87.3**; 33.2 |
| 40,000 gateways fetch the whole model | 260, and no takeover | **286**; 247. No takeover in either |
| `--incompressible`, rounds 1 and 2 | 60 | 46.5, 48.5 |
| the same, with the leader killed after 9 s; at the publication | 75 | 72.4; 65.6 |
| `platform_four_models`, rounds 1 to 3 | 40 | 24.9, 26.4, 30.7 |
| the same, with the leader killed after 9 s | 50 | 46.0 |

- **A slow leader misses its goal, and cannot meet it with a slow link.** Two links need 7.5 s for the step instead of 5, which alone gives 26.5 s, or 1.12 times. The publication was another 7 to 13 s late.
  Batches that waited at the slow owner stayed unanswered until the hand-over, the planner replaced their jobs, and gateways sent 4,700 to 6,100 batches instead of 3,700.
- **The last power cut** came in the seventh round of its run, and the one of 51.9 s in the third, on the same source. The replicas answered 1.06 million check-ins instead of 263,000,
  took 629 CPU-seconds instead of 334, and grew to 4.1 GB. Half of the batches were acknowledged after 41 s, and the last after 90. The cause is not isolated.
- **The last source took 136 CPU-seconds** for a healthy second round, and the earlier ones 107 and 115. The machines explain most of that, as far as a smaller fleet shows.
  On one machine, side by side with two seeds, a fifth of `dense_million` took 6% more CPU than before admission, models, groups and speed tests were added. Its later rounds took the same 47 to 49 s,
  but its first took 54.9 and 55.6 s instead of 52.1 and 53.3. Which change did that is not isolated.
- **The first copy** shrank to 84% when it was compressed, so the links need 187 s instead of 224. They were 76% used until 99% of the gateways held it.
- **Four models** took 0.7, 0.6, 2.8 and, after the kill, 4.1 s from the sum of their quorums to the publication. Twice as many gateways sent a batch as with one model.

Where the time of the healthy round of 23.7 s went:

| | seconds | computing | incoming link | outgoing link |
| --- | --- | --- | --- | --- |
| until the last batch (half: 14.2; 90%: 17.1) and the publication | 18.2 | 31 to 33% | 8 to 9% | 5% |
| then until 99% hold the version (half: 21.2) | 5.5 | 31 to 33% | 1% | 84% |

A check-in waited 0.5 s at the median and an update 0.9 s. The last tenth of the batches came from farms with 2.4 times the sensors. The round took 107 CPU-seconds, and the deferred reports 84 more.

## More machines, with the same work on each

`dense_million --incompressible`, on replicas of 2 cores. In the last column, one machine of every group is killed after 25 s.

| machines | gateways | rounds 1, 2, 3 | CPU-seconds per machine, round 2 | written per machine, GB | a zone lost |
| --- | --- | --- | --- | --- | --- |
| 3 | 7,500 | 72.6, 60.1, 60.0 | 59 | 1.40 to 1.45 | |
| 12 | 30,000 | 83.7, 66.6, 81.5 | 69 | | 96.7 |
| 12 | 30,000 | 92.2, 68.3, 73.6 | 74 | 1.03 to 1.75 | 150 |
| 12 | 30,000 | 92.6, 95.3, 78.0 | 121 | 1.47 to 2.43 | 238 |
| 3, an hour after the first row | 7,500 | 86.8 | | | 80.3, with one machine of three |
| 7 | 7,500 | 134, 76.9 | 58 | 0.51 to 0.92 | |

The goals are 1.2 times the delay of three machines for 12, 1.5 times with a zone lost, and 60 s for 7. Three of the nine healthy rounds on 12 meet theirs, and no other round does.
The run on 7 says little: the hypervisor withheld 56 to 61% of three machines' time. It does show that the seventh machine belongs to no group, and idles.
In the second run on 12, five machines computed for 58 to 64% of the time and the others for 35 to 50%, for similar bytes. A round ends with its slowest partition, so more machines meet more slow ones.
After the zone's loss, the survivors' partitions were short of CPU and [their windows shrank](upload-admission.md#the-cores): gateways sent two batches each.
In the third run, a machine had also been found slow, at 23% of its peers' speed, so one machine served nearly a whole group. Gateways sent three batches each, and 8 healthy owners were replaced.
Every delay that splits a farm's updates costs another dense batch, which adds to the delay. [Traces](late-dense-rounds.md) later showed that this guess explained little.

## The first round of `dense_million`

It took 62.6, 63.0, 64.2, 69.3 and 75.1 s, against a goal of 55 and second rounds of 51.6 and 54.4. The simulator gives 53 s.
The registrations of a million sensors delay the first replies by 2 to 5 s, while the farms' channels are idle. The first plans have heard few gateways, so they forecast a round of over 320 s and accept long uploads:
the jobs' mean airtime was 1.17 s, against 0.88 s in the second round. The plan [now counts](first-round.md) the sensors that unheard gateways have declared.

# What each planner mechanism gains

Simulated, on seed 101 only, so differences under about 0.5 s are noise. Each variant in `benchmarks/alternatives/planner_variants.py`
removes or replaces one mechanism. Commands: `python benchmarks/planner_tables.py hulda_ablations --rounds 24 --seeds 101` (commit 31a29a4)
and `stress_ablations --seeds 101` (commit 1caec3d). Every round was published unless a row says otherwise.

| scenario | variant | p99 publish delay, s | J per update | other |
| --- | --- | --- | --- | --- |
| `hulda` | product | 47.5 | 0.707 | 52% of sensors covered in 24 rounds |
| | `first_come_first_served` | 85.6 | 1.713 | slower than `batch` (73) |
| | `replan_every_batch` | 46.8 | 0.704 | five times the planning CPU |
| | `no_standby` | 50.8 | 4.112 | 4 of 24 published |
| | `no_fairness` | 47.2 | 0.668 | 36% covered |
| | `no_idle_bonus` | 47.8 | 0.700 | |
| | `no_deferral` | 47.3 | 0.715 | |
| | `no_quorum_margin` | 47.4 | 0.703 | |
| | `sixteen_partitions` | 48.6 | 0.711 | |
| `hulda`, 50% quorum | product | 138.8 | 1.304 | |
| | `immediate_uploads` | 162.4 | 1.318 | local jobs wait behind queued offloads |
| | `no_straggler_margin` | 147.7 | 1.240 | |
| | `four_partitions` | 140.0 | 1.289 | |
| `stale_energy` | product | 148.5 | 2.602 | brown-outs in 0.19% of jobs |
| | `no_drain_model` | 130.2 | 2.642 | 1.96% |
| `loss_jumps` | product | 93.7 | 0.788 | |
| | `fixed_success_rates` | 121.3 | 0.781 | |
| | `no_standby` | 224.1 | 3.688 | 21 of 96 published |
| `outages` | product | 114.4 | 0.797 | |
| | `no_outage_detection` | 145.2 | 0.796 | |
| | `no_standby` | 292.1 | 2.753 | 29 of 96 published |
| `slow_links` | product | 100.9 | 1.044 | |
| | `no_backhaul_model` | 100.9 | 1.043 | |
| `herding` | product | 45.1 | 0.198 | oscillation 0.039 |
| | `nearest_gateway` | 45.1 | 0.196 | 0.040 |
| `tiny` | product | 35.1 | 3.132 | |
| | `no_quorum_margin` | 34.0 | 2.584 | |
| | `no_standby` | 35.3 | 3.032 | |
| | `energy_penalty` | 35.6 | 2.762 | |

The ranking against sensors still to come is the main gain. Starting early without it is worse than waiting.
`no_standby` overstates that mechanism, because the small margin and the deferral both rely on polls.

Five mechanisms gain little or nothing here:

- The quorum margin costs 21% more energy on `tiny` for no gain. On another 12-sensor fleet it cut the p99 from 32 to 27 s
  ([planner.md](planner.md)), and it is meant for rounds in which a top-up is a local job of minutes. A margin that follows the cost of a top-up would be better.
- The idle bonus is within noise.
- Deferral gains on small fleets: 57 to 54 s on 600 sensors.
- The backhaul model gains only with dense slices: 1,407 jobs down to about 620.
- Rendezvous hashing adds nothing to `incremental` on `herding`, where admission against live queues already prevents herding.

## Reusing gateway slots

Unlimited capacity bounds what reuse within a round could gain.

| quorum | p99 publish delay, s | J per update | most jobs on a gateway |
| --- | --- | --- | --- |
| 25% | 47.5 to 47.5 | 0.707 to 0.708 | 52 |
| 50% | 138.8 to 116.7 | 1.304 to 1.156 | 131 |

At 25% the cores bind before the 60 slots do. At 50% reuse could save 16% of the delay and 11% of the energy. We did not build it:
an operator gets the same by declaring a higher capacity, and the promise remains a plain count.

## The forecast with prices

The tables above are of the release's forecast. These figures are from tuning between commits 0d15e87 and c2571b5, each against the code of its moment, as means over two to four seeds.
Delays are the p99 of the publish delay. "Solar" is 1,600 sensors for two days with `min_quorum`, and "sweep" the rounds published in scenarios 0 to 149 at `batch_interval_s = 1`.

| mechanism | with | without | outcome |
| --- | --- | --- | --- |
| idle bonus, 8,000 sensors | 48.2 s, 0.747 J | 49.4 s, 0.741 J | deleted on the old evidence, then restored for each gateway's best sensor only: given to a whole batch, it voided the ranking |
| deferral, 600 sensors | 51.0 s, 0.722 J | 51.9 s, 0.740 J | kept |
| straggler margin, 50% quorum | 139 s, 1.30 J | 170 s, 1.23 J | kept |
| margin of 3 against 2 standard deviations, `tiny` | 29.1 s, 2.26 J | 29.3 s, 2.08 J | 2.5 |
| backhaul rate and first-update latency against a mean lateness, `congested_farms` | 70.1 s | 64.9 s | deleted: gateways now sum what waits for the link |
| spreading a falling supply, solar | 182.0 rounds | 175.7 | kept |
| three further discounts in the next round's forecast, solar | 182.0 rounds | 181.7, 182.0, 182.0 | deleted |
| stricter reachability while energy is short, sweep | 2,969 rounds | 2,978 | deleted |
| no fairness while energy is short, sweep | 2,955 rounds | 2,951 | not kept |
| waiting 0.75 instead of 0.5 wake windows, sweep | 2,953 rounds | 2,951 | not kept |

`grep -rE '^[A-Z_]+ = -?[0-9]' src/joulefed/planner | wc -l` counts the named numeric constants: 98 in the release, and 78 now.

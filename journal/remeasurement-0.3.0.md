# Figures that were measured again for release 0.3.0

Several rows of `docs/performance.md` dated from release 0.2.0. They were run again on shared cores of a 32-core machine.

| script | commit | compared with the earlier figure |
| --- | --- | --- |
| `precision_loss.py`, and the four experiments of `forecast_quality.py` (simulated) | 282a5ad | equal |
| `label_inversion.py` | 282a5ad | 494 of 552 labels; the script's limit is 509 |
| `bad_farms.py --seed 15` | 282a5ad, 9577ff1 | named after 24 and 32 observations. Only 10 and 13 of the 96 honest rounds published (earlier 53), with a period of 1 s on overloaded cores |
| `offload_bytes.py`, `mqtt_gateway.py` | 282a5ad, 9577ff1 | a sensor's round fell from 607 to 413 bytes; the MQTT gateway is unchanged |
| `member_changes.py` | 9577ff1 | 47 to 73 s (earlier 47 to 88) |
| `soak.py` | 9577ff1 | 191 MB at round 500 (earlier 205). Its check of the history was stopped unfinished, after 18 minutes |
| `relay_stall.py` | 9577ff1, 47d190f | equal |
| `distant_replicas.py` | 9577ff1, 47d190f | 13 takeovers on overloaded cores, and none on two quiet ones. The earlier code was not run under that load |
| `running_costs.py` | 70f3ccc | 10.2 MB a round (earlier 10.0) |

`battery_wear.py --cases half_empty_real --seeds 501` does not reliably meet its goal of under 1% of the jobs for nearly empty sensors. The earlier single run had 1 of 464.

| commit | jobs of nearly empty sensors | p99 round delay, s |
| --- | --- | --- |
| 9577ff1 | 1 of 490 | 66 |
| 47d190f, on two quiet cores | 8 of 502 | 56 |
| 70f3ccc | 7 of 505; 32 of 555; 0 of 438 | 98; 78; 48 |

The cause is not isolated. The run uses a time scale of 10, so processing delays may make jobs look lost, after which the planner uses its last resort.
The machine's disk was full for part of the time of the last two runs.

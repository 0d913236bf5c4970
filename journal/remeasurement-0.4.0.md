# Figures that were measured again for release 0.4.0

The fixes touched nearly every measured path. So each figure of [release 0.3.0](performance-0.3.0.md) was measured again or removed from the manual.
The releases did not run alternately, or on the same day, so differences under 40% in CPU time say little. Later fixes were not measured.

| script | commit | compared with release 0.3.0 |
| --- | --- | --- |
| `wake_storm.py`, a million sensors | cf0b793 | 47.0 to 47.1 s (47.9 to 48.1); 75 to 95 CPU-seconds (81 to 88). With the leader frozen or killed, the version was held 2.3 to 3.1 s after the quorum |
| `wake_storm.py`, 40,000 sensors | 4b8e52f | **68 CPU-seconds per period (41).** etcd takes 38 (26), and the supervisors 19. We did not separate the second etcd read from the supervisors' new probes |
| `dense_round.py` | 4b8e52f | 0.47 to 0.50 of Flower's time (0.49 to 0.50) |
| `real_fleet.py`, three `field` scenarios | cf0b793 | one seed each instead of three; an outage cost under 1 s (2.5 s) |
| `mqtt_gateway.py` | a075c72, 4b8e52f | **9 to 20 CPU-seconds per round (4.0 to 7.5).** The cause is not isolated |
| `running_costs.py` | a075c72 | 10.6 MB of logs a round (10.2) |
| `bad_farms.py --seed 15` | a075c72 | 96 of 96 honest rounds published, on four cores of its own (10 and 13, on overloaded ones) |
| `distant_replicas.py`, `relay_stall.py`, `certificate_renewal.py` | a075c72 | equal |
| `soak.py` | a075c72 | equal. Its check of the history was again stopped unfinished |
| `offload_bytes.py` | a075c72, 4b8e52f | 601 bytes (413). We suspected a fix, but 0.3.0 now gave 601 too: with the default period of 6 s, the sensor polls once |
| `precision_loss.py`, `forecast_quality.py` | 4b8e52f | equal |
| `member_changes.py` | 6e10ce5 | rounds of 46 to 52 s (47 to 73) |
| `fault_schedules.py` | 1f9f120 | 95 of 96. Other seeds: 96 of 96 at 2be5b16; 77 of 78 at 46e9741, where [one failure](bug-hung-owner-keeps-requests.md) ended the sweep |
| `scenario_measures.py`, `simulate hulda --compare` | 6e10ce5 | `herding` has no offers any more; see also [the earlier comparison](scenarios-0.4.0.md) |

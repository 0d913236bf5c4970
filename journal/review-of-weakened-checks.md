# Review of the weakened checks

Up to release 0.3.0, many checks were relaxed after a failure, with no second review. This review is independent of those changes.
Durations are of real processes on 32 cores, 24 tests at once. "By reading" means that the old check was not run again.

| check | verdict | why |
| --- | --- | --- |
| `liveness.abandoned` under `batch` (0c5cc0c) | already restored | 812e4e5 removed the exemption. |
| its stale reports and those without a link (111555b, 386f700) | right, by reading | No job may follow such a report. The checker accepts "stale" only if its own record has a restore or lower counters. Without a link, the old rule divided by zero. |
| `budget.lost_assignment`, `budget.low_estimate` (f70948d, e13bd6a, 7398b61) | right, by reading | A report that will not poll gets only a placeholder. A job cannot be priced after a reboot without a profile, and a new profile withdraws it. |
| an offer is checked once (509a60e); its upload is at most `raw_bytes` (22b382b) | right, by reading | Only a repetition with the same terms is skipped, and `check_deliveries` prices each job again against the report that it answers. |
| delays in `budget.cell_overspent` (bc1566c) | weaker, and not restored | The bound follows the product, which can count a message's delay twice, and not the promise. It grows by the sum of the delays, on top of a day. `forget_jobs_of_cells` is still reported. |
| `ignore_fresh_energy`, `keep_released_offers`, `forget_jobs_of_cells` (ba30d18, 6093fe0) | restored | Each was reported in 10 of 10 runs, within 17, 7 and 28 s. |
| `disk_from_before_restore` (ba30d18) | not restored | See below. |
| `test_missing_start_gate_is_reported` (a66e771) | right, by reading | Without the blobs the planted bug serves nothing, so there is nothing to report. The schedules still block every service. |
| `test_unreplaced_lost_jobs_are_reported` (ba30d18) | right | With the earlier fleet, the rule also reported the bug in 4 of 4 runs, but needed 13 to 93 s. |
| `test_missing_fence_is_reported` (6093fe0) | right | The bug and the rule are the same, and a segment without a batch can lose no update. [Its duration still varies](bug-tests-fail-now-and-then.md). |
| the failover before the opening (c7bb76b) | weaker, and not restored | The old fault deadlocked when another had taken the majority. But a fault that is alone no longer requires the gateways to register before it heals. |
| `fail_fsync` (ab20d53) | right, with a gap | [The kernel reported success for lost data](fault-testing.md#seed-9731-the-fault-was-wrong), and a unit test fails SQLite's sync. No test reliably fails etcd's. |
| `test_defect_of_the_selector_…` (a4210a3) | restored | The sensor without a job only had to be registered first. |
| `test_busy_owner_keeps_its_requests` (c6faa42) | made stricter | Only the second backup's stream may close. |
| `verify_version` (6387b43) | right, by reading | It excuses one block per version, and only a shortfall of exactly one level. |
| the simulator's capacity check (ec8fafe) | right, by reading | It counted a slot at each gateway of a sensor's offers, but freed only the last. |
| the differential gateway test (bd5e55f) | right, by reading | Only the order of the replayed events changed, not the bounds. [It depends on `REPLY_STEP_COUNT`](bug-tests-fail-now-and-then.md). |
| the doubled-gateway solar test (88b8f58) | weaker, and not restored | It compares the energy of the same rounds, which is fair, but no longer bounds that of the later ones. |

## Not reviewed

182d278 and the rest of 509a60e; the start gate's model (3807630); the staged-batch test, the gate's tests of rule 5 and the budget property test; the removed threshold and test of invalid checkpoints.

## `disk_from_before_restore`

Unchanged, 7 of 8 runs had not ended after 110 s. The first round after a restore often lasts its whole deadline of 60 s: the sensors that waited through the restore
hold older measurements, which get `stale_report` (137 and 109 of 181 in one run). The fault has two restores, in one stage of 120 s.
On 2 cores at a load of 13, one run exceeded that stage without losing a round. Left to try: a deadline of 15 s, repeated on 2 cores. The seeded schedules still run this fault.

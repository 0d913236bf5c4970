# Review of the weakened checks

Up to release 0.3.0, many checks were relaxed after a failure, with no second review. This review is independent of those changes.
Durations are of real processes on 32 cores, 24 tests at once. "By reading" means that the old check was not run again.

| check | verdict | why |
| --- | --- | --- |
| `liveness.abandoned` under `batch` (0c5cc0c) | already restored | 812e4e5 removed the exemption. |
| its stale reports and those without a link (111555b, 386f700) | right, by reading | No job may follow such a report. The checker accepts "stale" only if its own record has a restore or lower counters. Without a link, the old rule divided by zero. |
| `budget.lost_assignment`, `budget.low_estimate` (f70948d, e13bd6a, 7398b61) | right, by reading | A report that will not poll gets only a placeholder. A job cannot be priced after a reboot without a profile, and a new profile withdraws it. |
| an offer is checked once (509a60e); its upload is at most `raw_bytes` (22b382b) | right, by reading | Only a repetition with the same terms is skipped, and `check_deliveries` prices each job again against the report that it answers. |
| delays in `budget.cell_overspent` (bc1566c) | restored | The product no longer counts a delay twice. The bound is a day plus the time from the first report to the last job. |
| `ignore_fresh_energy`, `keep_released_offers`, `forget_jobs_of_cells` (ba30d18, 6093fe0) | restored | Each was reported in 10 of 10 runs, within 17, 7 and 28 s. |
| `disk_from_before_restore` (ba30d18) | restored | See below. |
| `test_missing_start_gate_is_reported` (a66e771) | right, by reading | Without the blobs the planted bug serves nothing, so there is nothing to report. The schedules still block every service. |
| `test_unreplaced_lost_jobs_are_reported` (ba30d18) | right | With the earlier fleet, the rule also reported the bug in 4 of 4 runs, but needed 13 to 93 s. |
| `test_missing_fence_is_reported` (6093fe0) | right | The bug and the rule are the same, and a segment without a batch can lose no update. [Its trigger is now directed](bug-tests-fail-now-and-then.md). |
| the failover before the opening (c7bb76b) | restored | A fault that is alone again requires the gateways to register before it heals. Beside another fault that takes the majority, that would deadlock. |
| `fail_fsync` (ab20d53) | right, with a gap | [The kernel reported success for lost data](fault-testing.md#seed-9731-the-fault-was-wrong), and a unit test fails SQLite's sync. No test reliably fails etcd's. |
| `test_defect_of_the_selector_…` (a4210a3) | restored | The sensor without a job only had to be registered first. |
| `test_busy_owner_keeps_its_requests` (c6faa42) | restored | Apart from probes, the only action is to close the second backup's stream. The first correction had limited only the closings. |
| `verify_version` (6387b43) | right, by reading | It excuses one block per version, and only a shortfall of exactly one level. |
| the simulator's capacity check (ec8fafe) | right, by reading | It counted a slot at each gateway of a sensor's offers, but freed only the last. |
| the differential gateway test (bd5e55f) | right, by reading | Only the order of the replayed events changed, not the bounds. [It no longer depends on `REPLY_STEP_COUNT`](bug-tests-fail-now-and-then.md). |
| the doubled-gateway solar test (88b8f58) | restored | The bound on the energy per update of all rounds holds again (1.025 times, of 1.05), and is asserted beside the newer one. |
| hand-overs and placeholders in the checker's indexes (182d278) | right, by reading | A hand-over counts as a job in more rules than before. A report that will not poll has no decision to judge. |
| the rest of 509a60e | right, by reading | A repeated offer is exempt from `second_job` only after its hand-over and within its limit. A quarantine permits only offers from before it. |
| `release_offers_of_any_connection` left the suite (e7a0d64) | right | With this bug planted, `test_later_connection_cannot_free_an_offer_or_its_replacement` fails in under a second. The real processes took 40 s. |
| the start gate's model (3807630) | restored in part | Clean stops and an unreadable disk are explored together again, but only for a replica that is not the collector. The collector's unreadable disk had left the suite, and is now explored without clean stops. `benchmarks/member_models.py` has all three replicas. |
| the staged-batch tests (4c0d825) | weaker, now restored | The preferred peer changed, and three cases still put their fault on the other one, which gets no write. They could not fail. |
| the gate's tests of rule 5 (a440389) | right, by reading | The same commit removed the rule. |
| the budget property test | weaker, now restored | A failed commit was always repeated, so no plan was ever discarded. |
| the test of invalid checkpoints (88b8f58) | restored | The refusal had no test. It now also covers a truncated and a newer checkpoint. |
| the removed threshold | right, by reading | The only one that we found is `MIN_COMPRESSED_REPORT_COUNT`, which left the product too. The schedules still assert compressed plans. |

## Checks that changed after 0.3.0

These were reviewed independently of their changes too.

| check | verdict | why |
| --- | --- | --- |
| `budget.second_job`, `budget.lost_assignment` | weaker, now tightened | Any change of the link excused any new price, and any withheld job. A price may now differ by at most 1.1 times the ratio of the costs, and a job may be withheld only if that price is unaffordable. Two new histories break the rules. |
| the fault `change_label_epsilon` | weaker, now tightened | The harness marked unused labels before every change, but needs to only before a lower epsilon. With the gateway's record of a job's use removed, all 21 unit tests of labels still passed. `tests/gateway/jobs/test_label_uses.py` fails then. |
| `measure_batch_error` | right, by reading | The scale must still match the exact largest value, and each value be within one level. Its test rejects two levels, and a scale that is 0.4% off. |
| `test_libcoap` | stricter, by reading | The client no longer needs a block size. |
| the selector's test | stricter, by reading | It has a sensor without a job again. |
| the fading link | right, by reading | A fall of 20% at each poll still reaches the limit of repricings, and a second test requires the job after a slow fall. |
| the round core's unit tests | stricter, by reading | The boundary is 0.04 J wide instead of 0.1 J. The replaced cases asserted an undercharge and an outdated profile. |
| the fixture of `test_reader.py` | weaker, now restored | With a round open, nothing exported a fleet whose newest round is a rollback. The fixture now does that first. |
| the dashboard's test of the loss | stricter, by reading | It starts paused only so that it can roll back, and expects a second loss. |
| the connection check of `test_members.py` | stricter, by reading | It only adds an assertion, on connections that the client keeps for 60 s. With the closing of connections removed from the product, the test fails, though earlier: it times out after the removal. |
| the scenario of [a lowered key generation](bug-install-lowers-key-generation.md) | right, by reading | It accepts only the refusal that it had named as correct, and still requires the sensor to check in afterwards. |
| the 240 s of `disk_from_before_restore` | weaker, now restored | It has its 120 s and its proxies again. See below. |
| the planted bugs without proxies | right | These tests set no network rule, so a proxy only copied bytes. With proxies, each bug was still reported, in one run each. The checker in another process gets the same history. |
| the directed trigger of the missing fence | right | The bug, the rule and the 240 s are the same, and the expected failure is gone. 12 of 12 runs took 62 to 80 s, with three copies on 2 cores. With the bug planted, `test_worker.py` fails too. |
| the workload of `release_handed_over_charges` | weaker, now tightened | It set two probabilities, and so passed even if the schedules' workload lost either behavior. They are now multiples of that workload's. Unchanged, that workload reported the bug in 12 of 12 runs, but needed 9 to 133 s of 240. Without the bug, 100 s of the new one report nothing. With it, five unit tests fail. |
| scripted sensors that measure after `stale_report` | right, by reading | Only that refusal causes a new measurement, so a coordinator that accepts the old one is still reported. Unit tests repeat an old measurement at each poll. |
| `share.jobs_exceeded` | right, with a gap, by reading | A started job cannot be undone for a farm that connects later. The rule also excuses an offer that should have been cancelled then, which only `test_farm_limit.py` checks. |
| the growth of a paused cluster | right, by reading | A pause now logs four periods by design. The same assertions hold from the fifth on, so the log is still bounded. |
| the differential gateway test, again | right, by reading | The bounds are the same. It cannot see a different order of offers and polls within one batch interval. |
| an offload above a sibling's `max_readings_bytes` | right, by reading | The expected failure forced a job that the planner no longer assigns. Its replacement asks the real planner. |
| the scenario of [an offer to a last resort](bug-offer-ignores-last-resort.md) | right, by reading | The first attempt and the verdict are the same. Later attempts had reused a sensor that they made look rechargeable. |

## `disk_from_before_restore`

Unchanged, 7 of 8 runs had not ended after 110 s, because [the first round after a restore was abandoned](bug-first-round-after-restore-is-abandoned.md) after 60 s.

With that fixed, 4 of 5 runs still exceeded the stage of 120 s, with two or three copies on 2 cores of a busy machine. The rounds in the logs that we read
published in about 5 s each. The time goes to six `cluster restore` commands, up to nine starts of a replica and six changes of etcd's leader.

The first remedy was 240 s and no proxies, which a second review undid. The stage needs 67 CPU-seconds: 19 in the clients and proxies, 18 in the workers, 15 in the supervisors,
10 in etcd and 5 in the commands. With three copies on 2 cores of a saturated machine, it took 157 to 174 s with proxies and 167 to 178 s without.
No part is large enough to save that much, so no other test now runs beside this one. It then took 59 to 76 s in six runs on that machine. It also asserts that no round is abandoned.

The three copies with proxies had no change of etcd's leader at all: [the proxies refused the request](bug-fault-tests-never-move-etcd-leader.md). The last six runs include the changes.

# Gateways before release 0.4.0 are refused

**Problem.** They can deliver a job whose link has faded since the decision, so the budget promise did not hold on their farms. They also state no time on a stream, which left
[a lost update](bug-resumed-pilot-serves-known-old-gateway.md) without a fix, and every change of the protocol had to consider three kinds of gateway.

**Decision.** `MIN_PROTOCOL_VERSION` is 3. Every logged request of an older gateway gets `forbidden`, with the upgrade step. On real processes, a running gateway of each of
0.1.0, 0.2.0 and 0.3.0 logged that text, and its farm trained again after the upgrade (`tests/deployment/test_upgrade.py`).

| code | outcome | why |
| --- | --- | --- |
| the ledger's table of undeclared cells (41 bytes per sensor) | deleted | It only lowered budgets, so every plan that passed the guard with it passes the audit without it. |
| ending a stream so that 0.3.0 states its member list again; the pilot's wait for a first declared clock offset | deleted | Since 0.4.0, a gateway states both by itself. |
| the simulator's gateways without offers, and `benchmarks/mixed_fleet.py` | deleted | Commit 201b5ab has them. The variant `no_offers` remains. |
| a `RoundChanged` with only the status | kept | Without it, 0.1.0 [never reaches its refusal](bug-running-gateway-of-0-1-0-logs-no-refusal.md). |
| reports without a `sequence` | kept | A quarter of the fault tests' gateways send them, with many in flight, which the product's gateway cannot. Deleting their rule for a restore's stale reports failed a test at once. |
| the reference sensor's fallbacks after 4.00 and 4.04 | kept | A refused gateway can still answer sensors, and must not stop one that also reaches an upgraded gateway. |
| old batteries, columns and checkpoints | kept | Stored logs must replay. |

**What would have failed.** Raising the constant alone changes replay, which derived each gateway's `is_disabled` from it. The audit checks that no offer names a disabled gateway,
so it would reject the logs of 0.3.0. The refusal therefore disables a gateway only within a plan's trial, as a revocation does.

# An independent check of release 0.5.0, as a user

The tester, a model, had written none of the code. Every run used real processes and the commands of the manual, in a network namespace on four shared cores of a busy 32-core machine.
The fleets had one to four farms of three reference sensors. Each run was made once, unless stated, so the check says nothing about scale or rare races.

## Promises and attempts

| promise | attempt | result |
| --- | --- | --- |
| An acknowledged update is kept, and each retry gets its receipt | The gateways recorded every acknowledged batch. All were sent again after upgrades, moves, replacements, kills, wiped disks and splits | Each got its receipt, or `expired` after a restore or with a retention of 40 s |
| No job exceeds a budget or a capacity | `audit` after each run; `explain` before and after each upgrade | No violation. The sensors' gauges were constant, so energy was never scarce |
| A version and a forecast only move forward, and a version's bytes never change | 140 random steps of commands and faults in three runs, one with two dense networks and a quota of 3 MB. Each forecast was read every 1.5 s | No number fell, and every sampled export was equal |
| A forecast says that a model is untrained | Adding and promoting models after a restore | **Wrong answer,** [fixed](bug-restored-cluster-serves-untrained-model.md) |
| A backup stays valid | The commands of 0.4.0 against the new cluster | **Lost data,** [fixed](bug-old-release-damages-backup.md) |
| A lost cluster with groups can be restored | Two disks of a group; then all voters, with a voter or the sixth replica restored alone | The guide's next step [failed](bug-workstation-misses-replica-restored-alone.md) for the sixth; fixed |
| A restore is the way back to 0.4.0 | Upgrading, adding a model, revoking and renewing; restoring with 0.4.0; upgrading again | Held. The revocation stayed, and the forecasts rose |
| Readings stay on the farm | Delivered trainers put readings into an exception, the example count and the weights, and a constant into a metric. Every request of the gateway was searched | No error text, plot id or path left. The count was replaced, and the other values were noised |
| Bad input gets a clear error, and loses nothing | About 150 invalid arguments, trainers, files and URLs for the new commands | No traceback. Two kinds were accepted, see below |

The random steps were `model add`, `trial`, `promote`, `demote`, `retire`, `rollback`, `pin` and `prune`, backups, restores, `group add`, `group drain`, `replica replace`, `cluster grow`, kills and wiped disks.

Accepted by mistake, and now refused:

- A [`link_bps` in the wrong unit](bug-small-link-rate-blocks-versions.md).
- A trainer whose `channel_names` was a string or empty, or whose `observation_range` was reversed or infinite. The model could never train, and its name was used up.

Reading also found that a gateway's running average of its updates, which was then on trial, put an abandoned round's update into later versions. It was removed.
Moves, voters, admission, retention and the sandbox were read without a finding. A wheel that takes the built-in trainer's name to avoid the noise does not run.

## Upgrades

Each release created and ran its own cluster, gateways and sensors, with a rollback, a pruning, a revocation, a changed setting and, from 0.2.0 on, a quarantine.
The upgrade followed [the guide](../docs/how-to/upgrade.md). The table is of commit fa040bbd; an earlier run of each row had the same outcome.

| release | replicas, model | stopped by | afterwards | updates acknowledged, in rounds, audited |
| --- | --- | --- | --- | --- |
| 0.1.0 | 3, built-in | SIGKILL | | 65, 65, 65 |
| 0.2.0 | a pilot, custom | SIGTERM | grown to three, split, and given a group | 122, 122, 122 |
| 0.3.0 | 3, built-in | SIGKILL | | 64, 64, 64 |
| 0.4.0 | 3, built-in | SIGTERM | given a group, beside two gateways of 0.4.0 | 129, 129, 129 |
| 0.4.0 | 3, custom | SIGKILL | the same | 116, 116, 116 |

Versions, round records, settings, receipts and the gateways' rows were equal before and after. The only differences were expected:
budgets fell by the idle use, a cell's `days_left` follows its counted use, a gateway of 0.1.0 rewrote its sensors' records, and one sensor had a newer job.

A wrong guess: the custom model of 0.2.0 first seemed to have stalled after the growth. It was resting, as the changelog says.

## Demos

At commit 09ff7ed1, each published every round with a clean audit: `make demo` and its dense variant in a fresh clone, and from a wheel in a clean environment `joulefed demo` without etcd, with it, with `--replicas 6` and with `several_models`.

## Left as they are

- With noise, `model list` prints a candidate's loss without its standard deviation, which `rounds` has.
- A candidate that once had a score, and is then limited to farms with too few held-out labels, never rests. `doctor` warns.
- With two of a group's disks wiped, both caught up from the third by themselves. That is outside the fault model, so the guide still says to restore.
- Of about 95 pairs of similar code, most are imports, signatures and field lists. Three were copies of logic and are merged. Two benchmarks repeat four lines of a sensor's registration.

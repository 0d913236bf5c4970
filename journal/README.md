# Journal

Each entry records one design decision: the problem, every option that was tried with its numbers, and the wrong guesses.
An entry describes the code of its time. The [manual](../README.md#documentation) describes today's.

The `bug-*.md` entries are not listed here. Each has one bug's symptom, cause and fix, and the README names [the open ones](../README.md#known-issues).
Add any other new entry to a list below; `tests/test_docs.py` checks that.

## Design decisions

### Foundations

- [The research behind the design](research.md)
- [Layout, and the coordinator's clean-ups](layout.md)
- [What the code assumes of its libraries](library-assumptions.md)
- [Extensible messages and stored values](compatibility.md)
- [Gateways before release 0.4.0 are refused](old-gateways.md)

### Planner

- [The incremental planner](planner.md)
- [One loop, a ledger and disposable estimates](planner-layout.md)
- [Prices, learned costs and shocks](planner-costs.md)
- [The first round of a large fleet](first-round.md)
- [The CPU time of a round](planner-cpu.md)
- [A plain rule beneath the forecast, and the limits on one farm](planner-liveness.md)
- [Scarce energy, and the exceptions of the sweep](planner-scarcity.md)
- [Removing rules from the selector](planner-reduction.md)
- [What each planner mechanism gains](planner-ablations.md)
- [One definition of a reachable quorum](reachable-quorum.md)
- [The ledger: profiles, offers and the audit](ledger.md)
- [A job carries the terms that it was priced on](job-terms.md)
- [Batteries that cannot recover](batteries.md)
- [Offers against a growing batch interval](offers.md)
- [Offers in farms with several gateways](offers-with-siblings.md)
- [The first round after a gateway dies](silent-gateway.md)
- [Only a cohort of the farms starts a round](cohorts.md)
- [One large batch per gateway and round](dense-batches.md)
- [Fewer batches](fewer-batches.md)
- [A farm's share of each block](farm-weights.md)
- [One plan for several models](several-models-plan.md)

### Storage and commits

- [Storage: a small consensus store beside a content-addressed blob store](storage.md)
- [Group commit, takeover and the round clock](group-commit.md)
- [Operator commands and a stalled worker](control-fence.md)
- [Commands that are applied once](command-ids.md)
- [Commands that need a gap between rounds](commands-between-rounds.md)
- [Fewer checkpoints](checkpoints.md)
- [Payloads apart from decisions, and a quota that follows the disk](payload-retention.md)
- [Dense rounds: staging, and the third copy](dense-rounds.md)
- [The close of a dense round, and the owner's cost per batch](closing-cost.md)
- [Publishing: from the quorum until the gateways hold the version](publishing.md)
- [Versions as steps: storage, fetching and pacing](version-steps.md)
- [Serving a version to 40,000 gateways](serving-versions.md)
- [Batching: intervals, and requests against a stream](batching.md)
- [Retry loops](retries.md)
- [Several models in one round: messages, records and the coordinator](several-models.md)

### Failures

- [Failover: forwarding, a second stream, and one process per core](failover.md)
- [Replay at takeover against warm standbys](standbys.md)
- [What a fault adds to a round](takeover-time.md)
- [The start gate](start-gate.md)
- [A clean restart with one replica gone](clean-restart.md)
- [A disk that cannot be read is not empty](unknown-disks.md)
- [No single etcd member is believed](etcd-witnesses.md)
- [Which etcd failures mean bad data](etcd-errors.md)
- [Slow replicas](slow-replicas.md)
- [Slow disks on all replicas](slow-disks.md)
- [A slow etcd leader](slow-etcd-leader.md)
- [Numbers and revocations after a restore](restore-numbers.md)

### Overload and cost

- [Overload](overload.md)
- [Admission of batches and reports](upload-admission.md)
- [Why a late dense round got later](late-dense-rounds.md)
- [The final rounds at full size](final-rounds.md)
- [When every gateway needs the cluster at once](reconnection-storms.md)
- [A quiet cluster](quiet-cluster.md)
- [The idle cluster's checks](idle-cpu.md)
- [The CPU time and memory of one partition](partition-cost.md)
- [CPU per update: the allocator and the flat remainder](cpu-per-update.md)
- [A replica's memory](memory.md)

### Changing a cluster

- [Changing the members](members.md)
- [Raising the partition count](partition-growth.md)
- [Groups: each partition on three of many machines](groups.md)
- [Changing the voters of a cluster with groups, and using the spares](voters.md)
- [Certificates, backups and the deployment guide](deployment.md)
- [Containers, limits and etcd's alarms](containers.md)
- [Renewing gateways' certificates](certificate-renewal.md)

### Operator's views

- [The operator's commands on a long history](operator-commands.md)
- [The operator's commands at 75,000 gateways, and with a group down](large-fleet-commands.md)
- [Figures for the operator that contradicted each other](operator-figures.md)
- [Explaining a round, and exporting the fleet](round-explanations.md)

### Gateway

- [The gateway's side of offers](gateway-round-core.md)
- [The gateway answers at once](immediate-replies.md)
- [A gateway that is short of CPU](gateway-overload.md)
- [Dense updates stay in bounded memory](dense-updates-in-memory.md)
- [Several models on a gateway](several-models-on-a-gateway.md)
- [Running a user's trainer](trainer-isolation.md)
- [Delivering trainers](trainer-delivery.md)
- [The gateway's store of readings](readings-store.md)
- [Damage to a gateway's files](gateway-file-damage.md)
- [The time of day on a gateway](gateway-clock.md)
- [Sensors without our firmware](mqtt-sensors.md)
- [The CPU of an MQTT gateway's round](mqtt-gateway-cpu.md)

### Sensors and farm files

- [The sensor transport](sensor-transport.md)
- [OSCORE across restarts](oscore-restarts.md)
- [Limits on what reaches a gateway before authentication](sensor-input-limits.md)
- [Incremental uploads](incremental-uploads.md)
- [The C sensor library and `sensor check`](c-sensor-library.md)
- [Faulty sensors and lost datagrams](faulty-sensors.md)
- [Which plot a stored reading describes](sensor-placements.md)
- [Enrollment, observations and the forecast](grower-workflow.md)
- [Reading spreadsheets](spreadsheet-input.md)
- [Rows above the header of a CSV file](csv-titles.md)

### Models and privacy

- [The disease model and its dataset](disease-model.md)
- [Slicing the model, and validating sums](model-slicing.md)
- [Named tensors](named-tensors.md)
- [Buffers in a state dictionary](tensor-kinds.md)
- [Rounded batches](rounding.md)
- [Coding dense batches and steps](dense-coding.md)
- [Showing the model's quality, and keeping a bad model from the growers](model-quality.md)
- [Validating a custom model, and letting it rest](validation.md)
- [Keeping scouting results on the farm](label-privacy.md)
- [Where the label key lives](label-key.md)
- [Noise in a custom model's updates](update-noise.md)
- [Noise in validation losses](score-noise.md)
- [An independent attempt to recover readings](independent-recovery.md)
- [Each farm fine-tunes its forecast](fine-tuning.md)

### Simulation and tests

- [One world model, and a runner in virtual time](simulator.md)
- [The simulator's speed, and its agreement with real processes](simulator-speed.md)
- [The stand-in fleet: 40,000 real sensors on one machine](stand-in-fleet.md)
- [A load generator for any scenario](load-generator.md)
- [Fault testing on real processes](fault-testing.md)
- [Fault tests for offers, a quiet cluster and changes of members](checking-offers-and-members.md)
- [Why the fault schedules missed three broken promises](missed-faults.md)
- [The duration of the test suite](test-duration.md)
- [Tests that failed only sometimes](flaky-tests.md)

## Measurements

- [The baseline](baseline.md)
- [Scaling: the roofline, the profiles and what each change gained](scaling.md)
- [Capacity: where a period's CPU time and a replica's memory go](capacity.md)
- [A million sensors on 1 Gbit/s links](links.md)
- [Where a dense round's time goes](platform-rounds.md)
- [Overload and storms at full size](overload-at-full-size.md)
- [Measurements of release 0.1.0](performance-0.1.0.md)
- [Measurements of release 0.3.0](performance-0.3.0.md)
- [Figures that were measured again for release 0.3.0](remeasurement-0.3.0.md)
- [Figures that were measured again for release 0.4.0](remeasurement-0.4.0.md)
- [Figures that were measured again for release 0.5.0](remeasurement-0.5.0.md)
- [Release 0.5.0 against 0.4.0 and the first version](final-comparison.md)
- [What the fixes for 0.4.0 cost in the built-in scenarios](scenarios-0.4.0.md)

## Reviews and accepted limits

- [An independent check of groups, several models, admission and deferred checkpoints](groups-and-models-check.md)
- [Fault schedules for groups and changing voters, and a second reading of their rules](group-schedules-check.md)
- [The final fault schedules](final-fault-check.md)
- [An independent check of release 0.5.0, as a user](release-check-0.5.0.md)
- [Review of the weakened checks](review-of-weakened-checks.md)
- [Three limits of the replicas that have no fix](limits-of-replicas.md)
- [Two limits of restores and access](limits-of-restores-and-access.md)
- [Limits on the farm](limits-of-farms.md)
- [Limits of CSV files and of updates](limits-of-files-and-updates.md)

## Removed benchmarks

No current figure uses these scripts. Commit 32b9afc3 has them:

- `failover_time.py` and `overload.py`, which the fault options of `wake_storm.py` replace
- `bad_input.py`, which sent malformed input to every message, command and file
- `planner_goals.py`, which `scenario_measures.py` replaces
- `label_inversion.py` and `explanation_load.py`, which each checked one earlier release

# Several models in one round: messages, records and the coordinator

The planner's part is in [several-models-plan.md](several-models-plan.md), and the gateway's in [several-models-on-a-gateway.md](several-models-on-a-gateway.md).

## Problem

A cluster had one model for life. Another architecture needed a new cluster and new firmware, and a second kind of forecast needed a second cluster, whose jobs overdrew the same batteries.

## Design

One round trains all due models. A sensor still has one job a round and one ledger, so the budget promise needed no new mechanism. One swap closes the round, and one more publishes or abandons every model,
so the other three arguments hold for each model as they stand.

| question | choice | rejected, and why |
| --- | --- | --- |
| How is a model named on the wire? | An id that is never reused. Its index, the id modulo 16, is distinct among the unretired models, and selects a bit or a column | The name: up to 32 bytes in each offer. A reusable slot alone: a stored batch or a late declaration could mean another model. Masks by id: a cluster could have only 64 models in its life |
| Where are the values of `default` stored? | In the fields that they always had. `Control.models`, `RoundEntry.models`, `RoundRecord.models` and `RoundSummary.get_outcomes` present all models alike, and the logic uses only those | A list of all models, converted at decoding: a second format for four releases' data, and gateways of 0.4.0 need the old fields anyway |
| How do gateways learn a specification? | `FetchCatalog`, when a revision in `RoundChanged` has risen. It is built per farm, so it does not name a trial's other farms | In every round: three tables of 320 tensors are 37 kB. Encoding them takes 0.36 ms, so the reply is not cached |
| How do they get several versions at the close? | The held fetch lists its other models, and the reply adds each step. Dense gateways with the same models share one encoded reply | One held fetch per model: 120,000 more requests for 40,000 gateways and four models |
| Who imports an added model's trainer? | The workstation, which uploads the first version and the hyperparameters' defaults | The replicas, as for `default`: adding a model would need an installation on each |
| What does a model's own period mean? | It is due in the round nearest to the period's end, and then until it publishes. If no model is due, the leader only moves the next opening | Empty rounds: each costs a plan and a record. Letting sensors sleep longer: forecasts need their readings |
| How is a candidate compared? | Gateways declare both losses on the same labels, and `model list` asks the owners | Storing it in `round`: nothing decides on it |
| What happens after a restore? | Every model is republished under the restored round's id, the catalog's revision becomes that id, and a later model starts there | Renumbering only `default`: a model that was added after the backup, and is added again, would start below what gateways have seen |

## Sizes and costs

From one process on a 32-core machine, with 12 partitions. Each added model has 320 named tensors.

| | before | 1 model | 4 | 16 |
| --- | --- | --- | --- | --- |
| `round`, bytes | 798 | 876 | 2,598 | 9,486 |
| `control`, bytes | 763 | 900 | 38,226 | 187,536 |
| `RoundChanged`, bytes | | 96 | 144 | 230 |
| deciding whether to close, first version, µs | 15 | 43 | 106 | 311 |
| the same with one pass over the heads, µs | | 4.4 | 5.8 | 9.2 |
| choosing a shared reply to a fetch, µs | 0.7 | 1.2 | | |

Every owner counts the missing updates whenever any head changes, so the first version's cost would have grown with partitions squared times models.

## What failed

- **One pruning floor for all models.** Blobs are deleted by kind and round, so the first version deleted only the rounds that no model needed. The guide's own last step, retiring `default`, then kept every later version of
  every model on disk. Each added model now has its own kind of blob, `model-<id>`, and the floors of the storage layer did the rest.
- **Candidates at a lower priority.** Equal priorities take turns, so a candidate could cost the serving model a round. Giving it a lower priority fixed that, but a lower priority may not use the others' margin. With 10 sensors,
  of which about 7 could train, and three quorums of 2, the candidate got no job in five rounds in a row on real processes. It now only follows the serving models in the order: all three published in 7 of 7 rounds.
- **Retiring at once.** The guide's test then saw `default` abandoned with one of its two updates saved. The command now waits for the open round. The API still allows it at any time, and the round then does not wait for that model.
- **Ending a rest off schedule.** While all models rest, the next opening lies in the past. A new model, or a rollback, would have opened a round while the sensors slept. `keep_schedule` moves the opening to their next wake time.
- **Outliers of `default` only.** Retiring it would have ended the detection, so update sizes are kept per model.

## Faults

`benchmarks/fault_schedules.py --models` adds, tries, promotes, demotes and retires models throughout a schedule. The checker projects the history onto each model for the rules on versions and quorums,
and applies the budget rules to all jobs together. Of the first 8 seeds, 4 failed:

| seeds | finding | fix |
| --- | --- | --- |
| 3, 4, 5 | One farm supplied 11 updates for a model's quorum of 20, and 7 for one of 10. The limit on a farm's weight follows its share of the updates, so it could have steered that model | The planner limits a farm's share of each model's quorum. The checker's rule is now per model, and reports the old histories of seeds 4 and 5 |
| 6 | A repeated decision named a local job of an added model, after the offload's batch had overtaken its hand-over | An update of an added model marks the job as an offload |

After those fixes, 22 of 25 schedules passed on three cores: 18 plain ones, three of restores, and one with cohorts and dithering. The other three were defects of the tests:

| seeds | finding | fix |
| --- | --- | --- |
| 4 | A probe sent a batch of `default` for a job of another model, and the checker called the refusal false | Probes use only jobs of `default`. The seed then passed |
| 4, 22 with cohorts | The rule on shares forbade one update for a quorum of 1 or 2 | It allows one job, as the planner does. Both recorded histories then kept it |

No check noticed that a split copied a partition's counts by model into each new head, which only `status` showed. The last 12 schedules ran 48 additions, 59 promotions, 13 demotions and 59 retirements.

The history cannot express a model that a restore loses, so schedules with a restore keep two fixed models. Losing a model and adding it again was tried once, with two real gateways: its forecast number rose, and the audit passed.

## What an independent check changed

A model that had written none of the code ran four real gateways, one of them of 0.4.0, with sensors of 0.4.0, through every command, 16 models and a restore.

| finding | change |
| --- | --- |
| A promoted model kept its trial's quorum, so a fleet's forecast could rest on two updates a round | The quorum scales with the farms. The predecessor's quorum and a quarter of the slots bound it, because the trial's farms may be the largest and an added model only offloads. `min_quorum` could not serve as the safety net: its forecast counts local jobs |
| An untrained candidate could replace a good forecast, and a new model's 50% went to MQTT, the metrics and the history | `promote` refuses it, and those outputs omit version 0 of an added model |
| After `default` was retired, `model rollback`, `pin` and `settings quorum=` changed it and reported success. `model predict` used its stale files | They are refused. Redirecting them to the serving model was rejected: a scheduled `model prune` would have deleted another model's versions |
| Retiring the middle one of three successive models left the last without a predecessor | The search follows the chain |
| A comparison on three farms stated an error of 0, since winsorizing made the values equal | Three farms use the raw values. Doing so always let one farm raise the error from under 0.02 to 0.79 |
| `fleet export` omitted the added models, and the dashboard showed one validation loss | Both cover all |

The loss on new observations stays `default`'s alone. A gateway that adds noise does not send it, and that is the default for every added model.

## Not done

- The round waits for a slow model that can still reach its quorum, which delays the others' versions. On real processes, a trainer that hung in every job delayed the others from 1 s to 4 to 7 s of a deadline of 10 s, in 14 of 53 rounds, and cost them no version.

# Several models on a gateway

The coordinator's part is in [several-models.md](several-models.md). A gateway had one trainer, one cache of versions and one table of labels, all fixed at its start.
It must now start and stop models while it runs, and none may harm another, the batteries or the farm's privacy.

## Decisions

| question | choice | rejected |
| --- | --- | --- |
| What is per model? | `ModelRunner`: trainer, labels, versions, job queue, clipping and validation. `default` is one of them | An outbox and a sealer per model: the batch schedule, the memory limit and the noise budget are the gateway's, so they would have needed a second layer to share those |
| Which code may the cluster name? | The configured trainer, or `MODULE:FACTORY` with a module in `trainer_directory`. Copying a file is the farm's consent, and needs no restart. The daemon does not import it | A list in `gateway.toml`: each model would need an edit and a restart. Any importable name: `os:abort` is one. The built-in trainer on every farm: it gets no noise, so the operator could bypass a custom model's |
| Which model is an upload for? | That of the offer or the decision. If a sibling or an earlier run handled the job, the gateway accepts the upload and asks in its next report | Refusing until it knows: the sensor would pay for a second upload. A field in the sensor's request: old firmware has none |
| How does a hanging trainer leave the cores? | One queue for all models. A waiting job disregards a running one that is overdue by its own usual time. Each trainer has its own threads. Three failures in a row suspend the model for 2 rounds, doubling | The single queue: 12 stuck jobs would stop every model until the deadline. A semaphore that a job gave up by its own model's time: a model with long jobs held every core. Giving it up after `job_cpu_s`: equally slow models would overload the cores, and inflate their measured times |
| How are kinds of label kept apart? | A column, and a key derived from the farm's. The first import fixes the kind's range | The range of each trainer: a range above the values rounds every label down, which shows the flips that another model's labels share. A file per kind: the rules for renamed plots need the sensors in the same transaction |
| How is a candidate compared? | The gateway scores both models on the labels that both cover | Their separate validations: the built-in model has none, and another `history_s` covers other labels |
| What does a farm see during a promotion? | The model that it showed last, until the successor has a forecast there. That choice is stored before it is shown | No forecast, the first version: a farm without the trainer lost its forecast for good |
| Which number rises across promotions? | `model_version` itself, since clients already rely on it: the version plus 10⁶ per catalog revision since the last restore | 10⁹ times the promotion number, the first version: a restore raises versions and promotion numbers to as much as 2⁵², so the number overflowed, and could fall. A counter on the gateway: a replacement would start again |
| How does Home Assistant learn of a stopped gateway or a removed plot? | States expire and are not retained. The gateway reads its own retained discovery messages, and clears the outdated ones | A list on the gateway's disk, which a replacement lacks |

The discovery topics and keys were compared with Home Assistant's documentation and tested against Mosquitto, but not with a running Home Assistant.
`forecast_metrics` is off by default: a plot's risk depends on the true labels, and metrics may leave the farm.

## What failed first

- **A candidate lost its first round.** Its second job waited for a new process to import PyTorch, and the round closed without it. Up to four processes now start before the model is declared.
- **The frost example learned too slowly:** in one of three runs of the guide, its forecast had the untrained loss. The likely cause was features around 4 instead of 0, so they are centered now.

## Backhaul with four models

`benchmarks/running_costs.py --daemons 2 --added-models 3 --replicas 1`: real gateways with 133 sensors each, the example network and three networks of 252 kB, with quorums of 33 and 3 × 11.
All ran on three cores of a busy 32-core machine. The figures are GB per farm in 30 days, from each round and the idle traffic. TCP/IP headers add 0.04. The goal is 0.5.

| run | rounds | published model rounds |
| --- | --- | --- |
| each model declares its results by itself: 8 declarations a round | 0.52, 0.59, 0.50, 0.60, 0.50 | 20 of 20 |
| the models declare together: 2 declarations | 0.52, 0.49, 0.49, 0.50, 0.48, 0.48 | 24 of 24 |
| as the first, with three replicas and quorums of 66 and 3 × 16, which is 95% of the capacity | 1.7, 1.3, 1.4, 1.3 | 15 of 16 |

- The limit is 0.43: four batches of 91 kB together, and one reply of 60 kB with all four steps.
- Declaring together saves 4 kB a round, or 0.01 GB. It did not cause the rest of the difference: in two rounds of the first run, the large model was short of its quorum, and one gateway sent a second batch of 63 kB.
- Near the capacity, the first guess was that late jobs cause the further batches. Sealing a batch only when it is admitted did not change them, and a log of every request showed why: a hold ends at a third of the deadline.
  The benchmark's deadline of 150 s ended it at 47 s, and a full gateway has 60 s of jobs. With 300 s, each gateway sent one batch per model. The default is 600 s. The rows below are from two cores, and count 2.7 kB of idle traffic a period.

  | quorums; deadline | rounds | batches per gateway | published model rounds |
  | --- | --- | --- | --- |
  | 33 and 3 × 11; 150 s | 0.50, 0.49, 0.49, 0.49, 0.48, 0.49 | 4 in the three rounds that were counted | 24 of 24 |
  | 66 and 3 × 16; 150 s | 0.30 without `default`, 1.4, 1.3, 1.4 | 13 to 14 | 15 of 16 |
  | the same; 300 s | 0.51, 0.47, 0.49, 0.50 | 4 in the three rounds that were counted | [15 of 16](bug-scarce-slots-go-to-the-wrong-model.md) |

  The last run sampled the idle traffic for only 30 s. It extrapolated that to 23 kB a period, which would add 0.06 GB.
- A gateway's 16 or 17 PyTorch processes took 3.5 to 3.9 GB (proportional set size). They now share one import, and take 1.2 GB (`trainer-delivery.md`).

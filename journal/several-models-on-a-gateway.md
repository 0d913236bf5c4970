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
- We first took these figures for Hulda's, and set out to cut them. But two farms must each train all four models, while a farm of Hulda trains one a round. `--beside` therefore adds three real daemons to the 300 generated gateways.
  A log of their frames gave the parts, in kB per farm and round with TLS, on two busy cores. Every model published in all 11 rounds of the two runs.

  | | steps | batches | reports | decisions | declarations and the rest | GB in 30 days; with headers |
  | --- | --- | --- | --- | --- | --- | --- |
  | Hulda, three replicas, rounds 2 to 5 | 60.6 | 58.2 | 7.0 | 5.6 | 2.5 | 0.39; 0.44 |
  | Hulda, one replica, another seed, the same rounds | 60.4 | 52.9 | 7.1 | 5.5 | 2.1 | 0.42; 0.47 over six rounds, of which 0.05 is the error below |
  | two farms at 95% of their slots, rounds 2 and 3 | 59.5 | 91.8 | 7.6 | 5.8 | 2.5 | 0.49; 0.54, without that error |

  - The daemons trained the large model in 10 and 9 of their 12 rounds, against about half for the fleet, whose simulated mean batch is 41 kB. A first round takes about 30 kB more of reports and replies, and 15 kB more of headers.
  - Steps and batches are 88% of the bytes, and fewer bits would cost loss (`dense-coding.md`). Without any report, two farms would still take 0.45 GB before headers. So nothing was cut.
  - The error: two runs extrapolated a single declaration to 17 and 19 kB of idle traffic a period, instead of 2.6. The benchmark now waits a period first.
  - At 95% of the slots, rounds 2 to 4 gave each added model 17 or 18 updates. The first abandoned `default`, as before: until the planner has measured the losses, it expects 10%.
- A gateway's 16 or 17 PyTorch processes took 3.5 to 3.9 GB (proportional set size). They now share one import, and take 1.2 GB (`trainer-delivery.md`).

# The research behind the design

## What was opened

A survey of papers and systems preceded the code, and read the papers at the level of abstracts and excerpts, not in full. For this entry only
three things were opened again: the abstract of Federated Select (arXiv 2208.09432), third-party quotations of the Broome equation,
and the file `723170TYA.CSV` in pvlib 0.16.2. Every other finding below is repeated from the survey.

The starting requirement was "energy-constrained delay-greedy" selection. The survey found no paper that defines the term, so the `batch` policy
is our reading of it.

## Where a job runs

- Chen et al. (2016) model multi-user offloading as a potential game, in which best responses converge if devices move one at a time.
  Herding is what happens when they all move at once. So the planner admits jobs in sequence against live counters.
- Jošilo and Dán (arXiv 1604.05460) show that improvement paths can cycle at a server of fixed capacity. So the planner never
  iterates to a fixed point: it makes one bounded pass. Hysteresis between rounds was planned, and a hash [replaced it](planner.md).
- In LODCO (Mao et al. 2016) a harvesting device prices energy by how far its store is below a target charge.

## Who trains

- FedCS (Nishio and Yonetani) takes the fastest clients that fit a deadline, and starves the slow ones. It is our `fedcs` baseline.
- Oort reaches an accuracy 1.2 to 14.1 times sooner than random selection by weighing utility with speed. So we also judge a policy by held-out loss.
- EAFL reports up to 2.45 times fewer drop-outs from battery-aware selection. So we count brown-outs.
- Güler and Yener (arXiv 2102.11274) and F3AST (arXiv 2205.06730) show that taking whoever has energy biases the model.
  So some slots go to the sensors that have waited longest.
- FedZero solves a mixed-integer program for 100 clients. At our sizes an exact solver can only be a test oracle.
- Bonawitz et al. (2019) report 6 to 10% drop-out, select 130% of the target, and tell devices when to return. Our baselines use that factor.

No fixed factor is right. By the survey's calculation, a quorum of 1,000 at 10% loss and 99.9% confidence needs 115% if losses are
independent, about 122% if they correlate within farms, and about 167% at a fleet-wide correlation of 0.05.

A coarse model of the reference fleet (quorum 10,000) set the first targets. It had no report age, noise, planning latency or
backhaul, and its online policies knew the round's arrivals and energy in advance, so its figures are optimistic.

| policy | p99 s to the quorum | J per applied update | daily coverage |
| --- | --- | --- | --- |
| random | 275 | 2.68 | 86% |
| fedcs | 169 | 1.98 | 33% |
| batch | 75 | 0.86 | 31% |
| online, in order of arrival | 67 | 1.24 | 85% |
| online, shortest airtime first | 47 | 0.70 | 43% |
| the same, after each farm's longest-waiting 1% | 49 | 0.76 | 100% |
| lower bound | 38 | | |

Gateway cores set the bound, and airtime is the next limit. Full coverage costs about two seconds.

## What a sensor sends

Federated Select (Charles et al. 2022) lets each client fetch and train a data-dependent slice of a model that is too large for it.
`model-slicing.md` has our version.

## Storage and transport

The survey's trials, on two shared cores:

- A guarded transaction on three etcd 3.4.23 members took 3.4 ms over gRPC (1,540 a second at 64 in flight), and 7.3 ms through the JSON
  API with mutual TLS on a busy machine (337 a second at 12). Failover took 1.1 to 1.8 s. A request is limited to 1.5 MiB by default.
  So etcd holds only digests, and commits are grouped.
- etcd lost an acknowledged write when a member restarted from an old disk and formed a majority with a lagging one. The start gate kept it.
- Jepsen found etcd's transactions strictly serializable and its locks unsafe, so we fence by revision.
- Per 2 MiB: BLAKE3 0.29 ms, SHA-256 1.4 ms, a float64 accumulation 0.19 ms, an append with fdatasync 1 to 2 ms.
- aiohttp on uvloop with TLS costs the server 0.21 ms per small request and 2.4 ms per 2 MiB. With aiocoap, 128 KiB costs both ends 56 ms over UDP and 0.55 ms over TCP.
- Rejected: PySyncObj (no fsync), raftify (unmaintained), NATS JetStream (lost acknowledged writes under Jepsen).

## Other systems and their users

In Flower, NVIDIA FLARE, FedScale, Google's federated-compute and FedZero the survey found no per-device joule budget, no choice between
local and gateway training, and no majority-durable acknowledgement. Their bug reports gave us a list of tests: memory that grows each
round, a NaN update, a retry after a lost acknowledgement, last round's update, a client that cannot register again, and a round that never ends.

In the field, inventories are CSV files keyed by `dev_eui`, often with semicolons, and devices report battery percent or millivolts.

## Data for the stand-in

The Broome botrytis index is logit = −2.647866 − 0.374927 W + 0.061601 W T − 0.001511 W T², for W hours of leaf wetness (fitted on 4 to 20)
at T °C (12 to 30). Several secondary sources quote these coefficients; the 1995 paper was not opened.
The weather is NREL's TMY3 station 723170. We ship its irradiance, temperature and humidity. Its rain column has a doubtful unit and is not used.

# The operator's commands at 75,000 gateways, and with a group down

## Problem

Nothing had run the commands with more than a few thousand enrolled gateways. At 75,000, each command that lists the fleet **blocked the leader's event loop for 4 to 5.5 s**,
and the dashboard asked for that list every few seconds. A round of 2 to 3 s took 11 to 12 s beside `fleet gateways`. With a group down, `explain`, `rounds --round`, comparisons and the export failed.

## Method

`benchmarks/large_fleet_commands.py`: six replicas in two groups, with 12 partitions, real etcd, TLS and fsync. They share four cores of a busy machine with the generator and the commands.
`gateway enroll` wrote all 75,000 bundles. Each gateway then connected once with its own certificate and the real client, declared itself and reported three sensors.
Only 300 stayed connected and made the rounds, so this says nothing about 75,000 open connections. A command is a new process. A *stall* is the slowest reply, during a command,
of any owner or worker of partition 0 to a request that needs no work. It includes waiting for a core, which alone gives 0.01 to 0.09 s.

## Results

Each figure is of one run. "Before" is bb3ee2ba after 4 rounds; "after" is the same data after 11, and the last two columns after 20 and with 10,000 revocations.

| | before: s | stall, s | MB | after: s | stall, s | MB | a group killed: s | frozen: s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `status` | 0.9 | 0.02 | 64 | 0.7 | 0.01 | 64 | 0.6 | 1.8 |
| `doctor` | 29.3 | 5.49 | 616 | 4.0 | 0.08 | 281 | 3.0 | 13.7 |
| `fleet gateways` | 30.8 | 4.78 | 602 | 5.1 | 0.04 | 272 | 3.0 | 7.4 |
| `fleet batteries` | 1.0 | 0.23 | 64 | 0.8 | 0.06 | 64 | 0.5 | 4.9 |
| `rounds` | 0.4 | 0.01 | 50 | 0.5 | 0.02 | 50 | 0.4 | 0.4 |
| `rounds --round` | 22.2 | 0.31 | 784 | 7.5 | 0.15 | 757 | 3.4 | 4.4 |
| `explain` | 0.5 | 0.05 | 50 | 0.7 | 0.07 | 64 | 0.5 | 4.9 |
| `explain --round` | 8.9 | 0.26 | 412 | 2.0 | 0.13 | 345 | 1.3 | 2.8 |
| the same with `--farm` | 9.3 | 0.16 | 411 | 0.7 | 0.01 | 92 | 0.8 | 0.8 |
| `fleet export` | 35.9 | 0.27 | 1,025 | 47.5 | 0.19 | 1,416 | 11.0 | 10.9 |
| `audit` | 227.9 | 0.11 | 259 | 38.8 | 0.12 | 549 | 23.5 | 28.1 |
| `cluster backup` | 12.6 | 4.00 | 421 | 2.3 | 0.06 | 176 | 2.2 | 7.8 |
| `certificate list` | 9.6 | | 371 | 1.8 | | 170 | 2.2 | 2.5 |
| `gateway enroll`, one | 7.4 | | 359 | 1.0 | | 152 | 1.3 | 1.4 |
| `gateway revoke` | 31.1 | 0.44 | 517 | 2.2 | 0.05 | 154 | 4.1 | 4.5 |
| dashboard: farms | 13.0, for 49 MB | 4.18 | 436 | 1.6, for 0.3 MB | 0.07 | 191 | 0.6 | 4.8 |
| dashboard: a round | timed out | 0.18 | 640 | 5.3 | 0.14 | 841 | 2.3 | 3.3 |
| dashboard: slowest other query | 0.3 | 0.27 | | 0.4 | 0.09 | | 0.1 | 4.6 |
| metrics of every worker, in turn | 1.7 | 0.08 | | 1.2 | 0.02 | | 0.6 | 0.4 |
| a round alone | 3.4, 3.2, 2.3 | | | 2.5, 2.6, 2.2 | | | | |
| a round beside `fleet gateways` | 11.3, 12.2, 11.2 | | | 4.4, 2.4, 2.5 | | | | |

The rows of `--round` flatter the change. Round 4 needs a replay of all 75,000 registrations, and round 11 starts from a later checkpoint; `explain --round` without a farm does the same work as before.
The export replays up to 12 rounds, so it had 11 against 4. It was not made faster. With a group down, `doctor` and `audit` exit 1, as they should.

| once | s | stall, s |
| --- | --- | --- |
| enrolling all 75,000, unchanged: 8 ms each, for seven files and four fsyncs | 616 | |
| revoking 10,000 with one command; then one more | 6.6; 4.4 | 0.08 |
| `certificate renew` with nothing due; of all; a revocation after that | 15.6; 316; 10.0 | 0.19 |
| restore: each replica's command; their start; resending the revocations, 65,000 renewals and 75,000 farms without a known key | 1.1; 12.9; 51.4 | 0.29 |

100 of the revoked gateways tried to connect after the revocation, and again after the lost group's return. All were refused. The largest replica's processes had 1.0 GB, and 1.4 GB with the renewals.

## What each change gains

| cause | change | gain |
| --- | --- | --- |
| The leader merged all partitions, and first walked each reply in Python to drop unknown fields | The typed decoder goes first. The client asks for one partition at a time, and an owner yields after each 200 farms | the stall: 4 to 5.5 s, now under 0.1. These three were not timed apart |
| The browser fetched and sorted every farm | The dashboard's server pages, and reuses a result for ten times its query's duration | 49 MB a poll, now 0.3 |
| Each use of the authority parsed 75,000 files, and a revocation several times | `issued.index`, checked against the directory's listing | `gateway enroll`: 7.4 s, now 1.0 |
| The audit followed the log's links with one request, and one etcd read, per segment | A reply has up to 1 MB of a round's segments | 228 s, now 39 |
| Each worker read all pages of renewals again whenever one of 160 was added | It reads only the added ones | found by reading; the old code was not timed |

The guess was that the owners' summaries would be the worst. They took 0.08 s; the tolerant decoder was meant for small replies.

Still slow: a worker removes the scores from a partition's checkpoint in one step of 0.1 to 0.2 s, for `--round` and the export. That grows with a partition's gateways.
`certificate renew` opens every bundle. Every worker keeps all renewals, because an expired gateway may ask any port that it once knew.

## A group down

The client asks the supervisors which groups lack a majority, and each result names the partitions that it leaves out. A sensor that is not found is then an error that says so, not "no record".
A frozen group costs 1.5 s for its supervisors and 3 s for its owners, which are still asked, because a client may reach only the voters.

Zones are in each `replica.toml`, and supervisors report them. In the member list they would have changed its digest and every gateway's copy, for a display.
A replica's file has the zones of all earlier ones, so only the newest machine's is unknown while it is down. `tolerated_failure_count` still counts machines; `critical_zones` has the zones whose loss would take a majority.

## Thirty machines

`idle_cluster.py --replicas 30 --partitions 60 --duration 80`, one run: 807 CPU-seconds per period, which is 0.03 cores per machine. etcd has 336 of them, or 0.07 cores per voter.

`wake_storm.py --replicas 30 --worker-processes 2`, with 900 sensors on four cores, is starved, and showed a feedback. An overdue heartbeat was a swap that returned all keys from up to three members,
and every owner sent four a second while etcd was slow. Two runs were stopped 2 and 5 minutes after the first opening, without a finished round. It is now one write that reads nothing.
In one run, two rounds then took 79 and 49 s against a limit of 7, with about 60 takeovers each and a clean audit.

### On 32 cores

`wake_storm.py --replicas 30 --cores 24 --share-cores --worker-processes 2 --sensors 1000000 --rounds 3 --lead 20 --settle 15 --idle 60 --seed 71`, one run with 60 partitions:

| round | delay, s | limit, s | the busiest etcd member's peak, cores | CPU-seconds of all machines |
| --- | --- | --- | --- | --- |
| 1 | 52.1 | 48.6 | 1.3 | 820 |
| 2 | 48.7 | 47.6 | 1.3 | 727 |
| 3 | 48.5 | 47.6 | 1.2 | 643 |

No owner changed, and an idle machine took 0.02 cores. So neither limits the round. But three machines serve that fleet with a sixth of the CPU, since each process follows every partition's commits, and a voter needs a core for etcd alone.

## Revocations

`control` had every revoked serial number twice: in the list, and in the mark that tells the audit from where on it was revoked. A mark has one number per partition.
At 64 partitions, about 3,800 separate commands reached etcd's limit for a request. A restore also puts each enrolled farm there whose label key the backup lacks, which can be a whole group's.

Both now move to *pages*, blobs of partition 0 that `control` names (`coordinator/log/control_pages.py`). The promise rests on three rules:

1. A revocation is first stored in `control`, as before. The move is a later swap that keeps the union, so it adds no step to the argument, and a full disk cannot delay a revocation.
2. A worker process adopts no `control`, from a read, a swap or the watch, before it has read its pages. Until then it has an old view, which can commit nothing and confirm nothing.
3. Only gateways move. A supervisor reads no blob and serves no gateway. Only the authority knows a serial number's role, so it signs the request.

The workstation asks for a move once `control` has over 100 gateways. A page of under 2,000 entries is merged into the next, so `control` names at most 38 for 75,000 revocations.
A backup has the pages' content in its manifest. The high-water mark says which of its serial numbers are gateways', so a restore makes one page of those.

A move forgets the certificates that expired over 30 days ago by both the workstation's clock and a replica's. The first design forgot all of them. But a partition lists a revoked gateway until another takes its slot,
and only the revocation keeps it from raising the alerts for silence and expiry. So those that the cluster still lists stay, which bounds them by the fleet.

Six fault schedules of three replicas moved every revoked gateway to a page (seeds 9108, 9109, 9111, 9112, 9114 and 9116, with the three kinds that revoke). None of their 3,081 revoked requests was served.
Seed 9116 failed for a fault of the audit that needs no pages. An owner replaces an offer at a revoked gateway with a job at its sibling, and the audit, which did not know that the gateway was disabled, reported that job.
It now treats such offers as withdrawn if the segment names the gateway as revoked and `control` agrees, and `tests/coordinator/state/test_offers.py` has the case.
A second reader found that this also excused a real fault: a sensor that reported the offer's job as run got another, affordable one at the sibling, which only its own stored round refused. Such a sensor now stays bound to its offer, in the planner and in the audit.

| option | why not |
| --- | --- |
| Pages as etcd keys | Every supervisor reads all keys every 2 s, which would be megabytes. |
| One blob with all of them | Each move would write up to 3 MB that is never deleted. |
| Every revocation straight to a blob | Two blob writes per command, and every worker would wait for a read each time. Operators' certificates need `control` anyway. |
| An expiry beside each serial number, and the leader drops them | The cluster cannot check it, so an operator's certificate could undo a revocation. |

# A disk that cannot be read is not empty

## Problem

Rule 2 of the start gate takes the newest of all logs. Two paths reported "no log" for an intact disk: two exits of etcd, and 10 s in which etcd could not run.
With one old disk beside it, both lost acknowledged updates on real processes. The model had shown the second, and [we had documented it](etcd-errors.md) as a limit.

## Decisions

| what is known | rule 2 | rule 1 |
| --- | --- | --- |
| No log; or a failed checksum, comparison or [check of the pages](bug-etcd-boot-loop-blocks-all-replicas.md); or two fatal errors of etcd that name no lack of a resource, while it runs on new data | Empty | Rebuild |
| A signal ended the running member | Its position | Start |
| Two other exits, or no progress beside a serving majority | Its position | Rebuild |
| A signal, a timeout or a lack of a resource in both boots of an inspection, or [a crash of another release](bug-wrong-etcd-counts-as-empty-disk.md), while etcd runs on new data | All wait | Rebuild, after [three such inspections](bug-unknown-position-causes-rebuild.md) |
| etcd does not run on the machine, and the position is known | Its position, but it is in no group | Wait |
| etcd does not run, and the position is unknown | All wait | Wait |

Rule 1 may rebuild on weaker evidence, because a majority then has every write. A rebuild keeps the old data in `etcd-replaced`.

| option | result |
| --- | --- |
| Always wait for a replica that cannot run etcd | Rejected: one full disk would keep the cluster down after every power cut. |
| Store the position at each stop | Rejected: a crash leaves none, and an earlier one is only a lower bound. |
| Boot a copy of the data in the temporary directory | Chosen. If that is on the full disk too, all wait. |
| Never count a crash as proof | Rejected: a database that crashes etcd, with the longest log, would need an operator. |

The list of messages that mean a lack of a resource is no return to the earlier lists. It holds the texts of `errno` values and of Go's runtime, which do not change with etcd's series.

## The model

`gate_model.py` now lets etcd exit repeatedly on any disk, and lets a machine with an intact disk be unreadable, together with clean stops. With either old rule it loses a write.
The test suite makes one replica unreadable, with an unknown position: 308,130 states. With a known position too there were 418,566. With all three unreadable, it did not end in 300 s,
so that is left to `benchmarks/member_models.py`: of its 2,558,013 states, none loses a write, and all can recover. The first run reported stuck states, which were the model's own: its collector never asked again after finding no group.

`growth_model.py` adds [machines that return to a snapshot with their bundles](bug-pilot-snapshot-acknowledges-lost-batch.md), for a gateway that has connected. With the rules of 0.3.0, or without either of its two waits, it loses a write.
With six names it has 1,162,592 states, of which none loses a write. Seven were not run. 5,000 schedules of `cluster_model.py` all recovered with [the rule for two old machines](bug-two-old-machines-block-five-replicas.md).

# Delivering trainers

An added model needed its module copied onto every gateway, where it ran with the gateway's rights. The daemon also unpickled its replies, and one pool of
processes served both the jobs and the forecast, which sees true labels. Options marked "on paper" were not built.

## Who signs

| option | decision |
| --- | --- |
| a new key for code | on paper: installed bundles lack it, so it needs a farm visit or a signature by the authority anyway |
| the operator's client certificate | on paper: gateways do not know the revocations, and every operator could run code on every farm |
| the authority's client root | chosen: every `authority.pem` has it, and no replica has its key. A prefix separates these statements from the others |

A replica can still replay an old signature. An expiry would stop a fleet whose workstation is lost, and depends on the gateways' clocks. A signed list of all
trainers would make `model retire` need the key, and a replica could withhold it just as well. So each gateway remembers the newest serial by model name, and
whether that model has left the catalog. The price: resuming a model needs a new signature, also after a restore that undoes a retirement.

The first version unpacked into `models/NAME/code`. A second catalog entry with that name could then overwrite approved code while it ran, and the factory could lie
outside the approved wheel. The directory is now named by the digest, and the factory must be in the wheel.

## The sandbox

| mechanism | where an unprivileged process has it | use |
| --- | --- | --- |
| Landlock | most distributions; Docker's and Podman's default profiles allow it (moby/moby#43199, containers/common#1081) | files, first choice |
| user and mount namespace | Debian and its derivatives, but Ubuntu 24.04 restricts it through AppArmor, and so do most containers | files, second choice |
| seccomp, through libseccomp | all of these | network, processes, and what Landlock leaves open |
| bubblewrap; a second user; a systemd unit per trainer | needs namespaces too; root; root | rejected on paper |

We had planned on Landlock alone. Raspberry Pi OS, the gateways' likeliest system, lacks it: it is not in `bcm2711_defconfig`, and a report on Linux 6.18 agrees (artalis-io/hull#444).

Landlock does not cover `chmod` or `stat`, and only later versions cover truncation (Linux 6.2), TCP (6.7) and signals (6.12). The filter therefore lists the allowed calls, and
Landlock 1 suffices. It allows threads but no processes, which `multiprocessing` could not use anyway without `/dev/shm`. `stat` stays open.
Only the interpreter's own library directories are readable, not `sys.path`: with `python -m`, that includes the working directory and any CSV files in it.

Both mechanisms pass the same tests on x86-64, as root and as `nobody` with `no_new_privs` and a read-only `/usr` and `/etc`, which is what the unit sets. With either
mechanism denied by an outer filter, the other took over, and with both denied nothing ran. PyTorch also trains on a read-only disk.
Not tried: ARM, a Landlock before version 3, a real container, and systemd itself.

Not bounded: the number of a trainer's temporary and in-memory files, each of up to 256 MiB, and its CPU between calls.

### The memory limit

At first the kernel was only told to end a trainer before the daemon. That acts only once the machine has no memory left, after it has swapped or dropped its caches.

| option | outcome |
| --- | --- |
| `RLIMIT_AS` or `RLIMIT_DATA` | Rejected on paper. They count what libraries and each thread reserve, so a right value depends on the core count. They apply to one process, and a gateway has about five per model. The failure is whatever the library makes of a failed allocation, so its cause is unclear |
| A control group | It needs a delegated hierarchy, which a container or a plain shell lacks |
| The sum of the proportional set sizes | Reading them walks the page tables of every process |
| A thread that adds up anonymous, shared and swapped memory from `/proc`, ten times a second | Chosen. A forked process counts from its size at the fork, so the shared import of PyTorch is not counted twenty times |

The limit is half of the memory, which leaves room for what a process allocates between two checks: with a limit of 256 MiB, one that filled an array as fast as it could was ended at up to 319 MiB, on two busy cores.
The 20 processes of four example networks count as 316 MiB, on a 32-core machine, so they fit the default of a 1 GB gateway. A check of all 20 takes 0.7 ms.

## Cost per job

`benchmarks/trainer_delivery.py jobs`: real processes on two cores of a busy 32-core machine. Medians of 300 jobs with 32 labels, in three runs, in ms:

| isolation | frost | the example network |
| --- | --- | --- |
| none: in the daemon, which is the limit | 1.3, 1.2, 0.8 | 23, 20, 19 |
| a child process | 2.2, 1.9, 1.4 | 35, 29, 29 |
| with Landlock and seccomp | 2.2, 1.9, 1.4 | 36, 30, 30 |
| with a namespace and seccomp | 2.2, 1.9, 1.4 | 36, 29, 29 |

The sandbox adds at most 1.7 ms. The process adds about 10 ms to the network's job, which sends 2 MB each way; a job is planned at 4 s, so we left that.
MessagePack replies cost no more than pickled ones: 30, 34 and 32 ms against 34, 38 and 33, run alternately.

## Delivery time

`trainer_delivery.py delivery`, with one replica, in seconds. A gateway first waits up to 30 s at random before it fetches the catalog, which is not counted.

| package | `model add` | download on loopback | at 1 Mbit/s (two runs) | from then until it can train |
| --- | --- | --- | --- | --- |
| frost, 4.6 kB | 1.3 to 1.6 | 0.03 | 0.03 to 0.04 | 0.5 to 0.7 |
| the network, 7.8 kB | 5.1 to 6.2 | 0.03 to 0.04 | 0.06 | 4.4 to 4.7 |
| 8.4 MB, the largest | 1.3 to 1.6 | 0.07 to 0.08 | 71.9, 71.8; the limit is 67 without headers | 0.5 to 0.8 |

Imports dominate. The download uses the window and the pacer of a version's first copy; it was not measured with many gateways.

In one run of the guide, a gateway became ready just after an opening. Frost got one job, short of its quorum of two, and that energy was wasted. A model that
becomes ready during a round now starts after it, except in the round of the gateway's own start.

## Memory

Separate processes for the forecast would have added a quarter to a gateway's PyTorch memory. A fork server now imports PyTorch once, before any trainer's code.

| proportional set size of the trainer processes, four models | before | with the fork server |
| --- | --- | --- |
| `trainer_delivery.py memory`: 20 processes that have run jobs or a forecast, three runs | 4.49 to 4.53 GB | 0.80 to 0.86 GB |
| a real gateway in `running_costs.py --daemons 1 --added-models 3`, the peak of one run each, without a forecast | 3.90 GB | 1.24 GB |

A further process of the network starts in 0.05 s instead of 1.5 s, and its first job no longer waits 3 s for `torch._dynamo`. Forking after the trainer's own import would share a little more,
but needs a server per model, and `fork` inside the sandbox.

The first version looked for `import torch` in the source, and so missed the benchmark's own trainer, which imports it indirectly. Now the first process reports what it has imported, and is
replaced. That costs each start 1.3 s. A CUDA build outside the sandbox shares only `torch` itself, since the further import may initialize the GPU before the fork; no GPU was tried.

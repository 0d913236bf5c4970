# The duration of the test suite

`.ci/run` took 19.5 minutes on 2 cores, of the 20 that it may take. The goal was 14, without dropping a check.

## Where the time went

One run of commit 8bec0c9, with six workers on six cores of a 32-core machine and with cached bytecode, recorded the CPU time of each test and of its child processes.
That machine skips 14 tests, which need a browser, libcoap, promtool or the Git history.

| part | CPU-seconds |
| --- | --- |
| the pytest workers themselves | 535 |
| 222 worker processes of replicas | 438 |
| 191 supervisors | 275 |
| 207 etcd processes | 176 |
| commands, gateways, sensors and the rest | about 275 |

The tests' wall times add up to 1,730 s, and their CPU times to 1,700 s. So the suite is bound by CPU, and more workers cannot help. The guess that real-time waits
matter was wrong: of the long files, only `test_subscriber.py` mostly waits (39 s, with 3 s of CPU). The median replica process lives for 1.4 CPU-seconds, of which its imports take about half.

## Changes

The gains per process are single measurements, or the best of three, on a busy 2-core machine.

| change | why | gain by itself |
| --- | --- | --- |
| compile `src`, `tests` and the extracted releases once | with `PYTHONDONTWRITEBYTECODE` set, an editable installation is compiled again by every process | a worker's imports: 1.13 to 0.79 s |
| an empty `SSL_CERT_FILE` in the tests | importing aiohttp loads the system's authorities, which joulefed never uses | about 0.1 s per process |
| start the longest files first | xdist starts the files with the most tests first, so the files with a few long tests came last | not isolated; with six workers, the last file ended at 349 s, against a mean load of 288 s |
| freeze the collected objects; one BLAS thread | less work for the garbage collector; no spinning threads | not isolated |
| delete the directories of passed tests | one run left 11 GB | disk only |

## Result

pytest alone, with three workers pinned to two cores of the same machine, one run each, side by side:

| commit | tests run | wall time, s | failures |
| --- | --- | --- | --- |
| 8bec0c9 | 2,207 | 1,043 | a timeout in `test_missing_fence_is_reported`, which lengthens the run; the deployment guide, at about the time when the disk filled, which shortens it |
| 47d190f | 2,256 | 825 | three MQTT tests that called `doctor` inside an event loop, since corrected |

The ratio is 0.79, and includes the product's changes between the two commits. Applied to 19.5 minutes it gives about 15.5, so the goal is probably missed.
Both cores were busy whenever they were sampled. A run still leaves about 2.4 GB in its temporary directory.

## Not done

- Hiding `rich` from structlog would save up to 0.1 s per process, but needs a change of `sys.modules` in the product.
- Ruff and mypy still run before the tests. Beside them, they would only fill one idle core for as long as mypy takes.
- Directories on tmpfs would change the timing of the fault tests.
- The fault schedules, planted bugs and supervisor tests take 680 CPU-seconds. They kill and restart real replicas, so they cannot share more clusters.

## The planted bugs, after 0.3.0

Their tests ran the checker almost without pause, and relayed all traffic through proxies that only one of them needs
([the stall that this caused](bug-overloaded-replicas-lose-etcd-leader.md)). Both are gone, and the two tests with the longest tails have directed triggers.
The machine's speed varied too much to measure the gain. The restored schedule with two restores took 80 and 95 s. It [runs alone](review-of-weakened-checks.md#disk_from_before_restore), while the other workers wait between two files.

Turning the garbage collector off shortened the start gate's exploration from 53 to 49 CPU-seconds, which was not worth a setting.

`GOMAXPROCS=1` for etcd saved nothing: `test_untrusted_members.py` took 88.5 CPU-seconds with and without it. `.ci/run` now installs the Python packages and runs mypy beside `apt-get`.

## Before 0.4.0: the goal of 1,550 s is missed

`.ci/run` took 1,731 s at 7c3ef5a and 2,139 s 78 commits later, of the 1,800 s that it may take. The machine's speed probably explains most of that: three long planner tests
took 49 and 51 CPU-seconds at the two commits, side by side, and 32 on another machine. We did not compare the whole suite at the two commits.

With five workers on four cores of a shared 32-core machine, the suite took 718 s, and the cores were idle for a tenth of it. Disk waits were 1%, so `syncfs` does not matter.

| part | CPU-seconds |
| --- | --- |
| the pytest workers themselves | 761 |
| 407 worker processes of replicas | 604 |
| 345 supervisors | 411 |
| 378 etcd processes | 267 |
| commands, gateways, sensors and the rest | about 220 |

| change | why | gain by itself |
| --- | --- | --- |
| `.ci/run` prefers Debian's Python 3.11.2 to pyenv's 3.11.7 | it has profile-guided optimization | the suite on two cores, side by side, one run each: 1,199 to 1,087 s |
| one worker takes the short files, the others the long clusters | a starved cluster runs longer and uses more CPU, and daemons in pytest's session share one scheduler group | not isolated; on slowed cores with all changes, the deployment guide took 261 instead of 346 s |
| replicas import neither `rich` nor `greenlet`, and workers collect no garbage during imports | structlog imports both if it can | a worker's imports: 0.81 to 0.71 s (medians of seven) |
| the start gate's model caches its transitions | equal replicas were hashed and compared again and again | 46 to 32 CPU-seconds, for the same 308,130 states |
| etcd and Mosquitto are installed beside mypy | they ran after it | not measured |

To imitate the slow CI machine, a real-time process took about a third of each of two cores. pytest alone, side by side, one run each:

| | tests | wall time, s | failures |
| --- | --- | --- | --- |
| before | 3,579 | 1,922 | three of `test_rounds.py` |
| all changes | 3,593 | 1,779 | [a message that depends on Python's patch level](bug-address-error-omits-format.md), since corrected |

The ratio is 0.93, which would turn 2,139 s into about 1,980. The cores were idle for 3% of the second run, so no other order can gain much.

In the failure of `test_rounds.py`, `joulefed status` saw round 2 open, but the leader was killed only 4 s after the round's deadline. The command now has its own session, and so its own
share of the CPU. We did not repeat the slowed run with that change.

At commit 37faf1d, `.ci/run` took 21.5 minutes in a fresh clone on two otherwise idle cores, whose speed varies between runs.

What did not help, or was not tried:

- jemalloc, tcmalloc and huge pages were within the noise. conda-forge's Python was as fast as Debian's, and brings its own SQLite and OpenSSL.
- A fork server could save most of the imports, about a fifth of all CPU time. It would change the parents and process groups on which the fault tests rely.
- The longest files have no duplicate tests. Anything more needs fewer checks or a faster product.

## The number of workers

`make test` always ran three workers. It now runs one per two usable cores, from 3 to 16 (`tests/conftest.py`), so 2 cores run as before. A file stays on one worker, so the longest file
bounds the gain: `test_supervisor.py` with four other files took 321 s on three cores. Clusters reserve their ports or draw their own loopback network, and the exclusive file still runs alone.

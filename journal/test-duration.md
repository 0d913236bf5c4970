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

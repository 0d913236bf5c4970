# Running a user's trainer

Release 0.1.0 called the trainer on the gateway's threads and on the sensor's event loop. Four small trainers showed the cost: an exception ended the sensor, a hang
kept a core forever and blocked SIGTERM, a segmentation fault ended the gateway, and an update in place published versions of unchanged weights.

| option | why not |
| --- | --- |
| catch more exceptions, and abandon a stuck thread | does nothing for a crash, and a busy loop keeps its core |
| `ProcessPoolExecutor` | one crash breaks the pool and fails every running job; a single task cannot be ended |
| fork per call | unsafe in a process with threads, and loses the trainer's caches on each call |
| one child with several threads | a crash costs all concurrent jobs |
| one reused child per concurrent call, killed on a timeout | our first plan. A trainer that hangs on its first call hangs again in each new child, so no round would publish |
| the same, but SIGALRM first interrupts the call inside the child (chosen) | |

Only the last was built. The signal keeps the instance, as any exception would, and its traceback shows where the call was stuck. `faulthandler`'s watchdog needs no
GIL, so it ends stuck native code 1 s later, even if the parent has died.

The parent sees an object with the `Trainer` interface, so jobs, the forecast and `model predict` did not change. All gateways and sensors of one process share its
children, which keeps the stand-in's process count bounded. The built-in trainer stays in the parent: it is our code.

Measured with the frost example on a busy 2-core machine: a child starts in 0.16 s and holds 31 MB (17 MB private). A call costs 0.9 ms.

An update in place could have been refused with read-only arrays. `torch.from_numpy` writes through those anyway, so the trainer gets a copy instead.

## Imports inside a method

We had assumed that the signal is as harmless as any exception. It is not inside an import: Python removes the interrupted module, but keeps its submodules and
native state. A method that imports PyTorch and takes one Adam step (3 s in all) was called four times at each timeout:

| timeout | before | now |
| --- | --- | --- |
| 0.2 s | timeout, segmentation fault, timeout, segmentation fault | 4 of 4 succeed |
| 0.5 s and 1 s | timeout, then `partially initialized module` or `cannot initialize type` in every call | 4 of 4 |
| 2 s | timeout, then 3 succeed | 4 of 4 |

| option | why not |
| --- | --- |
| replace the process after a timeout inside an import | the new one starts the same import, so an import that outlasts the deadline never ends |
| let the signal handler inspect the stack, and postpone itself | it cannot run while a shared library loads, and the watchdog then ends the process |
| a finder on `sys.meta_path`, or an audit hook | both report only the start of an import |
| suspend signal and watchdog around `importlib._bootstrap._find_and_load` (chosen) | the name is private, so tests cover both `import` and `import_module` |

Only the last was built. A trainer's own lazy initialization can be interrupted in the same way, and an import can raise halfway. So a process is replaced when a
call raises after an import of its own, or after any earlier timeout. An import on another thread still counts toward the timeout.
`doctor` passed throughout, because it only calls the factory. The gateway now records three failed jobs in a row in `faults.json`.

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

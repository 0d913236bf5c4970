# A trainer's thread that hangs on one plot fails the later calls too

Status: fixed

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** On real processes, a trainer's `ThreadPoolExecutor` hung on one plot, and the healthy plot had no risk either.
- **Cause:** `SIGALRM` interrupts only the main thread. [The earlier fix](bug-hung-worker-fails-all-plots.md) replaced the process only if it had children.
- **Fix:** After a timeout, a process with other Python threads is replaced too.
- **What failed first:** Rejected: counting the operating system's threads, which include those of BLAS and the watchdog.
- **Cost:** Such a trainer is loaded again after each timeout, also if its threads are idle.
- **Test:** `tests/isolation/test_isolated_trainer.py::test_fault_costs_one_call_and_names_its_cause`

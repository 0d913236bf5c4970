# A trainer's worker process that hangs on one plot fails the later calls too

Status: fixed

- **Found by:** the independent test of the fixes to the clients and connectors.
- **Symptom:** On real processes, a trainer's `ProcessPoolExecutor` hung on one plot, and the healthy plot had no risk either.
- **Cause:** `SIGALRM` interrupts only the trainer's own process. It was reused, with the stuck worker.
- **Fix:** After a timeout, a process that has children is replaced, with its process group.
- **What failed first:** Nothing.
- **Cost:** Such a trainer is loaded again after each timeout. A stuck thread [had the same effect](bug-stuck-thread-fails-all-plots.md).
- **Test:** `tests/isolation/test_isolated_trainer.py::test_timeout_of_a_trainer_with_a_worker_process_replaces_both`

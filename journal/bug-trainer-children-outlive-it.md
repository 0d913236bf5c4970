# The worker processes of a crashed trainer hide the crash, and outlive the gateway

Status: fixed

- **Found by:** the independent test of the clients and connectors.
- **Symptom:** A trainer with a `ProcessPoolExecutor` was killed. Its job failed only at the round's deadline, as a timeout, and the pool's worker was never ended.
- **Cause:** The worker had inherited the connection to the gateway, and the gateway killed only the trainer's own process.
- **Fix:** The connection is closed on `fork` and `exec`, and the gateway kills the process group.
- **Related:** The systemd unit had the default `OOMPolicy=stop`, with which one child that runs out of memory stops the daemon. It now has `continue`. That follows from `systemd.service(5)`, and was not reproduced.
- **Cost:** None.
- **Test:** `tests/isolation/test_isolated_trainer.py::test_crash_of_a_trainer_with_a_worker_process_is_detected_and_ends_the_worker`, `tests/deployment/test_installation.py::test_unit_outlasts_a_child_process_that_runs_out_of_memory`

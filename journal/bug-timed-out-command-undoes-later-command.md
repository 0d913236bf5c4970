# A command's timed-out attempt undoes a later command

Status: fixed

- **Found by:** the independent test of the operator's tools.
- **Symptom:** a worker that had been suspended undid a confirmed pause, reserve and quarantine.
- **Cause:** a request had no identity, and the worker rebuilt it on each new view.
- **Fix:** [command ids and counts](command-ids.md) at the workers, and the member generation at the supervisors.
- **Cost:** a new metadata key, one write for each command, and one status request before a client's first command.
- **Test:** `tests/coordinator/api/test_delayed_commands.py::test_delayed_attempt_does_not_undo_a_later_command`, `tests/coordinator/api/test_delayed_commands.py::test_retry_after_a_lost_reply_does_not_undo_other_commands`, `tests/coordinator/api/test_delayed_commands.py::test_request_without_a_command_id_ends_with_its_connection`, `tests/deployment/test_outdated_pilot.py::test_supervisor_applies_a_change_only_to_the_list_that_its_client_knew`

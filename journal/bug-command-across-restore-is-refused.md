# A schedule ended because a restored cluster refused one of its commands

Status: not reproduced

- **Found by:** fault schedule 44038, on three replicas, at commit 6e10ce5. It was not run again.
- **Symptom:** `revoke_certificate` overlapped `return_disk_from_before_restore`. Just after the first restore, a call raised `RevocationsPendingError`, which ended the schedule.
  The checker then also missed round 9 among the ended rounds; the schedule had not read its final outcomes.
- **Cause:** Not established, since the error has no traceback. By reading, `revoke_serials` asks for the status once. If a restore follows that, its next request is refused, and the error says to repeat the command.
  The test does not repeat it. That would be a safe refusal, and a defect of the test.
- **Left to try:** a directed run with a restore between those two requests, and a second look at the status in `revoke_serials`.

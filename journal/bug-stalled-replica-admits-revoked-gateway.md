# A replica that has stalled can answer a revoked gateway's request to upload

Status: open

- **Found by:** `benchmarks/fault_schedules.py --seeds 80033 --dithered --models`, in `revoke_during_stall`.
- **Symptom:** `access.revoked_served`: an `Admission` reached the gateway 0.4 s after the revocation had returned. It only says whether to send a batch. That batch is refused, because its commit compares the revocations.
- **Cause:** an admission uses the process's view, and no read or swap confirms it. A resumed process answers before its watch has caught up.
- **Fix:** none yet. Admissions could share the linearizable reads of the fetches, which would add up to 0.3 s to each upload. That was not measured.
- **Test:** `tests/coordinator/api/test_uploads.py::test_replica_that_has_missed_a_revocation_sends_no_admission`

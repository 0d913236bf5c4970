# In a quarantine, a retry gets `no_link` instead of the job that it was assigned

Status: fixed

- **Found by:** fault schedule 43023, on three replicas.
- **Symptom:** Two sensors got an offload, their farm was quarantined, and their next check-in of that round got a sit-out with the reason `no_link`. The jobs stayed charged.
- **Cause:** [Pricing a repeated job again](bug-job-delivered-on-unaffordable-link.md) treated every disabled gateway as out of reach, and a quarantine disables its farm's gateways during a plan. Release 0.3.0 repeated the job.
- **Fix:** A gateway that only a quarantine disables still counts as a link for its assigned jobs. A revoked one does not.
- **What failed first:** Nothing. We rejected excusing the sit-out in the checker: the documents say that assigned jobs still enter the version.
- **Cost:** None.
- **Test:** `tests/coordinator/state/test_quarantine.py::test_retry_in_a_quarantine_gets_its_assigned_job_if_it_is_affordable`

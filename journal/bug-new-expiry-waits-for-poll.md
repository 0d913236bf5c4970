# etcd could serve a certificate for 2 s after an expiry that was announced just before

Status: fixed

- **Found by:** repeated runs of the suite on 2 cores.
- **Symptom:** One run of the access matrix failed: a certificate of 4 s was served on an open connection 1 s after its expiry.
- **Cause:** The supervisor looked at newly read expiries only after its current sleep of 2 s. That this caused the failure is an inference from the timing.
- **Fix:** A new expiry ends that sleep.
- **What failed first:** Twelve further runs on overloaded cores did not show it.
- **Cost:** None.
- **Test:** `tests/supervisor/etcd/test_expiries.py::test_new_expiry_takes_effect_before_the_next_poll`

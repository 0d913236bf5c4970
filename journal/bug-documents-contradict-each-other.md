# The documents contradict each other

Status: fixed

- **Found by:** the independent list of the promises, which found 20 contradictions.
- **Symptom:** two pages described one behaviour differently, or one omitted a condition.
- **Cause:** pages were not updated together.
- **Fix:** where the behaviour was right, the text changed: what a read-only client sees and may back up; last resorts; availability needs a reachable quorum; budgets after a restore;
  `pause` and `settings` apply from the next announcement; when `batch_interval_s` applies; `poll_after_s` of 0; the upgrade order from 0.1.0; restarts while a replica is down; the length of ids.
  Reads of the newest version now need a second etcd member, which settled that one. `capacity` counts jobs per round, which is stricter than 60 concurrent ones, and stays.
- **What failed first:** nothing.
- **Cost:** none.
- **Test:** no test compares prose. `tests/archive/test_reader.py::test_read_only_client_sees_energy_reports_and_takes_a_backup` checks what the pages now say of that role.

# The documents contradict each other

Status: fixed

- **Found by:** the independent list of the promises, which found 20 contradictions.
- **Symptom:** two pages described one behaviour differently, or one omitted a condition.
- **Cause:** pages were not updated together.
- **Fix:** where the behaviour was right, the text changed: what a read-only client sees and may back up; last resorts; availability needs a reachable quorum; budgets after a restore;
  `pause` and `settings` apply from the next announcement; when `batch_interval_s` applies; `poll_after_s` of 0; the upgrade order from 0.1.0; restarts while a replica is down; the length of ids.
  Reads of the newest version now need a second etcd member, which settled that one. `capacity` counts jobs per round, which is stricter than 60 concurrent ones, and stays.
  The README states the conditions on acknowledged updates and raw readings, and has the figures of `docs/performance.md`. Humidity has one range, only the coordinator computes a cell's allowance, and the forecast has its own version file.
- **What failed first:** a second pass over all 20 found three remnants: the OpenAPI summaries of `pause` and `settings`, the read-only role's row in the access guide, and a forecast version that "never decreases" without its condition.
- **Cost:** none.
- **Test:** no test compares prose. `tests/archive/test_reader.py::test_read_only_client_sees_energy_reports_and_takes_a_backup` checks what the pages now say of that role.

# An etcd of an earlier series makes an intact disk count as empty, which loses updates

Status: fixed

- **Found by:** reading the code, then on real processes with Debian's etcd 3.4.23 and 3.5.30.
- **Symptom:** three replicas were upgraded to 3.5 as the guide says, with a round after each step and no rebuild. Then the only replica with the newest log restarted with 3.4, beside one old disk. Version 6 became 4, for good.
- **Cause:** that etcd exits with `invalid downgrade` on the data, and runs on new data. The control experiment took that as proof of corruption.
- **Fix:** the data directory records the release of etcd that last served on it. A crash of any other proves nothing, in an inspection or while running. The same trial now waits, names both releases, and keeps version 6 once the right one is back.
  Data of 0.3.0 has no record, so there the word `downgrade` in the error decides.
- **What failed first:** nothing. 3.6 and 3.7 were not run, for lack of a binary.
- **Cost:** after a restart of all replicas, the others wait for such a replica, or for `cluster vouch`. So they do for data that became corrupt together with a change of etcd, unless its page tree shows that.
- **Test:** `tests/supervisor/etcd/test_data.py::test_crash_of_another_release_of_etcd_leaves_the_position_unknown`, `tests/supervisor/start_gate/test_etcd_driver.py::test_crashes_of_a_running_member_prove_corruption_only_with_its_usual_etcd`

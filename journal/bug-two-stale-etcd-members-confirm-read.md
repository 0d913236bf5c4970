# Two stale etcd members of five can confirm each other's read

Status: fixed

- **Found by:** the independent test of the core's fixes, by reading.
- **Symptom:** With fake members, a read returned an old entry in clusters of five to seven. It did not show in 9,001 reads around 15 pauses of a real leader and a follower.
- **Cause:** A member [can answer from stale state after a pause](bug-stale-etcd-read-after-pause.md), and one witness confirmed a read. From five members on, a majority can commit without both.
- **Fix:** A read needs half of the members, so that one belongs to every majority, and returns the newest entries. A swap goes through the log, so it still needs one witness.
- **What failed first:** Nothing.
- **Cost:** One more concurrent request per read with five or six replicas, and two with seven. A replica that reaches fewer than half of the members cannot read.
- **Test:** `tests/storage/test_etcd_witness.py::test_no_minority_of_stale_or_stopped_members_affects_a_read`

# `cluster vouch` starts a disk that a reachable peer could show to be old

Status: fixed

- **Found by:** reading the code.
- **Symptom:** Vouching for an old and a lagging disk loses acknowledged updates, although the replica that has them is reachable.
- **Cause:** The request checked nothing.
- **Fix:** Each supervisor's status has its disk at the last inspection. The request is refused if the start would complete a majority without the newest reachable log, or if the disk is from another etcd cluster, from the time as a pilot, or from before the first start.
- **What failed first:** Rejected on paper: refusing every log that is older than a peer's. An intact follower often lags by an entry, and its start beside the newer log is safe.
- **Cost:** The request waits up to 1 s for the peers.
- **Test:** `tests/supervisor/start_gate/test_gate.py::test_vouch_is_refused_only_if_a_peer_shows_the_disk_to_be_old`, `tests/supervisor/test_untrusted_members.py::test_peers_wait_for_the_only_current_log_while_its_disk_is_full`

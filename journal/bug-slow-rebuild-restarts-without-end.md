# A replica whose etcd member needs long to catch up restarts its rebuild, and does not join

Status: open

- **Found by:** fault schedule 43106, in which a new replica rebuilt its member five times.
- **Symptom:** A fourth replica gets 3 MB of etcd log at 1 Mbit/s per connection. It restarts its rebuild every 24 s, also with release 0.3.0. The other replicas go on publishing.
- **Cause:** A catch-up ended after 20 polls, whatever its progress, and each rebuild starts from nothing. The status timeout is not fixed: it follows the latency.
- **Fix:** Partial. Each timeout of a rebuild doubles the poll count, up to 320, until the replica serves. Real attempts then lasted 21, 41 and 82 s, but the replica had not joined when the run ended after 171 s. No run has yet shown a join that only the doubling permits. An untested guess is that the leader repeats its first message of 1 MB at each heartbeat, which fills the link.
- **Fix left to try:** Reset the poll count whenever the member's Raft index advances. A snapshot in transfer does not advance that index, so its received bytes must count too.
- **What failed first:** A delay alone did not show the loop. With round trips of 0.5 to 0.8 s, a replica joined in 76 to 155 s (release 0.3.0: 53 to 103 s). With 1.2 s, it never began a rebuild in any build, probably because a TLS handshake and a request exceed the gate client's 2 s.
- **Cost:** After a rebuild has timed out, a stalled member is detected later. The first attempt and failovers are unchanged.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_each_timeout_of_a_rebuild_doubles_the_poll_count_of_the_next_catch_up`. Expected to fail: `tests/supervisor/start_gate/test_etcd_driver.py::test_rebuild_continues_while_the_raft_index_advances`, in which a fake member is stopped after 320 polls although it progresses at each.

# A replica whose etcd member needs long to catch up restarts its rebuild, and does not join

Status: open

- **Found by:** fault schedule 43106, in which a new replica rebuilt its member five times.
- **Symptom:** A fourth replica gets 3 MB of etcd log at 1 Mbit/s per connection. It restarts its rebuild every 24 s, also with release 0.3.0. The other replicas go on publishing.
- **Cause:** A catch-up ended after 20 polls, whatever its progress, and each rebuild starts from nothing. The status timeout is not fixed: it follows the latency.
- **Fix:** Partial. Each timeout of a rebuild doubles the poll count, up to 320, until the replica serves. Real attempts then lasted 21, 41 and 82 s, but the replica had not joined when the run ended after 171 s.
- **Longer runs:** One each, with real processes on two overloaded cores. With 27.5 MB of log at 10 Mbit/s, attempts of 24 and 47 s timed out and the third joined in 74 s, 165 s after the start. With 3 MB at 1 Mbit/s, attempts of 34, 60 and 92 s timed out, and the fourth was 110 s old when the run ended.
- **What remains:** The Raft index does not grow with the duration of an attempt: it was 141 after both 34 and 92 s, and 99 after both 24 and 47 s. A probable cause is that etcd's leader repeats its first message of up to 1 MB at each heartbeat response until one is acknowledged, so that duplicates fill the link. The traffic was not decoded. The test's proxy has an unbounded queue, which may amplify this.
- **Fix left to try:** Reset the poll count while the member progresses. The Raft index alone would not suffice for these runs, so received bytes must count too, without counting the heartbeats of a stalled member. Verify it with a `tc` rate limit.
- **What failed first:** A delay alone did not show the loop. With round trips of 0.5 to 0.8 s, a replica joined in 76 to 155 s (release 0.3.0: 53 to 103 s). With 1.2 s, it never began a rebuild in any build, probably because a TLS handshake and a request exceed the gate client's 2 s.
- **Cost:** After a rebuild has timed out, a stalled member is detected later. The first attempt and failovers are unchanged.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_each_timeout_of_a_rebuild_doubles_the_poll_count_of_the_next_catch_up`. Expected to fail: `tests/supervisor/start_gate/test_etcd_driver.py::test_rebuild_continues_while_the_raft_index_advances`, in which a fake member is stopped after 320 polls although it progresses at each. It does not model the duplicates.

# A replica whose etcd member needs long to catch up restarts its rebuild, and does not join

Status: fixed

- **Found by:** fault schedule 43106, in which a new replica rebuilt its member five times.
- **Symptom:** A fourth replica gets 3 MB of etcd log at 1 Mbit/s. It restarts its rebuild every 24 s, also with release 0.3.0. The other replicas go on publishing.
- **Cause:** A catch-up ended after 20 polls, whatever its progress, and each rebuild starts from nothing.
  A learner that gets the log, not a snapshot, also reads far more than it stores: 93 MB in 900 s for that log. That fits a leader that queues its first message again at each heartbeat response until one is acknowledged. The traffic was not decoded.
- **Fix:** During a rebuild, the poll count restarts while etcd reads over 30 kB/s, for up to 3,600 polls. Each timeout also doubles that count, up to 320.
  If etcd stores under a quarter of its input for 20 polls, the process restarts on its data, which empties the leader's queue. That interval doubles too.

  | real processes behind `tc tbf`, one run each | with only the doubling | now |
  | --- | --- | --- |
  | 9 MB of snapshot, 1 Mbit/s | 170 s, in the third attempt | 94 s |
  | 3 MB of log, 1 Mbit/s | not within 330 s, in four attempts | 436 s |
  | 3 MB of log, 3 Mbit/s | not within 700 s | 196 s |
  | 27.5 MB of log, 10 Mbit/s | not run; 165 s behind a proxy | 42 s |

  Each joined in its first attempt. A learner that got only heartbeats timed out 21 s after its last data.
- **What failed first:** A delay alone did not show the loop. With round trips of 0.5 to 0.8 s, a replica joined in 76 to 155 s (release 0.3.0: 53 to 103 s). With 1.2 s, it never began a rebuild in any build, probably because a TLS handshake and a request exceed the gate client's 2 s.

  | attempt | result |
  | --- | --- |
  | the Raft index as the progress | A learner answers no status request until it has caught up. |
  | the input alone, with no restart | It had not joined after 900 s at 1 Mbit/s, or 700 s at 3 Mbit/s. |
  | a minimum of 10 kB/s | A stalled learner averaged 7 kB/s, and had not timed out after 55 s. |
  | ending the rule at the promotion | Copies still filled the link, and the rebuild timed out after 454 s. |

- **Cost:** A rebuild that receives data in vain, or the heartbeats of a busy cluster, times out only after an hour. Until its promotion, no other replica can join.
  Below 240 kbit/s, or without `/proc/PID/io`, only the doubling applies. A start on existing data and failovers are unchanged.
- **Test:** `tests/supervisor/start_gate/test_etcd_driver.py::test_rebuild_continues_while_its_learner_receives_data`, `tests/supervisor/start_gate/test_etcd_driver.py::test_each_timeout_of_a_rebuild_doubles_the_poll_count_of_the_next_catch_up`

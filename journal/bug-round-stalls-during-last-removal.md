# A round and a `replica remove` stalled together after the partitions had grown

Status: not reproduced

- **Found by:** `benchmarks/member_changes.py --lead 6`, at commit 4b8e52f, on shared cores.
- **Symptom:** Seventeen rounds published. In the next, the removal from four replicas to three printed no step, and the round had not ended 200 s later, when we stopped the run. Its logs were not kept.
- **Attempts:** At commit 6e10ce5, two whole runs published all 18 rounds in 45.5 to 51.5 s, with clean audits. Three shorter runs with the same last steps passed too.
- **Likely cause:** A later run ended with [`forbidden` from the replica that was being removed](bug-removed-replica-forwards-forbidden.md), which is fixed. After an error the benchmark kills its replicas, and then waits for the thread that runs `replica remove`.
  That command [waits for the dead replicas](bug-member-change-waits-without-cause.md), and its output is captured, so nothing is printed. A directed run with an injected error hung in that way. Without the first run's logs, the link is inferred.
  With the fix, one whole run published all 19 rounds in 45.5 to 59.3 s, with a clean audit.

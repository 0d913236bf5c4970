# A round and a `replica remove` stalled together after the partitions had grown

Status: not reproduced

- **Found by:** `benchmarks/member_changes.py --lead 6`, at commit 4b8e52f, on shared cores.
- **Symptom:** Seventeen rounds published. In the next, the removal from four replicas to three printed no step, and the round had not ended 200 s later, when we stopped the run. Its logs were not kept.
- **Attempts:** At commit 6e10ce5, two whole runs published all 18 rounds in 45.5 to 51.5 s, with clean audits. Three shorter runs with the same last steps passed too.
- **Cause:** Unknown.

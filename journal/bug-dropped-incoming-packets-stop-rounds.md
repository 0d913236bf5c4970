# An owner whose incoming link drops large packets keeps its partition, and every round is abandoned

Status: fixed

- **Found by:** the independent test of the limits and alerts.
- **Symptom:** With packets near the MTU dropped on the way to the leader, 14 rounds in a row were abandoned beside two healthy replicas, and `status` said "3 of 3 ready". Of six further runs, five showed it; in the other a standby took over.
- **Cause:** No batch reached the owner, directly or forwarded. It still sent its blobs, received the small replies to them, and wrote its heartbeats, so no standby replaced it.
- **Fix:** After a round that was abandoned, or in which its partition got no update, the owner fetches 64 KiB from each other replica's supervisor. If none arrives within two failover timeouts, it leaves the partition to a standby, and does not reclaim it until the test passes. It still takes over from a failed owner, so a cause that all replicas share leaves no partition unowned.
- **What failed first:** The first script dropped packets over 1,400 bytes, and passed on the unchanged code when the owner's etcd reads failed too. With an MTU of 9,000, it showed the bug in both runs.
- **Cost:** 64 KiB from each peer for each such partition and round. The fault still costs the round that reveals it: two rounds of 6 s without a gap, in each of six runs.
- **Since then:** The [speed tests](slow-replicas.md) have replaced this fix, and act within the round.
- **Test:** the fault kind `drop_large_packets` in `tests/faults/kinds/slowness.py`

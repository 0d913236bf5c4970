# An owner with a slow link, or one that drops large packets, kept its partition and stopped the rounds

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** With the leader's link at 3 Mbit/s, no round published for 40 s beside two healthy replicas. The leader claimed its partition again 11 to 20 times.
- **Cause:** After a failed write, an owner tested itself with an empty blob, and each new claim counted as a sign of life. That blob also reset the write timeout, which should have doubled.
- **Fix:** After a second failure within two minutes, the owner waits three failover timeouts, so a standby takes over. An empty blob no longer shortens the timeout.
- **What failed first:** Rejected: a test blob as large as the failed one. After one very large segment, every replica could fail that test for good, although smaller segments would commit.
- **Cost:** If the cause is common to all replicas, each repeated failure costs a takeover. The slow replica still reclaims its partitions between rounds, and loses them again.
- **Since then:** The [speed tests](slow-replicas.md) have replaced this fix, and act within the round.
- **Test:** the fault kind `slow_down_link` in `tests/faults/kinds/slowness.py`

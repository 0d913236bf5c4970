# An owner whose incoming link is slow keeps its partition, and every round is abandoned

Status: fixed

- **Found by:** the independent test of the core.
- **Symptom:** The leader received at 3 Mbit/s, batches had 570 KiB, and the deadline was 18 s. Five of five rounds were abandoned beside two healthy replicas. With two of five replicas behind such links, and a fast link between those two, six of six were.
- **Cause:** The link test fetched 64 KiB whatever the load, and one peer's reply sufficed. An owner that a standby had replaced was never tested, and reclaimed its partition.
- **Fix:** The test demands twice the rate at which the largest retained round takes the whole deadline, up to 8 MiB from each peer, and replies from a majority. A replica also runs it before each reclaim. After a failure it is the last standby to take over.
- **What failed first:** With the larger test alone, a replaced owner reclaimed its partition and lost two more rounds. Then two of six runs still lost a second round, because a failing etcd request cancelled the test. It is now repeated, and each of four runs lost one round.
- **Cost:** The fault still costs the round that reveals it. With two of five replicas affected it cost two and three rounds, before the last change. After the link has healed, a reclaim can be up to a minute later.
- **Since then:** The [speed tests](slow-replicas.md) have replaced this fix, and act within the round.
- **Test:** the fault kind `slow_down_link` in `tests/faults/kinds/slowness.py`

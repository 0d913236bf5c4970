# A known gateway whose clock was always ahead stopped training during a pilot's growth

Status: fixed

- **Found by:** the independent test of [the fix for resumed snapshots](bug-snapshot-admits-new-gateway.md).
- **Symptom:** On real processes, a gateway was 60 s ahead, and the pilot had restarted since its first contact. After `replica add`, its check-ins got no answer until the new replica had joined. A slow clock on the pilot has that effect on every gateway.
- **Cause:** The pilot kept the earlier offset only in a worker's memory, so it took the same offset for a new gap.
- **Fix:** It also compares with the offset in the gateway's last declaration, which is in the log. A blocked gateway cannot replace that.
- **What failed first:** Nothing.
- **Cost:** None. A gateway that arrives before a worker's takeover is still deferred until then, and logged as `gateways_wait_for_growth`.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_only_an_offset_above_the_declared_one_blocks_a_gateway_during_a_growth`

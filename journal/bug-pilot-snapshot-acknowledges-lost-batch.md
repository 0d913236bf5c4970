# A machine that returns to a snapshot of its time as a pilot acknowledges a batch that is then lost

Status: open

- **Found by:** the independent test of durability.
- **Symptom:** a pilot grew to three while a gateway was offline. Its machine returned first from a snapshot, accepted that gateway's batch and published it. The rebuild from its peers then lost both.
- **Cause:** a pilot permits its own start, and neither it nor that gateway has heard of the growth.
- **Fix:** only for a copy of the files, as `cp`, `tar`, `rsync` and backup programs make, and as the test that found this did. The data directory has a file that contains its own inode's number and generation,
  and a pilot whose file differs waits for a peer or for `cluster vouch`. A snapshot of the disk or the virtual machine keeps the inodes, and still shows the bug.

  No start-up check can close that case. Compare a pilot that loses power at the moment of the snapshot and never grows. The machine's disk, the gateway's disk and every message
  that either gets are the same in both histories, so both act alike. Serving is required in one and wrong in the other. Only a change of another promise is left, either of:
  no pilot restarts without its operator; or no pilot grows while an enrolled gateway is offline or not yet installed.
- **What failed first:** retiring the pilot's certificate and address at the growth: the snapshot has both, and the offline gateway still trusts them. A delay at each start helps only if a peer returns within it.
- **Cost:** a pilot that is moved to another disk needs `cluster vouch` once.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_does_not_serve_from_an_earlier_state`

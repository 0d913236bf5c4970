# A pilot that returns to a snapshot of its whole disk answers a client whose own files are as old

Status: no fix possible

- **Found by:** the analysis of [the batch that such a pilot lost](bug-pilot-snapshot-acknowledges-lost-batch.md).
- **Symptom:** the pilot serves its old version, and accepts writes. If it has grown since, that ends when a peer reaches it, and the writes are lost. It then takes a bundle without the newer member list:
  1. a copy of an operator's that was not used since the growth, or a gateway's that has itself returned to a copy from before it;
  2. a gateway for which the growth did not wait, because it was revoked, or the cluster had forgotten it in a restore;
  3. a gateway that has never relayed a check-in, if one of those has reached the pilot first; or if the snapshot includes the memory, predates the first start, or is that of both of two replicas.
- **Cause:** compare a pilot that stops at the moment of the snapshot, and never grows. Its disk, the client's disk and every message are the same in both histories, and in that one it must serve with no operator.
  So only the growth could wait. For the first case it cannot: the copies of a bundle share one certificate, so nobody can count them, and a disk can return to an earlier state after any wait.
  For the unrevoked gateways of the others it could, but it would have to wait for every bundle that was ever issued, and a pilot must be able to grow before its gateways are installed.
- **Fix:** none that keeps both the pilot's restart and its growth. A client gets the list with its first request, so one that has seen a version of the grown cluster never reads from the snapshot.
- **What failed first:** the wait for every enrolled gateway, in cddf042.
- **Cost:** none.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_does_not_serve_from_an_earlier_state`

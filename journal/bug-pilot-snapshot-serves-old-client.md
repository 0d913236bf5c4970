# A pilot that returns to a snapshot of its whole disk answers a client whose own files are as old

Status: no fix possible

- **Found by:** the analysis of [the batch that such a pilot lost](bug-pilot-snapshot-acknowledges-lost-batch.md).
- **Symptom:** the pilot serves its old version, and accepts writes. If it has grown since, that ends when a peer reaches it, and the writes are lost.
  It takes a copy of an operator's bundle that was not used since the growth, or a gateway's that has itself returned to a copy from before it.
- **Cause:** compare a pilot that stops at the moment of the snapshot, and never grows. Its disk, the client's disk and every message are the same in both histories, and in that one it must serve with no operator.
  So only the growth could wait. It cannot: the copies of a bundle share one certificate, so nobody can count them, and a disk can return to an earlier state after any wait.
  [The gateways for which it could wait, and does not](bug-growth-skips-gateway-after-restore.md), have their own entry.
- **Fix:** none that keeps both the pilot's restart and its growth. A client that keeps `members.json` gets the list with its first request, so once it has seen a version of the grown cluster, it never reads from the snapshot.
- **What failed first:** the wait for every enrolled gateway, in cddf042.
- **Cost:** none.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_does_not_serve_from_an_earlier_state`

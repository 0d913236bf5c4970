# A pilot that returns to a snapshot of its whole disk answers a client whose own files are as old

Status: no fix possible

- **Found by:** the analysis of [the batch that such a pilot lost](bug-pilot-snapshot-acknowledges-lost-batch.md).
- **Symptom:** the pilot serves its old version, and accepts writes. If it has grown since, that ends when a peer reaches it, and the writes are lost. It then takes a bundle without the newer member list:
  a copy of an operator's that was not used since the growth, or a gateway's that has itself returned to a copy from before it.
- **Cause:** compare a pilot that loses power at the moment of the snapshot, and never runs on. Its disk, the client's disk and every message are the same in both histories, and in that one it must serve with no operator.
  No wait at the growth helps either: the copies of a bundle share one certificate, so nobody can count them, and a disk can return to an earlier state after any wait.
- **Fix:** none, but for giving up the restart of every pilot. The harm is limited: every gateway and every bundle in the cluster directory gets the list at the growth, any other client gets it with its first request,
  and a pilot whose files were copied, rather than its disk, waits. A client that has seen a version of the grown cluster therefore never reads from the snapshot.
- **What failed first:** see the options of that entry.
- **Cost:** none.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_does_not_serve_from_an_earlier_state`

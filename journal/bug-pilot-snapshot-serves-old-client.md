# A pilot that returns to a snapshot of its whole disk answers a client whose own files are as old

Status: no fix possible

- **Found by:** the analysis of [the batch that such a pilot lost](bug-pilot-snapshot-acknowledges-lost-batch.md).
- **Symptom:** the pilot serves its old version, and accepts writes. If it has grown since, that ends when a peer reaches it, and the writes are lost.
  It takes a copy of an operator's bundle that was not used since the growth, or a gateway's that has itself returned to a copy from before it.
- **Cause:** compare a pilot that stops at the moment of the snapshot, and never grows. Its disk, the client's disk and every message are the same in both histories, and in that one it must serve with no operator.
  So only the growth could wait. It cannot: the copies of a bundle share one certificate, so nobody can count them, and a disk can return to an earlier state after any wait.
  Nor can it wait for a dead gateway, or one that is never installed; [it waits for all others](bug-growth-skips-gateway-after-restore.md). So these cases lose a gateway's updates too:

  | case | in the fault model | why no wait helps |
  | --- | --- | --- |
  | The gateway's disk has also returned to a state from before the growth. | Yes, as two faults. | Both see a power cut of a pilot that never grew. |
  | A gateway was revoked before the growth, but still runs. | Yes. | To the growth, it is dead. To the snapshot, it was never revoked, and the power was cut. |
  | The snapshot includes release 0.3.0 or earlier, and a new gateway of such a release connects with no newer list. | Yes. | Neither runs code that a fix could change. |

  The first two, and the operator's old bundle, would be safe only if no pilot restarted without `cluster vouch`.
  Of the cases that a narrower wait covers, [one is fixed](bug-revoked-gateway-confirms-snapshot.md), and [so are two more](bug-snapshot-admits-new-gateway.md).
  An operator's old bundle also ends the wait of new gateways.
  The same comparison shows why a restarted pilot admits a new gateway only after an operator's request: without one, the growth would have to wait for gateways that are not installed.
- **Fix:** none that keeps both the pilot's restart and its growth. A client that keeps `members.json` gets the list with its first request, so once it has seen a version of the grown cluster, it never reads from the snapshot.
- **What failed first:** the wait for every enrolled gateway, in cddf042.
- **Cost:** none.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_does_not_serve_from_an_earlier_state`,
  `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_does_not_admit_a_gateway_that_is_revoked_later`

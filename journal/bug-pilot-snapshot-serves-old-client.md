# A pilot that returns to a snapshot of its whole disk answers a client whose own files are as old

Status: no fix possible

- **Found by:** the analysis of [the batch that such a pilot lost](bug-pilot-snapshot-acknowledges-lost-batch.md).
- **Symptom:** the pilot serves its old version, and accepts writes. If it has grown since, that ends when a peer reaches it, and the writes are lost.
  It takes a copy of an operator's bundle that was not used since the growth, or a gateway's that has itself returned to a copy from before it.
- **Cause:** compare a pilot that stops at the moment of the snapshot, and never grows. Its disk, the client's disk and every message are the same in both histories, and in that one it must serve with no operator.
  So only the growth could wait. It cannot: the copies of a bundle share one certificate, so nobody can count them, and a disk can return to an earlier state after any wait.
  Nor can it wait for a dead gateway, or one that is never installed; [it waits for all others](bug-growth-skips-gateway-after-restore.md). So these cases lose a gateway's updates too:

  | case | the history that looks the same, and must make progress |
  | --- | --- |
  | A gateway was revoked before the growth, but still runs. | To the growth, it is dead. To the snapshot, it was never revoked, and the power was cut. |
  | Such a gateway, or an old client, confirms the snapshot, which then admits a *stale* gateway: one that it does not know, with a bundle from before the growth or release 0.2.0. | A gateway is installed after a power cut, while the others train. Accepting only operators would narrow this, but stop each such installation until a command. |
  | The snapshot includes the memory, or predates the first start and returns without a reboot, and a stale gateway connects. | The machine was only paused, or is new, and a gateway is installed. |
  | Three or more machines, a whole earlier list, return to snapshots together, and a stale gateway connects. | All replicas lost power, and must resume with no operator. Only clusters of one or two give that up for a new gateway. |
  | The snapshot includes release 0.3.0 or earlier, and a stale gateway connects. | That release holds back no gateway. |

  The same comparison shows why a restarted pilot that only new gateways reach needs an operator's request: without one, the growth would have to wait for gateways that are not installed.
- **Fix:** none that keeps both the pilot's restart and its growth. A client that keeps `members.json` gets the list with its first request, so once it has seen a version of the grown cluster, it never reads from the snapshot.
- **What failed first:** the wait for every enrolled gateway, in cddf042.
- **Cost:** none.
- **Test:** `tests/deployment/test_outdated_pilot.py::test_pilot_does_not_serve_from_an_earlier_state`,
  `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_does_not_admit_a_gateway_that_is_revoked_later`, `tests/coordinator/api/test_snapshot_admission.py::test_gateway_that_is_revoked_later_does_not_confirm_a_snapshot`, `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_with_the_memory_does_not_admit_a_new_gateway`

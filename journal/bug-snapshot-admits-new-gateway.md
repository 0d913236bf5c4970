# A snapshot that returns without a reboot, or those of three machines together, can lose a new gateway's updates

Status: open

- **Found by:** the analysis of [a pilot's snapshot](bug-pilot-snapshot-serves-old-client.md). Real processes lost a batch with a copy from before the first start; the other cases are shown only by the tests below.
- **Symptom:** a gateway that has never connected, with a bundle from before a growth or release 0.2.0, reaches the old machines before a peer does. They acknowledge its batch, and lose it.
- **Cause:** only a restarted cluster of one or two holds back a new gateway.
- **Fix:** none yet. Each case has a safe wait, which breaks another promise:

  | case | in the fault model | the wait | what it breaks |
  | --- | --- | --- | --- |
  | A pilot's snapshot includes the memory, or predates the first start and returns without a reboot. | Yes. | Each new gateway of a pilot waits for an operator's request that follows its own. | With no fault at all, no installed gateway trains until a further command. |
  | Three or more machines, a whole earlier list, return to snapshots together. | Only after a growth from three to seven, or if some were removed, so that they are fewer than half of the members. Otherwise it is outside. | Hold back new gateways after a total outage of a cluster of any size. | After a power cut, rounds must resume with no operator. |
- **What failed first:** the second wait, in 308b563: three replicas did not serve their only gateway after a power cut.
  A growth that waits for every enrolled gateway (cddf042) needs all of them installed. Revoking the others instead does not help, since the snapshot lacks the revocations.
- **Cost:** none.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_with_the_memory_does_not_admit_a_new_gateway`,
  `tests/coordinator/api/test_snapshot_admission.py::test_restart_holds_back_only_the_gateways_that_have_never_connected`

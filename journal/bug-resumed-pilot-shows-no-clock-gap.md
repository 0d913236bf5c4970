# A pilot that resumes from a snapshot of its memory can lose a gateway's updates, if no clock shows the gap

Status: no fix possible

- **Found by:** the analysis of [the fix for such snapshots](bug-snapshot-admits-new-gateway.md). Only the test below shows it.
- **Symptom:** the pilot has grown since the snapshot. It acknowledges the batch of a gateway that lacks the newer list, and loses it when a peer reaches it.
  Its clock must resume where it stopped, and the gateway must state no time (release 0.2.0), or have a clock that is slow by that gap.
  Release 0.3.0 declares its offset, so the argument covers neither [a new gateway](bug-resumed-pilot-admits-new-old-gateway.md) of that release nor [a known one](bug-resumed-pilot-serves-known-old-gateway.md).
- **Cause:** compare two executions, in both of which a gateway's bundle is enrolled and copied before time T.
  1. The pilot runs on, and never grows. The gateway is installed, and connects at T.
  2. The pilot's memory and disk are saved at T. It grows, and returns to that state with its clocks at T, cut off from the new replicas. The gateway is installed, and connects; if it states a time, its clock shows T.

  The pilot and the gateway have the same state, read the same clocks and get the same messages in both. Neither has the address of a new replica, and no operator acts.
  The first is every ordinary installation, so the pilot must acknowledge the batch. So it does in the second, where the others have already ended that round.

  Only the growth could exclude the second, by waiting until the gateway has the newer list. But a bundle may be lost or never installed, and the workstation cannot tell that from a copy that will be installed later.
  Whatever ends the wait without the gateway, such as an option, a revocation or a timeout, changes neither the snapshot nor the copy, so the second execution follows it unchanged. An expiry needs the clocks that show T.
  With a snapshot from after `replica add`, the same holds for a known gateway that has been offline since: the registered replicas do not answer in the first execution either, because they have not started.
- **Fix:** none that keeps both a pilot's installation without an operator, and its growth after a lost bundle.
  The argument assumes a machine that does not tell its programs of the return. A hypervisor's generation id could, where it exists; that was not tried.
  A gap counts only above 10 s, since clocks differ and processes pause. A growth and a return within that time also go unnoticed.
- **What failed first:** the options in [that entry](bug-snapshot-admits-new-gateway.md).
- **Cost:** none.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_with_the_memory_does_not_admit_a_new_gateway`

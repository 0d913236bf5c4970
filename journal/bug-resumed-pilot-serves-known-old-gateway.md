# A pilot that resumes with its old clock from a snapshot after `replica add` can lose the updates of a known gateway of 0.3.0

Status: fixed

- **Found by:** the independent review of [the argument that no clock shows the gap](bug-resumed-pilot-shows-no-clock-gap.md). Only the test below shows it.
- **Symptom:** The snapshot includes the memory, and was taken before the registered replicas joined. The gateway has been offline since. The pilot acknowledges its batch, and loses it when a peer arrives.
- **Cause:** Release 0.3.0 states no time on a new stream. Its clock shows the gap only in a declaration, which need not precede its batch, and the pilot does not act on that of a known gateway.
- **Fix:** While the registered replicas could outgrow it, a cluster defers the check-ins and batches of each gateway whose last declaration names release 0.3.0. The gateway still connects, declares and stores the member list. The wait ends when those replicas have joined or are removed, or with the gateway's upgrade.
  On real processes, a gateway that a daemon of 0.3.0 had declared waited after `replica add`, and was served by three replicas. The snapshot itself was not run.
- **What failed first:** On paper, two declarations on each new stream. Release 0.3.0 makes the second only if its offset has changed, so a healthy pilot would wait for it in vain.
- **Cost:** Such a gateway does not train between `replica add` and the time when the second replica is active. The pilot logs `gateways_wait_for_growth` with the ways to end that.
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_known_gateway_of_release_0_3_0_is_blocked_once_it_declares_a_gap`,
  `tests/coordinator/api/test_snapshot_admission.py::test_gateway_of_release_0_3_0_waits_for_the_growth_or_its_upgrade`

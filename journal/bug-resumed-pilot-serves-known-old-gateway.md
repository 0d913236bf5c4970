# A pilot that resumes with its old clock from a snapshot after `replica add` can lose the updates of a known gateway of 0.3.0

Status: fixed

- **Found by:** the independent review of [the argument that no clock shows the gap](bug-resumed-pilot-shows-no-clock-gap.md). Only the test below shows it.
- **Symptom:** The snapshot includes the memory, and was taken before the registered replicas joined. The gateway has been offline since. The pilot acknowledges its batch, and loses it when a peer arrives.
- **Cause:** Release 0.3.0 states no time on a new stream. Its clock shows the gap only in a declaration, which need not precede its batch, and the pilot does not act on that of a known gateway.
- **Fix:** Release 0.5.0 [refuses gateways before 0.4.0](old-gateways.md). Every gateway that it serves states its time on each new stream.
- **What failed first:** Built and withdrawn: during a growth, defer the check-ins and batches of each gateway whose last declaration names release 0.3.0. The test below passed, and a real pilot grew to three.
  But with such a gateway in the quorum, the independent test saw no round in 35 s after `replica add`, where the earlier code published throughout. Every ordinary growth would stop training until the second machine is installed, which breaks the promise that rounds go on.
  On paper, two declarations on each new stream have the same effect, because a healthy gateway of 0.3.0 need not make a second one for hours. Acting only on a declared gap would pass the test, but not protect a batch that arrives first.
- **Cost:** Such a gateway must be upgraded.
- **Test:** `tests/coordinator/state/test_outdated_gateways.py::test_outdated_gateway_is_refused_with_the_upgrade_step`. The failing test of the gap itself is in commit 201b5ab.

# A snapshot that returns without a reboot, or those of three machines together, can lose a new gateway's updates

Status: fixed

- **Found by:** the analysis of [a pilot's snapshot](bug-pilot-snapshot-serves-old-client.md). Real processes lost a batch with a copy from before the first start, and with a stopped pilot that resumed after a copy of its disk had grown.
  The latter also lost that of a known gateway, if it was stopped after `replica add` and the gateway was offline since. The case of three machines is shown only by the tests below.
- **Symptom:** a gateway that has never connected, with a bundle from before a growth or release 0.2.0, reaches the old machines before a peer does. They acknowledge its batch, and lose it.
- **Cause:** only a restarted cluster of one or two held back a new gateway, and no growth waited for it.
- **Fix:** time passes while a snapshot is away, and a pilot now treats such a gap of over 10 s like a restart. For larger lists, the change of members waits.

  | case | what shows it | who waits |
  | --- | --- | --- |
  | The snapshot includes the memory, and its clock is right again. | Each process reads its clock every second, and a worker also at each request. It sees the jump. | New gateways, for an operator's request. |
  | Its clock resumes where it stopped. | Gateways state their time, and one is ahead. | That gateway's check-ins and batches, if it is new, for an operator's request. |
  | Either, with registered replicas. No client's list is then newer than the snapshot's. | The same. | Every gateway after a jump, or one that is further ahead than before, until those replicas have joined. |
  | It predates the first start. | The time since `cluster bootstrap`. | New gateways, for an operator's request. |
  | Two or more machines of an earlier list, which are fewer than half of the members. | Nothing: they must resume after a power cut. | The addition or removal that would make them so few, also for the gateways that have never connected. |

  [A resumed pilot whose gap no clock shows](bug-resumed-pilot-shows-no-clock-gap.md) has its own entry, as has [a gateway that is revoked but still runs](bug-pilot-snapshot-serves-old-client.md).
- **What failed first:**

  | option | result |
  | --- | --- |
  | Hold back new gateways after a total outage of any cluster (308b563) | Three replicas did not serve their only gateway after a power cut. |
  | Every growth waits for every enrolled gateway (cddf042) | No pilot could grow before all were installed. |
  | Keep the wait for registered replicas in the workers' memory | A real snapshot moved to etcd by itself, restarted its workers, and lost a batch. |
  | Hold back the `Connect` of a gateway that is ahead | A real gateway with a fast clock never got the cluster's time for its forecast. A snapshot may now answer its `Declare`, which it repeats at the grown cluster. |
  | Each new gateway of a pilot waits for an operator (on paper) | With no fault at all, none would train until a further command. |
  | The gateway submits the batch again to the grown cluster (on paper) | That cluster has published the same round without it, and the snapshot's version has been fetched. |
  | Detect gaps in a cluster of two as well (on paper) | A replica adopts its peer's confirmation, also that of one that has not noticed its own gap yet. |
- **Cost:** a pilot needs one operator's request before it admits a new gateway also after a pause or a forward step of its clock, and after a first start over 10 s after the bootstrap. A new gateway whose clock is over 10 s ahead of the pilot's needs one before it trains.
  Between `replica add` and the start of that replica, the same stops known gateways. `Connect` and the frame with the member generation have one more field.
  A fifth or seventh replica, or a removal, needs each uninstalled gateway that knows fewer than half of the members to connect, or to be revoked and enrolled again.
  That check counts every removal, because of [a replica that was removed before it had joined a pilot](bug-removed-replica-joins-resumed-pilot.md).
- **Test:** `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_whose_clock_is_behind_takes_no_work_of_a_new_gateway`,
  `tests/coordinator/api/test_snapshot_admission.py::test_snapshot_with_the_memory_does_not_admit_a_new_gateway`, `tests/coordinator/api/test_snapshot_admission.py::test_gap_during_a_growth_blocks_a_known_gateway_until_it_ends`,
  `tests/coordinator/api/test_snapshot_admission.py::test_first_start_is_unconfirmed_only_after_a_reboot_or_a_delay`, `tests/deployment/test_growth_bundles.py::test_growth_waits_for_an_uninstalled_gateway_that_could_trust_two_or_more_snapshots`,
  `tests/deployment/test_growth_bundles.py::test_replacement_waits_for_an_uninstalled_gateway_that_could_trust_the_removed_replica`

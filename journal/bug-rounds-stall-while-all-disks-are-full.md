# Rounds stalled while every replica's disk was full

Status: not reproduced

- **Found by:** [three benchmark runs](round-explanations.md) whose machine ran out of space.
- **Symptom:** no round ended. That is required while no majority can store anything, so we tested whether the stall outlasts its cause.
- **What was tried:** three replicas shared one tmpfs, which was filled during an open round, for 5 s and then for 40 s. The round's batch got no answer meanwhile, and the replicas' states showed the failing disks or etcd.
  It was accepted 7 s and 18 s after the space was freed, with no operator. Both rounds published, and the audit was clean. The fault schedules have the same case as `fill_all_disks`.
  One such schedule (seed 2) filled all disks three times; rounds resumed, and the checker found no violation.

"""A warm standby sums each payload as it commits, so a takeover sums nothing again (journal/closing-cost.md).

Put this directory on PYTHONPATH, and run `closing_cost.py --kill 0.99`.
"""

import sys

if "joulefed.coordinator" in sys.orig_argv:
    from joulefed.coordinator.log.summing import RoundSummer
    from joulefed.coordinator.worker.owner import PartitionOwner
    from joulefed.coordinator.worker.partition_worker import Worker

    summers: dict[int, RoundSummer] = {}  # By partition.
    replay_to_head = Worker._replay_to_head
    update_summer = PartitionOwner._update_summer

    async def replay_and_sum(worker, view):
        partition = await replay_to_head(worker, view)
        segments = partition.update_segments
        if worker.owner is None and segments:
            if worker.index not in summers or summers[worker.index].segments[0] != segments[0]:
                summers[worker.index] = RoundSummer(
                    worker.blobs.read_blob, {0: worker.tracker.view.control.model.layout}
                )
            for ref in segments[len(summers[worker.index].segments) :]:
                summers[worker.index].add_segment(ref)
        return partition

    def adopt_summer(owner, *arguments):
        owner.summer = summers.pop(owner.partition.index, owner.summer)
        update_summer(owner, *arguments)

    Worker._replay_to_head = replay_and_sum
    PartitionOwner._update_summer = adopt_summer

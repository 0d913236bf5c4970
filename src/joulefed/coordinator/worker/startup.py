"""The order in which the workers of a process start.

After a power cut, each head still names its last owner. That replica replays those logs first. If its
standbys' replays and the gateways' handshakes shared the core, the successors would take the partitions, and
one replica could end up with all of them (journal/reconnection-storms.md).
"""

import asyncio
import time
from collections.abc import Iterable

from joulefed.coordinator.worker.partition_worker import Worker

MAX_RECLAIM_S = 10.0
POLL_INTERVAL_S = 0.05


def is_reclaiming(worker: Worker) -> bool:
    return worker.owner is None and worker.tracker.view.heads[worker.index].owner == worker.config.name


async def wait_for_reclaims(workers: Iterable[Worker]) -> None:
    deadline_s = time.monotonic() + MAX_RECLAIM_S
    while any(map(is_reclaiming, workers)) and time.monotonic() < deadline_s:
        await asyncio.sleep(POLL_INTERVAL_S)

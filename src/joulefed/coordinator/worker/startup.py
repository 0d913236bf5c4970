"""The order in which the workers of a process start (journal/reconnection-storms.md).

After a power cut, each head still names its last owner. That replica replays those logs first. If its
standbys' replays shared the core, the successors would take the partitions, and divide them unevenly.

Gateways' handshakes wait until every partition has an owner. Before that, a worker could only refuse the
gateway, which would repeat the handshake elsewhere, and its busy event loop would slow its peers' catch-up.
"""

import asyncio
import time
from collections.abc import Iterable
from contextlib import suppress

from joulefed.coordinator.worker.partition_worker import Worker
from joulefed.errors import JoulefedError
from joulefed.protocol.endpoints import HEALTH
from joulefed.protocol.operator import Parameters

MAX_RECLAIM_S = 10.0
MAX_OWNER_WAIT_S = 5.0  # Longer than the takeover from a replica that has not returned.
MAX_HANDSHAKE_PAUSE_S = 20.0  # A worker with an empty disk may catch up for minutes.
POLL_INTERVAL_S = 0.1
HEALTH_TIMEOUT_S = 1.0


def is_reclaiming(worker: Worker) -> bool:
    return worker.owner is None and worker.tracker.view.heads[worker.index].owner == worker.config.name


async def wait_for_reclaims(workers: Iterable[Worker]) -> None:
    deadline_s = time.monotonic() + MAX_RECLAIM_S
    while any(map(is_reclaiming, workers)) and time.monotonic() < deadline_s:
        await asyncio.sleep(POLL_INTERVAL_S)


async def wait_for_owners(workers: Iterable[Worker]) -> None:
    deadline_s = time.monotonic() + MAX_OWNER_WAIT_S
    for worker in workers:
        while time.monotonic() < deadline_s and not await _has_owner(worker):
            await asyncio.sleep(POLL_INTERVAL_S)


async def _has_owner(worker: Worker) -> bool:
    if worker.owner is not None:
        return True
    with suppress(JoulefedError):
        return (await worker.call_owner(worker.index, HEALTH, Parameters(), HEALTH_TIMEOUT_S)).is_owner
    return False

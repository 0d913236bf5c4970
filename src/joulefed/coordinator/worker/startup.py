"""The order in which the workers of a process start (journal/reconnection-storms.md).

After a power cut, each head still names its last owner. That replica replays those logs first. If its
standbys' replays shared the core, the successors would take the partitions, and divide them unevenly. For
the same reason, a standby first waits for an owner whose machine runs, but which is still catching up.

Gateways' handshakes wait for all those owners. Before that, a worker could only refuse the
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
MAX_OWNER_WAIT_S = 5.0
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
        while time.monotonic() < deadline_s and await _is_owner_starting(worker):
            await asyncio.sleep(POLL_INTERVAL_S)


async def _is_owner_starting(worker: Worker) -> bool:
    owner_name = worker.tracker.view.heads[worker.index].owner
    if owner_name in (None, worker.config.name) or not await worker.probe_owner():
        return False
    with suppress(JoulefedError):
        return not (await worker.call_owner(worker.index, HEALTH, Parameters(), HEALTH_TIMEOUT_S)).is_owner
    return worker.find_owner_url(worker.index) is not None

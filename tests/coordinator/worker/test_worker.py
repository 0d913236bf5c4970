import asyncio
import time

import pytest

from joulefed.coordinator.api.operator.control import Controls
from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.state.takeover import get_busy_key
from joulefed.coordinator.worker import busy_heartbeats
from joulefed.errors import UnavailableError
from joulefed.protocol.operator import Resumption
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT


async def wait_for_new_owner(worker):
    previous = worker.owner
    while worker.owner in (None, previous):
        await worker.tracker.view_changed.wait()


async def test_lost_ownership_leaves_no_cancellation_request(running):
    """With a pending request, Python 3.11.2 and aiohttp raise CancelledError, which ends the worker."""
    worker, task, _ = running
    await worker.tracker.swap_values({}, {get_head_key(0): worker.tracker.view.heads[0]})
    await wait_for_new_owner(worker)
    assert task.cancelling() == 0


@pytest.mark.parametrize("has_landed", [False, True])
async def test_owner_keeps_its_queue_through_a_swap_of_unknown_outcome(running, has_landed):
    worker, _, store = running
    owner, compare_and_swap, reply = worker.owner, store.compare_and_swap, asyncio.Future()

    async def fail_next_commit(expected, values):
        if "round" not in expected:
            return await compare_and_swap(expected, values)
        store.compare_and_swap = compare_and_swap
        if has_landed:
            await compare_and_swap(expected, values)
        raise UnavailableError("no response")

    store.compare_and_swap = fail_next_commit
    owner.submit_request(GATEWAY, CONNECT, reply.set_result)
    assert (await reply).connection_number == (2 if has_landed else 1)
    assert worker.owner is owner


async def test_overdue_heartbeat_is_reported_in_the_busy_key(running):
    worker, _, store = running
    store.compare_and_swap = lambda *_: asyncio.Future()
    task = asyncio.create_task(busy_heartbeats._send_heartbeats(worker.config, [worker]))
    while get_busy_key(0) not in await store.read_snapshot():
        await asyncio.sleep(0.05)
    task.cancel()
    assert worker.owner.log.heartbeat_due_s < time.monotonic()


@pytest.mark.parametrize("open_after_s", [0.0, None])
async def test_repeated_resume_writes_no_key_that_the_due_opening_compares(running, open_after_s):
    worker, task, _ = running
    task.cancel()  # Without a leader, the opening stays due.
    await asyncio.wait([task])
    await Controls(worker, GATEWAY).resume_rounds(Resumption(0.0))
    revision = worker.tracker.view.status_revision
    status = await Controls(worker, GATEWAY).resume_rounds(Resumption(open_after_s))
    assert not status.is_paused
    assert (await worker.tracker.read_view()).status_revision == revision

import asyncio
import math

import pytest
from msgspec.structs import replace

from joulefed.coordinator.api.operator.control import Controls
from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.state.takeover import TakeoverPolicy
from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Member
from joulefed.protocol.operator import Resumption
from joulefed.protocol.speed import Resource, SlowReplica
from joulefed.storage.slow_replicas import encode_slow_state
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT
from tests.support.waiting import wait_until


async def test_lost_ownership_leaves_no_cancellation_request(running):
    """With a pending request, Python 3.11.2 and aiohttp raise CancelledError, which ends the worker."""
    worker, task, _ = running
    previous = worker.owner
    await worker.tracker.swap_values({}, {get_head_key(0): worker.tracker.view.heads[0]})
    await wait_until(lambda: worker.owner not in (None, previous))
    assert task.cancelling() == 0


@pytest.mark.parametrize("has_landed", [False, True])
async def test_owner_keeps_its_queue_through_a_swap_of_unknown_outcome(running, has_landed):
    worker, _, store = running
    owner, compare_and_swap, reply = worker.owner, store.compare_and_swap, asyncio.Future()

    async def fail_next_commit(expected, *arguments):
        if "round" not in expected:
            return await compare_and_swap(expected, *arguments)
        store.compare_and_swap = compare_and_swap
        if has_landed:
            await compare_and_swap(expected, *arguments)
        raise UnavailableError("no response")

    store.compare_and_swap = fail_next_commit
    owner.submit_request(GATEWAY, CONNECT, reply.set_result)
    assert (await reply).connection_number == (2 if has_landed else 1)
    assert worker.owner is owner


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


async def test_owner_is_busy_only_while_a_request_waits_for_a_swap(running):
    owner, reply = running[0].owner, asyncio.Future()
    await wait_until(lambda: owner.busy_since_s == math.inf)
    owner.submit_request(GATEWAY, CONNECT, reply.set_result)
    assert owner.busy_since_s < math.inf
    await reply
    await wait_until(lambda: owner.busy_since_s == math.inf)


async def test_standby_takes_the_partition_of_an_owner_that_becomes_slow(running, monkeypatch):
    worker, _, store = running
    previous = worker.owner
    other = Member(replace(worker.config.address, name="other"))
    membership = replace(worker.membership, members=(*worker.membership.members, other))
    monkeypatch.setattr(type(worker), "membership", membership)
    monkeypatch.setattr(TakeoverPolicy, "schedule_failover", lambda *_: math.inf)
    monkeypatch.setattr(TakeoverPolicy, "schedule_rebalancing", lambda *_: math.inf)
    head = replace(worker.tracker.view.heads[0], owner="other")
    await worker.tracker.swap_values({}, {get_head_key(0): head})
    await wait_until(lambda: worker.owner is None)

    await store.compare_and_swap({}, encode_slow_state("other", SlowReplica("other", Resource.CPU, 0.1)))
    await wait_until(lambda: worker.owner not in (None, previous))
    assert worker.tracker.view.heads[0].owner == worker.config.name

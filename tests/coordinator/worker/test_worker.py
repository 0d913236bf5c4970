import asyncio
import math
from unittest.mock import AsyncMock, Mock
from urllib.parse import urlsplit

import pytest
from aiohttp.test_utils import make_mocked_request
from msgspec.structs import replace

from joulefed.coordinator.api.operator.control import Controls
from joulefed.coordinator.log.records import get_head_key
from joulefed.coordinator.state.takeover import TakeoverPolicy
from joulefed.coordinator.worker import partition_worker
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import UnavailableError
from joulefed.protocol.membership import Member, Membership, ReplicaAddress
from joulefed.protocol.operator import Resumption, SettingsChange
from joulefed.supervisor.start_gate.api import _handle_link_test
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


@pytest.mark.parametrize("has_standbys", [False, True])
async def test_owner_that_can_store_only_empty_blobs_yields_to_a_standby(running, monkeypatch, has_standbys):
    worker, _, _ = running
    write_to_majority, sleep, delays_s = worker.blobs.write_to_majority, asyncio.sleep, []

    async def write_empty_blob(kind, round_id, data, *arguments):
        if data:
            raise UnavailableError("no majority stored the segment")
        return await write_to_majority(kind, round_id, data, *arguments)

    async def record_delay(delay_s, *arguments):
        if asyncio.current_task() is running[1]:
            delays_s.append(delay_s)
            delay_s = 0
        await sleep(delay_s, *arguments)

    if has_standbys:
        monkeypatch.setattr(type(worker.membership), "owner_names", [worker.config.name, "standby"])
    monkeypatch.setattr(worker.blobs, "write_to_majority", write_empty_blob)
    monkeypatch.setattr(asyncio, "sleep", record_delay)
    for _ in range(2):
        (owner := worker.owner).submit_request(GATEWAY, CONNECT, lambda _: None)
        await wait_until(lambda owner=owner: worker.owner not in (None, owner))
    assert [delay_s > worker.config.failover_timeout_s for delay_s in delays_s] == [False, has_standbys]


async def test_owner_that_receives_no_large_message_yields_until_it_does(running, monkeypatch):
    worker, _, _ = running
    standby = Member(replace(worker.config.address, name="standby"))
    membership = replace(worker.membership, members=(*worker.membership.members, standby))
    monkeypatch.setattr(type(worker), "membership", membership)
    send_request = AsyncMock(side_effect=UnavailableError("no response"))
    monkeypatch.setattr(partition_worker, "send_http_request", send_request, raising=False)
    monkeypatch.setattr(partition_worker, "LINK_RETEST_INTERVAL_S", 0.05, raising=False)
    monkeypatch.setattr(partition_worker, "BACKOFF_FACTOR", 0.0)
    monkeypatch.setattr(TakeoverPolicy, "schedule_failover", lambda *_: math.inf)
    monkeypatch.setattr(TakeoverPolicy, "schedule_rebalancing", lambda *_: -math.inf)
    controls = Controls(worker, GATEWAY)
    await controls.update_settings(SettingsChange({"deadline_s": 0.3}))
    await controls.resume_rounds(Resumption(0.0))

    await wait_until(lambda: send_request.await_count >= 4)
    assert worker.owner is None
    send_request.side_effect, send_request.return_value = None, (200, b"")
    await wait_until(lambda: worker.owner is not None)


@pytest.mark.parametrize(
    ("round_bytes", "rates_bytes_per_s", "is_sufficient"),
    [
        (10**7, [375e3, 375e3], True),
        (10**9, [375e3, 375e3], False),
        (10**9, [1e8, 375e3], True),
        (10**9, [1e8, 375e3, 375e3, 375e3], False),
        (10**9, [1e8, 1e8, 375e3, 375e3], True),
    ],
)
async def test_link_from_a_majority_must_carry_the_largest_round(
    store, monkeypatch, round_bytes, rates_bytes_per_s, is_sufficient
):
    rates = {f"host-{index}": rate for index, rate in enumerate([0, *rates_bytes_per_s])}
    members = tuple(Member(ReplicaAddress(name, name, 1000)) for name in rates)
    membership = Membership(partition_count=2, members=members)
    config = Mock(failover_timeout_s=2.0, time_scale=1.0, seed_membership=membership)
    config.name = "host-0"
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    worker = partition_worker.Worker(
        config, 0, tracker, Mock(get_round_sizes=lambda: {1: round_bytes, 2: 0}), Mock()
    )

    async def send_request(_, url, timeout_s):
        response = await _handle_link_test(make_mocked_request("GET", url))
        size_bytes = len(response.body.decode())
        if size_bytes > timeout_s * rates[urlsplit(url).hostname]:
            raise UnavailableError("no response")

    monkeypatch.setattr(partition_worker, "send_http_request", send_request)
    monkeypatch.setattr(TakeoverPolicy, "schedule_failover", lambda *_: 0.0)
    assert await worker._test_link() == is_sufficient
    assert (worker._schedule_takeover() == 0.0) == is_sufficient


async def test_replaced_owner_tests_its_link_before_it_reclaims(running, monkeypatch):
    worker, _, _ = running
    previous, test_link = worker.owner, AsyncMock(side_effect=[False, True])
    monkeypatch.setattr(worker, "_test_link", test_link)
    monkeypatch.setattr(TakeoverPolicy, "schedule_failover", lambda *_: math.inf)
    monkeypatch.setattr(TakeoverPolicy, "schedule_rebalancing", lambda *_: -math.inf)
    await worker.tracker.swap_values({}, {get_head_key(0): worker.tracker.view.heads[0]})
    await wait_until(lambda: worker.owner not in (None, previous))
    assert test_link.await_count == 2


async def test_interrupted_link_test_is_repeated(running, monkeypatch):
    worker, _, _ = running
    test_link = AsyncMock(side_effect=asyncio.Event().wait)
    monkeypatch.setattr(worker, "_test_link", test_link)
    controls = Controls(worker, GATEWAY)
    await controls.update_settings(SettingsChange({"deadline_s": 0.1}))
    await controls.resume_rounds(Resumption(0.0))
    await wait_until(lambda: test_link.await_count == 1 and not worker.owner.partition.is_round_active)
    await worker.tracker.swap_values({}, {get_head_key(0): worker.tracker.view.heads[0]})
    await wait_until(lambda: test_link.await_count == 2)

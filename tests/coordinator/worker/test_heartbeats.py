import asyncio
import math
import queue
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.records import Head
from joulefed.coordinator.state.takeover import HEARTBEAT_REQUEST_KEY, build_liveness_record
from joulefed.coordinator.worker import heartbeats
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.outcomes import RoundPhase
from tests.support.waiting import TIMEOUT_S, wait_until

RECORD = build_liveness_record("a", 0, [0, 1])


class SilentStore:
    """The thread's store. As in an election, it answers no write."""

    def __init__(self):
        self.writes = queue.Queue()

    async def write_unconfirmed(self, values):
        self.writes.put(values)
        await asyncio.Future()

    async def close(self):
        pass


@pytest.fixture
async def process(store, start_task, monkeypatch):
    """An idle process of replica a, which owns both partitions."""
    tracker, thread_store = ViewTracker(store, await store.read_snapshot(), 1.0), SilentStore()
    await tracker.swap_values({}, {f"partition/{index}": Head(owner="a") for index in range(2)})
    monkeypatch.setattr(heartbeats, "open_metadata_store", lambda _: thread_store)
    monkeypatch.setattr(heartbeats, "IDLE_REQUEST_INTERVAL_S", 1e6)
    monkeypatch.setattr(heartbeats, "FETCH_PERIOD_S", 0.0)
    monkeypatch.setattr(heartbeats, "STUCK_FACTOR", 1e3)
    membership = SimpleNamespace(members="abc")
    workers = [
        SimpleNamespace(index=index, membership=membership, owner=SimpleNamespace(busy_since_s=math.inf))
        for index in range(2)
    ]
    config = SimpleNamespace(name="a", failover_timeout_s=0.05)
    start_task(heartbeats.HeartbeatSender(config, tracker, workers).send_heartbeats())
    return SimpleNamespace(tracker=tracker, workers=workers, thread_writes=thread_store.writes)


async def test_request_is_answered_for_every_partition_but_a_stuck_one(process):
    tracker = process.tracker
    process.workers[0].owner.busy_since_s = -math.inf
    await wait_until(lambda: tracker.request_heartbeats() or HEARTBEAT_REQUEST_KEY in tracker.view.revisions)
    await wait_until(lambda: tracker.liveness.silent_since_s[1] == math.inf)
    assert tracker.liveness.silent_since_s[0] < math.inf


async def test_heartbeats_are_requested_when_the_opening_approaches(process):
    tracker, view = process.tracker, process.tracker.view
    assert HEARTBEAT_REQUEST_KEY not in view.revisions
    entry = replace(view.round, next_open_at_s=tracker.clock.get_time() + 0.2)
    await tracker.swap_values({}, {"round": entry, "control": replace(view.control, is_paused=False)})
    await tracker.wait_for_change(view, HEARTBEAT_REQUEST_KEY)


async def test_thread_sends_heartbeats_while_the_event_loop_is_blocked(process):
    assert process.thread_writes.get(timeout=TIMEOUT_S) == RECORD


async def test_heartbeat_that_an_election_drops_does_not_delay_the_next(process, store):
    await process.tracker.swap_values(
        {}, {"round": replace(process.tracker.view.round, phase=RoundPhase.OPEN)}
    )
    store.compare_and_swap = lambda *_: asyncio.Future()
    write_count = process.thread_writes.qsize()
    await wait_until(lambda: process.thread_writes.qsize() > write_count + 10)

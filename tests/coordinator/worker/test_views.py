import asyncio
import time

import pytest

from joulefed.coordinator.log.records import Head, encode_stored
from joulefed.coordinator.worker import views
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.storage.metadata import Entry
from tests.support.waiting import wait_until


async def write_owner(store, partition, owner):
    key = f"partition/{partition}"
    return {key: (await store.compare_and_swap({}, {key: encode_stored(Head(owner=owner))})).snapshot[key]}


async def test_watch_updates_the_view_but_does_not_prove_it_current(store, start_task):
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    start_task(tracker.follow_changes())
    await wait_until(lambda: store.watch_changes.called)
    view, time_s, read_count = tracker.view, time.monotonic(), store.read_snapshot.call_count
    await write_owner(store, 0, "a")
    await tracker.wait_for_change(view, "partition/0")
    assert (tracker.view.heads[0].owner, store.read_snapshot.call_count) == ("a", read_count)
    await tracker.read_view(time_s)
    assert store.read_snapshot.call_count == read_count + 1


async def test_read_supplies_a_lost_event_and_replaces_a_silent_watch(store, start_task, monkeypatch):
    events = asyncio.Queue()

    async def watch_changes(_):
        while True:
            yield await events.get()

    monkeypatch.setattr(views, "MAX_WATCH_LAG_S", 0.01)
    store.watch_changes.side_effect = watch_changes
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    start_task(tracker.follow_changes())
    await wait_until(lambda: store.watch_changes.called)
    await write_owner(store, 0, "a")
    events.put_nowait(await write_owner(store, 1, "b"))
    await wait_until(lambda: tracker.view.heads[1].owner)
    assert [head.owner for head in (await tracker.read_view()).heads] == ["a", "b"]

    await tracker.swap_values({}, {"partition/0": Head()})
    await wait_until(lambda: store.watch_changes.call_count == 2)


async def test_read_waits_through_an_election_but_not_through_an_outage(store, monkeypatch):
    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    store.read_snapshot.side_effect = [UnavailableError("no leader"), {}, UnavailableError("no leader")]
    monkeypatch.setattr(views, "MAX_ELECTION_S", 60.0)
    await tracker.read_view()
    monkeypatch.setattr(views, "MAX_ELECTION_S", 0.0)
    with pytest.raises(UnavailableError):
        await tracker.read_view()


async def test_event_that_a_read_contradicts_is_never_served_and_ends_the_process(store):
    snapshot = await store.read_snapshot()

    async def watch_diverged_member(revision):
        yield {"partition/0": Entry(encode_stored(Head(owner="a")), revision + 1)}
        await asyncio.Future()

    store.watch_changes.side_effect = watch_diverged_member
    tracker = ViewTracker(store, snapshot, 1.0)
    following = asyncio.create_task(tracker.follow_changes())
    await wait_until(lambda: tracker.view.heads[0].owner)
    with pytest.raises(UnavailableError):
        await tracker.read_view()
    with pytest.raises(JoulefedError, match="other members do not have"):
        await following

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from joulefed.coordinator.worker import startup
from joulefed.errors import UnavailableError
from tests.support.waiting import TIMEOUT_S


def create_workers(owner_names):
    """Return the workers of replica `a`, of which none has claimed its partition."""
    heads = [SimpleNamespace(owner=name) for name in owner_names]
    tracker = SimpleNamespace(view=SimpleNamespace(heads=heads))
    config = SimpleNamespace(name="a")
    return [SimpleNamespace(owner=None, tracker=tracker, index=index, config=config) for index in range(3)]


@pytest.mark.parametrize("outcome", ["reclaimed", "lost", "timeout"])
async def test_other_work_waits_for_the_replicas_own_partition(monkeypatch, outcome):
    monkeypatch.setattr(startup, "MAX_RECLAIM_S", 0.1 if outcome == "timeout" else 1e3)
    workers = create_workers("bac")
    assert [startup.is_reclaiming(worker) for worker in workers] == [False, True, False]
    waiting = asyncio.create_task(startup.wait_for_reclaims(workers))
    await asyncio.sleep(0)
    assert not waiting.done()
    if outcome == "reclaimed":
        workers[1].owner = object()
    elif outcome == "lost":
        workers[1].tracker.view.heads[1].owner = "c"
    await asyncio.wait_for(waiting, TIMEOUT_S)


@pytest.mark.parametrize(
    ("timeout_s", "is_machine_up", "call_count"), [(1e3, True, 3), (1e3, False, 0), (0.0, True, 0)]
)
async def test_only_a_starting_owner_is_awaited(monkeypatch, timeout_s, is_machine_up, call_count):
    monkeypatch.setattr(startup, "MAX_OWNER_WAIT_S", timeout_s)
    own, standby, unowned = create_workers(["a", "b", None])
    standby.probe_owner = AsyncMock(return_value=is_machine_up)
    standby.find_owner_url = str
    replies = [UnavailableError("catching up"), *(SimpleNamespace(is_owner=item) for item in (False, True))]
    standby.call_owner = AsyncMock(side_effect=replies)
    await startup.wait_for_owners([own, standby, unowned])
    assert standby.call_owner.await_count == call_count

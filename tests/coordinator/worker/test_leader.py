import asyncio
from unittest.mock import AsyncMock, Mock

from msgspec.structs import replace

from joulefed.coordinator.log.records import Head
from joulefed.coordinator.worker.leader import Leader
from joulefed.coordinator.worker.views import ViewTracker
from joulefed.protocol.outcomes import RoundPhase
from tests.support.waiting import wait_until


async def test_sums_are_requested_again_after_a_takeover_but_not_after_a_commit(store, start_task):
    async def wait_forever(*_):
        await asyncio.Future()

    tracker = ViewTracker(store, await store.read_snapshot(), 1.0)
    closed = replace(tracker.view.round, phase=RoundPhase.CLOSED, quorum=0)
    await tracker.swap_values({}, {"round": closed, "partition/1": Head(owner="a")})
    collect_sums = AsyncMock(side_effect=wait_forever)
    start_task(Leader(tracker, Mock(), Mock(collect_sums=collect_sums), Mock()).run_rounds())
    await wait_until(lambda: collect_sums.await_count)
    for sensor_count in range(3):
        await tracker.swap_values({}, {"partition/1": Head(owner="a", sensor_count=sensor_count)})
    assert collect_sums.await_count == 1
    await tracker.swap_values({}, {"partition/1": Head(owner="b")})
    await wait_until(lambda: collect_sums.await_count == 2)


async def test_hold_from_a_fast_clock_delays_no_round_for_long(store, start_task):
    tracker = ViewTracker(store, await store.read_snapshot(), 20.0)
    control = replace(tracker.view.control, is_paused=False, hold=(0, tracker.clock.get_time() + 1e9))
    await tracker.swap_values(
        {}, {"control": control, "round": replace(tracker.view.round, outdated_gateway_count=0)}
    )
    start_task(Leader(tracker, Mock(), Mock(), Mock()).run_rounds())
    await wait_until(lambda: tracker.view.round.round_id == 1, timeout_s=10)

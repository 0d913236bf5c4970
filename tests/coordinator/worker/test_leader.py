from unittest.mock import Mock

from msgspec.structs import replace

from joulefed.coordinator.worker.leader import Leader
from joulefed.coordinator.worker.views import ViewTracker
from tests.support.waiting import wait_until


async def test_hold_from_a_fast_clock_delays_no_round_for_long(store, start_task):
    tracker = ViewTracker(store, await store.read_snapshot(), 20.0)
    control = replace(tracker.view.control, is_paused=False, hold=(0, tracker.clock.get_time() + 1e9))
    await tracker.swap_values(
        {}, {"control": control, "round": replace(tracker.view.round, outdated_gateway_count=0)}
    )
    start_task(Leader(tracker, Mock(), Mock(), Mock(), Mock(validations={})).run_rounds())
    await wait_until(lambda: tracker.view.round.round_id == 1, timeout_s=10)

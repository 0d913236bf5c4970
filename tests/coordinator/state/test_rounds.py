import pytest
from msgspec.structs import replace

from joulefed.coordinator.log.history import SKIP_INTERVAL, find_record
from joulefed.coordinator.log.records import Head, LogPosition
from joulefed.coordinator.state import rounds
from joulefed.planner.types import ModelForecast, PartitionForecast
from tests.audit.test_auditor import start_round_of_two_models
from tests.support.memory_log import MemoryLog, start_round
from tests.support.messages import build_check_ins, build_constant_batch


async def test_round_short_of_quorum_stays_open_until_its_close_time_and_is_abandoned():
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "ab"))
    assert [rounds.is_closing_due(log.view, now_s) for now_s in (569.0, 570.0)] == [False, True]
    summary = await log.end_round()
    assert (summary.phase, summary.version, summary.abandon_reason) == ("abandoned", 0, "too_many_lost")


async def test_quorum_saved_in_time_is_published_after_an_outage_as_a_missed_deadline():
    log = start_round()
    log.send_request(build_constant_batch(1, 0, "abc"))
    log.now_s = 5000.0
    summary = await log.end_round()
    assert (summary.phase, summary.version, summary.is_deadline_missed) == ("published", 1, True)


@pytest.mark.parametrize(("now_s", "expected_s"), [(905.0, 1800.0), (1500.0, 2400.0)])
async def test_only_a_long_outage_shifts_the_schedule(now_s, expected_s):
    log = start_round()
    await log.end_round()
    assert rounds.open_round(log.view, now_s, 0.0).next_open_at_s == expected_s


async def test_sensors_poll_during_an_overdue_opening_and_sleep_during_a_pause():
    log = start_round()
    await log.end_round()
    assert rounds.compute_wake_delay(log.view, 910.0) == rounds.OVERDUE_POLL_S
    log.control = replace(log.control, is_paused=True)
    assert rounds.compute_wake_delay(log.view, 910.0) == 890.0
    assert not rounds.is_announcement_due(log.view, 910.0)


async def run_empty_rounds(round_count):
    log = MemoryLog()
    for _ in range(round_count):
        log.open_round()
        await log.end_round()
    return log


async def test_record_search_finds_every_round_across_skip_links():
    log = await run_empty_rounds(2 * SKIP_INTERVAL + 3)
    for round_id in range(log.entry.round_id + 1):
        record = await find_record(
            log.read_blob, log.entry.record, lambda item, newest_id=round_id: item.round_id > newest_id
        )
        assert record.summary.round_id == round_id


@pytest.mark.parametrize("min_quorum", [1, 8])
async def test_announcement_after_a_late_close_awaits_the_forecast_that_can_lower_the_quorum(min_quorum):
    log = MemoryLog(quorum=8)
    log.control = replace(log.control, settings=replace(log.control.settings, min_quorum=min_quorum))
    log.connect_gateway()
    log.open_round()
    log.send_request(build_check_ins("abc"))
    log.now_s = 900.0
    heads = log.view.heads
    await log.end_round()
    outdated = replace(log.view, heads=heads)
    assert rounds.is_announcement_due(outdated, 901.0) == (min_quorum == 8)
    assert rounds.is_announcement_due(outdated, 903.0)  # A stalled partition stops no round.
    assert rounds.is_announcement_due(log.view, 900.0)
    assert (rounds.open_round(log.view, 900.0, 0.0).quorum == 8) == (min_quorum == 8)


@pytest.mark.parametrize(("missed_round_count", "is_complete"), [(1, False), (2, True)])
def test_model_without_its_quorum_does_not_wait_for_a_lost_partition(missed_round_count, is_complete):
    """Model 0 has its quorum, and the live partition has no sensor left for the other model."""
    view = start_round_of_two_models(update_count=1).view
    round_id = view.round.round_id
    exhausted = ModelForecast(possible_count=0, joint_count=0, joint_offload_count=0)
    live = replace(view.heads[0], forecast=PartitionForecast(round_id, farm_count=1, models=(exhausted,) * 2))
    position = LogPosition(round_id=round_id - missed_round_count)
    silent = Head(position=position, forecast=PartitionForecast(position.round_id, farm_count=1))
    assert rounds.is_complete(replace(view, heads=[live, silent])) == is_complete

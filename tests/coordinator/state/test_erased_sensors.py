"""Sensors whose counters go back, or whose profile changes."""

import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import CheckIn, CheckIns
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.memory_log import MemoryLog
from tests.support.messages import SENSOR_PROFILE

COSTLY_PROFILE = replace(SENSOR_PROFILE, train_j=100.0, raw_bytes=10_000_000)
EXPIRY_ROUND_COUNT = 27


def check_in(log, boot_count, sequence, profile=None, energy_j=15.0):
    item = CheckIn("a", boot_count, sequence, energy_j, 0.0, 0, {"g": 1e6}, True, profile)
    return log.send_request(CheckIns(0, [item])).decisions[0]


async def advance_rounds(log, round_count=1):
    for _ in range(round_count):
        await log.end_round()
        log.open_round()


def start_with_job(boot_count, sequence):
    log = MemoryLog(quorum=1)
    log.connect_gateway()
    check_in(log, boot_count, sequence, SENSOR_PROFILE)
    log.open_round()
    assert check_in(log, boot_count, sequence).mode is not Mode.SIT_OUT
    return log


async def test_erased_sensor_is_priced_with_its_new_profile_once_its_reports_count():
    log = start_with_job(7, 0)
    await advance_rounds(log, EXPIRY_ROUND_COUNT)
    assert check_in(log, 0, 1).reason is DecisionReason.UNREGISTERED
    assert check_in(log, 0, 1, COSTLY_PROFILE).reason is DecisionReason.LOW_ENERGY
    await advance_rounds(log)
    assert check_in(log, 0, 2, energy_j=60.0).estimated_j == pytest.approx(52.8)


@pytest.mark.parametrize("profile", [None, SENSOR_PROFILE, COSTLY_PROFILE])
async def test_erased_sensor_gets_no_job_from_its_earlier_report(profile):
    log = start_with_job(7, 0)
    await advance_rounds(log)
    decision = check_in(log, 0, 0, profile, energy_j=0.1)
    assert (decision.mode, decision.reason) == (Mode.SIT_OUT, DecisionReason.STALE_REPORT)


async def test_erased_sensor_whose_counters_catch_up_must_repeat_its_profile():
    log = start_with_job(0, 2)
    await advance_rounds(log)
    check_in(log, 0, 0, COSTLY_PROFILE)
    await advance_rounds(log)
    assert check_in(log, 0, 3).reason is DecisionReason.UNREGISTERED
    assert check_in(log, 0, 3, COSTLY_PROFILE).reason is DecisionReason.LOW_ENERGY


@pytest.mark.parametrize("change", [{"profile": COSTLY_PROFILE}, {"energy_j": 0.1}])
async def test_erased_sensor_with_the_same_counters_is_not_taken_for_a_retry(change):
    log = start_with_job(0, 0)
    await advance_rounds(log)
    assert check_in(log, 0, 0, **change).reason is DecisionReason.LOW_ENERGY


@pytest.mark.parametrize("boot_count", [0, 8])
def test_job_is_not_repeated_to_a_sensor_with_another_profile(boot_count):
    assert check_in(start_with_job(7, 0), boot_count, 0, COSTLY_PROFILE).mode is Mode.SIT_OUT


def test_job_is_repeated_after_a_reboot_only_with_the_same_profile():
    assert check_in(start_with_job(7, 0), 8, 0).reason is DecisionReason.UNREGISTERED
    assert check_in(start_with_job(7, 0), 8, 0, SENSOR_PROFILE).mode is not Mode.SIT_OUT


async def test_replayed_report_does_not_confirm_the_profile_of_an_erased_sensor():
    log = start_with_job(0, 2)
    await advance_rounds(log)
    check_in(log, 0, 0, COSTLY_PROFILE)
    assert check_in(log, 0, 2, SENSOR_PROFILE).reason is DecisionReason.STALE_REPORT
    await advance_rounds(log)
    assert check_in(log, 0, 3).reason is DecisionReason.UNREGISTERED

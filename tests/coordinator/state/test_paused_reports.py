"""No offer rests on a report that a check-in during a pause has replaced."""

import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import CheckIns
from joulefed.protocol.outcomes import Mode
from tests.support.memory_farm import LOCAL_PROFILE, SENDERS, MemoryFarm


async def announce_after_pause(period_count, energy_j):
    """Return the farm and its offers. The sensor's last report of the pause has `energy_j`."""
    farm = MemoryFarm(LOCAL_PROFILE)
    log = farm.log
    farm.request_decision()
    await log.end_round()
    log.control = replace(log.control, is_paused=True)
    for reported_j in [8.0] * period_count + [energy_j]:
        farm.report = replace(
            farm.report, sequence=farm.report.sequence + 1, energy_j=reported_j, last_job_round_id=1
        )
        log.now_s += log.control.settings.period_s * bool(period_count)
        log.send_request(CheckIns(0, [replace(farm.report, profile=None)]), SENDERS["g"])
    log.control = replace(log.control, is_paused=False)
    log.entry = replace(log.entry, next_open_at_s=log.now_s + 20.0)
    log.open_round(lead_s=20.0)
    farm.send_status()
    return farm, farm.request_offers()


@pytest.mark.parametrize("period_count", [0, 2, 10])
async def test_sensor_that_has_run_low_during_a_pause_gets_no_offer_but_a_job_once_it_has_recharged(
    period_count,
):
    farm, offers = await announce_after_pause(period_count, 3.0)
    assert not offers
    farm.log.now_s = farm.log.entry.opened_at_s
    assert farm.request_decision(energy_j=8.0).mode is Mode.LOCAL


@pytest.mark.parametrize("period_count", [0, 2])
async def test_round_after_a_short_pause_has_offers(period_count):
    assert (await announce_after_pause(period_count, 8.0))[1]

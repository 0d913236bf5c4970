"""A primary cell behind a gateway of release 0.2.0, which does not say that it is one."""

import pytest
from msgspec.structs import replace

from joulefed.audit.auditor import audit_log
from joulefed.protocol.sensor_energy import DAY_S
from tests.support.memory_farm import LOCAL_PROFILE, MemoryFarm

CAPACITY_J, LIFE_DAYS = 500.0, 100


async def test_jobs_of_an_undeclared_cell_with_a_stuck_gauge_stay_within_its_allowance():
    farm, spent_j = MemoryFarm(replace(LOCAL_PROFILE, storage_j=CAPACITY_J)), 0.0
    for _ in range(4):
        # That release reports the gauge's reading, less the share of the days after the next.
        allowance_j = CAPACITY_J * (farm.log.now_s / DAY_S + 1) / LIFE_DAYS
        spent_j += farm.request_decision(energy_j=allowance_j).estimated_j
        await farm.start_next_round()
    assert spent_j <= allowance_j


async def run_rounds(get_level, round_count):
    """Return each round's job cost. `get_level` maps the round's index, the time and the spent joules."""
    farm, costs_j = MemoryFarm(replace(LOCAL_PROFILE, storage_j=CAPACITY_J)), []
    for index in range(round_count):
        level_j = get_level(index, farm.log.now_s, sum(costs_j))
        costs_j.append(farm.request_decision(energy_j=level_j).estimated_j)
        await farm.start_next_round()
    await farm.log.end_round()
    assert not (await audit_log(farm.log.read_blob, farm.log.view)).violations
    return costs_j


@pytest.mark.parametrize("delays_s", [{1: 20.0, 3: 25.0}, {9: 400.0}], ids=["jitter", "outlier"])
async def test_delayed_reports_do_not_restart_the_count_of_a_stuck_cell(delays_s):
    costs_j = await run_rounds(lambda index, now_s, _: 10 + (now_s - delays_s.get(index, 0)) / DAY_S, 13)
    assert 5 < sum(costs_j) <= 8


async def test_gauge_that_sticks_after_it_has_moved_is_counted_from_then_on():
    costs_j = await run_rounds(lambda index, now_s, _: (10 if index else 13) + now_s / DAY_S, 8)
    assert 5 < sum(costs_j[1:]) <= 8


@pytest.mark.parametrize(
    ("get_level", "expected_count"),
    [
        (lambda *_: 5.0, 8),
        (lambda index, *_: 5.0 - 0.1 * (index % 2), 8),
        (lambda _, __, spent_j: 30 - spent_j, 8),
        (lambda index, _, spent_j: 8 + 3 * index + 0.1 * index**2 - spent_j, 8),
        (lambda index, _, spent_j: 8 + 3 * index - spent_j, 6),
    ],
    ids=["mains", "full_with_noise", "discharging", "solar", "constant_harvest"],
)
async def test_sensor_with_a_working_gauge_goes_on_training(get_level, expected_count):
    assert sum(cost_j > 0 for cost_j in await run_rounds(get_level, 8)) >= expected_count

"""A primary cell behind a gateway of release 0.2.0, which does not say that it is one."""

import pytest
from msgspec.structs import replace

from joulefed.protocol.sensor_energy import DAY_S
from tests.support.memory_farm import LOCAL_PROFILE, MemoryFarm

CAPACITY_J, LIFE_DAYS = 500.0, 100


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-gateway-of-0-2-0-overspends-stuck-cell.md"
)
async def test_jobs_of_an_undeclared_cell_with_a_stuck_gauge_stay_within_its_allowance():
    farm, spent_j = MemoryFarm(replace(LOCAL_PROFILE, storage_j=CAPACITY_J)), 0.0
    for _ in range(4):
        # That release reports the gauge's reading, less the share of the days after the next.
        allowance_j = CAPACITY_J * (farm.log.now_s / DAY_S + 1) / LIFE_DAYS
        spent_j += farm.request_decision(energy_j=allowance_j).estimated_j
        await farm.start_next_round()
    assert spent_j <= allowance_j

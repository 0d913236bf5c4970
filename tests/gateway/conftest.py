import pytest

from tests.support.gateway_farm import GatewayFarm


@pytest.fixture
async def farm(tmp_path):
    """A farm whose gateway has sensors a, b and c enrolled, and has not started."""
    async with GatewayFarm(tmp_path) as farm:
        farm.enroll_sensors("a", "b", "c")
        yield farm

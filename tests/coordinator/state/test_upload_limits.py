"""No offload exceeds the `max_readings_bytes` of its gateway."""

import pytest
from msgspec.structs import replace

from joulefed.protocol.messages import Declare
from joulefed.protocol.outcomes import DecisionReason, Mode
from tests.support.memory_farm import OFFLOAD_PROFILE, SENDERS, MemoryFarm
from tests.support.messages import GATEWAY_PROFILE

FLEXIBLE_PROFILE = replace(OFFLOAD_PROFILE, train_j=2.5, train_s=100.0)


def limit_uploads(farm, gateway_id):
    farm.cores[gateway_id].profile = profile = replace(GATEWAY_PROFILE, max_readings_bytes=65536)
    farm.log.send_request(Declare(1, 1, profile), SENDERS[gateway_id])


@pytest.mark.parametrize(
    ("gateway_id", "missing_bytes", "expected_mode"),
    [("g", 0, Mode.LOCAL), ("g", 65536, Mode.OFFLOAD), ("sibling", 65536, Mode.LOCAL)],
)
def test_sensor_whose_upload_exceeds_the_limit_trains_locally(gateway_id, missing_bytes, expected_mode):
    farm = MemoryFarm(FLEXIBLE_PROFILE, goodput_bps={gateway_id: 1e6}, missing_bytes=missing_bytes)
    limit_uploads(farm, gateway_id)
    assert farm.request_decision().mode is expected_mode


async def test_offer_is_not_handed_over_once_the_upload_exceeds_the_limit():
    farm = MemoryFarm(OFFLOAD_PROFILE, missing_bytes=65536)
    limit_uploads(farm, "g")
    assert farm.request_decision().mode is Mode.OFFLOAD
    await farm.start_next_round()
    assert farm.request_decision(missing_bytes=0).reason is DecisionReason.NO_CAPACITY

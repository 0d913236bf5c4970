"""A gateway whose requests wait for its CPU."""

from unittest.mock import Mock

from msgspec.structs import replace

from joulefed.gateway.coap import request_queue
from joulefed.gateway.jobs import job_readings
from joulefed.learning.series import encode_readings
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import CheckInReply
from joulefed.sensor.requests import send_request
from tests.support.gateway_farm import CHECK_IN, create_readings


async def test_postponed_check_in_keeps_its_readings_and_is_screened_at_its_poll(farm, monkeypatch):
    gateway = await farm.start_gateway()
    await gateway.is_declared.wait()
    screen_readings = Mock(wraps=job_readings.screen_readings)
    monkeypatch.setattr(job_readings, "screen_readings", screen_readings)
    channel = farm.open_channel("a")
    assert not gateway.is_short_of_cpu()

    with monkeypatch.context() as patch:
        patch.setattr(request_queue, "MIN_OVERLOAD_COUNT", 0)
        patch.setattr(request_queue, "MIN_OVERLOAD_DELAY_S", 0.0)
        request = replace(CHECK_IN, recent_readings=encode_readings(create_readings(3)))
        decision = (await send_request(channel, request, CheckInReply)).decision
    assert decision.mode is Mode.SIT_OUT and decision.wait_s > 9
    assert len(gateway.readings.read_range("a").times_s) == 3
    assert not screen_readings.called

    await send_request(channel, replace(CHECK_IN, sequence=2), CheckInReply)
    assert screen_readings.called
    assert gateway.is_short_of_cpu()

"""The gateway announces no BERT, so it sends such a block only on request."""

import numpy as np

from joulefed.protocol.sensor_messages import SliceReply, SliceRequest
from joulefed.protocol.settings import ModelSettings
from joulefed.sensor.requests import send_request
from tests.support.fake_coordinator import FakeCoordinator


async def test_large_reply_on_tcp_has_bert_blocks_only_after_a_request_for_one(farm, monkeypatch):
    model = ModelSettings(parameter_count=2**15, block_size=256)
    farm.coordinator = FakeCoordinator(model.layout)
    farm.enroll_sensors("a", blocks=np.arange(128, dtype="<u4").tobytes())
    await farm.start_gateway(model=model)
    channel, size_exponents = farm.open_channel("a"), []

    async def record_block(request, exchange_message=channel.exchange_message):
        response = await exchange_message(request)
        size_exponents.append(response.opt.block2.size_exponent)
        return response

    monkeypatch.setattr(channel, "exchange_message", record_block)
    assert len((await send_request(channel, SliceRequest(1, 0), SliceReply)).values) == 2**17
    assert size_exponents == [6, 7, 7, 7]

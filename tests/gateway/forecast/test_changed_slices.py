"""The forecast of sensors whose slices change while the backhaul is down."""

import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.evidence import find_forecast_slice
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.learning.blocks import BLOCK_DTYPE
from joulefed.protocol.messages import Message
from tests.gateway.forecast.test_failures import fetch_forecast, start_trained_gateway
from tests.support.gateway_farm import MODEL, TRAINER


async def test_risk_stays_while_an_added_block_cannot_be_fetched(farm):
    farm.enroll_sensors("a", blocks=np.zeros(1, BLOCK_DTYPE).tobytes())
    (expected,) = (await fetch_forecast(await start_trained_gateway(farm))).plots
    await farm.stop_device()
    farm.coordinator.set_outage(Message)
    farm.enroll_sensors("a", blocks=np.arange(MODEL.layout.block_count, dtype=BLOCK_DTYPE).tobytes())
    (plot,) = (await fetch_forecast(await farm.start_gateway())).plots
    assert plot.risk is not None
    assert plot.risk == expected.risk


def test_custom_trainer_gets_no_partial_slice():
    model = CachedModel(1, np.zeros(1, BLOCK_DTYPE), np.zeros((1, 256), np.float32))
    blocks = np.arange(2, dtype=BLOCK_DTYPE).tobytes()
    sensor = SensorRecord(sensor_id="a", plot_id="plot", blocks=blocks, master_secret=b"")
    assert find_forecast_slice(object(), model, sensor) is None


def test_partly_cached_whole_model_is_not_predicted_with_the_block_of_another_variety():
    model = CachedModel(1, np.array([0, 5], BLOCK_DTYPE), np.ones((2, 256), np.float32))
    blocks = np.arange(MODEL.layout.block_count, dtype=BLOCK_DTYPE).tobytes()
    sensor = SensorRecord(sensor_id="a", plot_id="plot", blocks=blocks, master_secret=b"")
    assert find_forecast_slice(TRAINER, model, sensor).blocks.tolist() == [0]

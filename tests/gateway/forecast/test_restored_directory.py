"""An old copy of a gateway's data directory gives no older version, however it is restored or read."""

import shutil

import pytest

from joulefed.cli.model_source import _load_newest_model
from joulefed.errors import InputError
from joulefed.protocol.messages import Message
from tests.gateway.forecast.test_failures import fetch_forecast, start_trained_gateway
from tests.gateway.forecast.test_guard import publish_version


async def test_copy_that_overwrites_the_files_in_place_is_not_served(farm, tmp_path):
    await start_trained_gateway(farm)
    await farm.stop_device()
    shutil.copytree(tmp_path / "gateway", tmp_path / "old")
    await farm.start_gateway()
    assert await publish_version(farm, 2) == 2
    await farm.stop_device()
    shutil.copytree(tmp_path / "old", tmp_path / "gateway", dirs_exist_ok=True)
    farm.coordinator.set_outage(Message)
    assert (await fetch_forecast(await farm.start_gateway())).model_version is None


async def test_predict_refuses_the_model_of_a_copy(farm, tmp_path):
    config = (await start_trained_gateway(farm))._config
    await farm.stop_device()
    assert _load_newest_model(tmp_path / "gateway.toml", config).version == 1
    (tmp_path / "gateway").rename(tmp_path / "old")
    shutil.copytree(tmp_path / "old", tmp_path / "gateway")
    with pytest.raises(InputError, match="is a copy"):
        _load_newest_model(tmp_path / "gateway.toml", config)

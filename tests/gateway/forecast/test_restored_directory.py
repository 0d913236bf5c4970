"""An old copy of a gateway's data directory gives no older version, however it is restored or read."""

import shutil

import pytest

from joulefed.cli.model_source import _load_newest_model
from joulefed.errors import InputError
from joulefed.gateway.forecast.guard import IDENTITY_FILE_NAME
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.protocol.messages import Message
from joulefed.runtime.file_identity import renew_identity_file
from tests.gateway.forecast.test_failures import fetch_forecast, start_trained_gateway
from tests.gateway.forecast.test_guard import TIMES_S, publish_version
from tests.gateway.store.test_bit_flips import flip_bit
from tests.support.waiting import wait_until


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
    assert _load_newest_model(config.default_model).version == 1
    (tmp_path / "gateway").rename(tmp_path / "old")
    shutil.copytree(tmp_path / "old", tmp_path / "gateway")
    with pytest.raises(InputError, match="is a copy"):
        _load_newest_model(config.default_model)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bug-snapshot-lowers-offline-forecast-version.md"
)
async def test_snapshot_serves_no_older_version_to_a_client_that_states_none(farm, tmp_path):
    await start_trained_gateway(farm)
    await farm.stop_device()
    shutil.copytree(tmp_path / "gateway", tmp_path / "old")
    renew_identity_file(tmp_path / "old" / IDENTITY_FILE_NAME)  # In a snapshot, it matches its inode.
    await farm.start_gateway()
    version = await publish_version(farm, 2)
    await farm.stop_device()
    (tmp_path / "gateway").rename(tmp_path / "lost")
    (tmp_path / "old").rename(tmp_path / "gateway")
    farm.coordinator.set_outage(Message)
    assert (await fetch_forecast(await farm.start_gateway())).model_version in (None, version)


@pytest.mark.parametrize(
    "name", ["model.bin", "model-forecast.bin", "model-reference.bin", IDENTITY_FILE_NAME]
)
async def test_flipped_bit_lets_no_older_or_worse_version_into_the_forecast(farm, name):
    with FarmStore(directory := farm.directory / "gateway") as store:
        store.add_observations(("plot", time_s, 0.0) for time_s in TIMES_S)
    gateway = await start_trained_gateway(farm)
    assert [await publish_version(farm, version) for version in (2, 4000)] == [2, 2]
    await wait_until(lambda: _load_newest_model(gateway._config.default_model).version == 4000)
    await farm.stop_device()
    flip_bit(directory / name, -1, 1)
    farm.coordinator.set_outage(Message)
    forecast = await fetch_forecast(await farm.start_gateway())
    assert forecast.model_version == (None if name == IDENTITY_FILE_NAME else 2)

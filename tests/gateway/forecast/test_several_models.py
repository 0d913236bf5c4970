"""The forecasts of several models: their numbers, their history, and the farm's broker."""

import json
import queue
import re
import shutil
import time
from contextlib import asynccontextmanager, contextmanager

import aiohttp
import numpy as np
import pytest
import structlog.testing
from msgspec.structs import replace
from paho.mqtt import publish
from paho.mqtt.client import Client
from paho.mqtt.enums import CallbackAPIVersion

from joulefed.cli.model_source import load_model_source
from joulefed.config import save_config
from joulefed.coordinator.log.restoration import MIN_SKIPPED_COUNT, advance_number
from joulefed.deployment.ports import reserve_ports
from joulefed.errors import InputError
from joulefed.gateway.config import ForecastMqttSettings
from joulefed.gateway.forecast import forecaster, publisher, recorder
from joulefed.gateway.forecast.forecaster import FarmForecaster
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.publisher import encode_topic_level
from joulefed.gateway.forecast.risk import VERSIONS_PER_PROMOTION, Forecast, PlotForecast
from joulefed.gateway.forecast.server import ForecastServer
from joulefed.gateway.store import model_catalog
from joulefed.gateway.store.database import StorageError
from joulefed.gateway.store.risk_history import FILE_NAME, RiskHistory, RiskRow
from joulefed.learning.series import Readings
from joulefed.protocol.messages import Message
from tests.gateway.store.test_bit_flips import flip_bit
from tests.support.added_models import MODULE_NAME, create_entry
from tests.support.browser import check_page_fits_phone
from tests.support.gateway_farm import create_readings
from tests.support.mqtt import HOST, Broker
from tests.support.waiting import wait_until

FROST = create_entry(1, "frost", label_kind="frost", promotion_number=1)
NETWORK = create_entry(2, "network")


@pytest.fixture
async def gateway(farm, set_models, monkeypatch):
    """The default model has version 500, and frost predicts 0.25."""
    monkeypatch.setattr(forecaster, "RELOAD_INTERVAL_S", 0.02)
    monkeypatch.setattr(recorder, "RELOAD_INTERVAL_S", 0.02)
    farm.coordinator.update_status(version=500)
    gateway = await farm.start_gateway()
    rows = create_readings(48)
    gateway.readings.import_readings(
        {"a": Readings(int(time.time()) - 3600 * np.arange(48)[::-1], rows.values)}
    )
    set_models(FROST, NETWORK)
    farm.coordinator.update_terms(1, version=256)
    farm.coordinator.update_terms(2, version=3)
    await wait_for_models(gateway, 1, 2)
    return gateway


async def wait_for_models(gateway, *model_ids):
    await wait_until(
        lambda: all(
            item in gateway.models.added and gateway.models.added[item].cache.model for item in model_ids
        )
    )


async def wait_for_catalog(farm, gateway):
    await wait_until(lambda: gateway.models.catalog.catalog == farm.coordinator.catalog)


@asynccontextmanager
async def serve_forecast(gateway, **settings):
    """Yield a function that returns the text of a path."""
    server = ForecastServer(replace(gateway._config, forecast_port=0, **settings), gateway)
    with structlog.testing.capture_logs() as events:
        async with server.serve_forecast(), aiohttp.ClientSession() as session:
            port = next(event["port"] for event in events if event["event"] == "serving_forecast")
            await wait_until(lambda: server._recorder.trends)

            async def fetch_text(path):
                return await (await session.get(f"http://{HOST}:{port}{path}")).text()

            yield fetch_text


async def test_json_and_page_show_each_serving_model_and_no_candidate(gateway):
    async with serve_forecast(gateway) as fetch_text:
        content = json.loads(await fetch_text("/forecast.json"))
        page = await fetch_text("/")
        withheld = json.loads(
            await fetch_text(f"/forecast.json?min_version.frost={2 * VERSIONS_PER_PROMOTION}")
        )
    default, frost = content.pop("models")
    assert content == default
    assert (default["model_name"], default["model_version"]) == ("default", 500)
    assert (frost["label_kind"], frost["trained_version"], frost["plots"][0]["risk"]) == ("frost", 256, 0.25)
    assert re.findall("<h2>(.*)</h2>", page) == ["default", "frost"]
    assert "min_version=500&amp;min_version.frost=1000256" in page
    assert [item["model_version"] for item in withheld["models"]] == [500, None]


async def test_number_rises_across_a_promotion_a_demotion_and_an_offline_restart(farm, gateway, set_models):
    async def get_forecast(gateway):
        return (await FarmForecaster(gateway._config, gateway).compute_forecasts())[0]

    forecasts = [await get_forecast(gateway)]
    for network_promotion, default_promotion in ((2, None), (None, 3), (4, None)):
        set_models(replace(NETWORK, promotion_number=network_promotion), default_promotion=default_promotion)
        await wait_for_catalog(farm, gateway)
        forecasts.append(await get_forecast(gateway))
    assert [(item.model_name, item.model_version) for item in forecasts] == [
        ("default", 500),
        ("network", 3),
    ] * 2
    numbers = [item.number for item in forecasts]
    assert numbers == sorted(set(numbers))
    await farm.stop_device()
    farm.coordinator.set_outage(Message)
    gateway = await farm.start_gateway()
    await wait_for_models(gateway, 2)
    assert (await get_forecast(gateway)).number == numbers[-1]
    await farm.stop_device()
    flip_bit(farm.directory / "gateway" / model_catalog.FILE_NAME, -1, 1)
    gateway = await farm.start_gateway()
    assert (await get_forecast(gateway)).number is None
    farm.coordinator.set_outage()
    await wait_for_models(gateway, 2)
    assert (await get_forecast(gateway)).number == numbers[-1]


async def test_previous_model_is_shown_until_its_successor_has_been(farm, gateway, set_models):
    async def get_forecast(gateway):
        return (await FarmForecaster(gateway._config, gateway).compute_forecasts())[0]

    before = await get_forecast(gateway)
    successor = create_entry(3, "later", trainer="later:HumidityTrainer", promotion_number=2)
    set_models(successor, default_promotion=None)
    await wait_until(lambda: gateway.models.errors)
    held = await get_forecast(gateway)
    assert (held.model_name, held.number, held.plots[0].risk) == ("default", 500, before.plots[0].risk)
    assert "later has no forecast, because the gateway cannot run" in render_forecast_page("farm", [held])

    directory = gateway._config.get_trainer_directory()
    shutil.copy(directory / f"{MODULE_NAME}.py", directory / "later.py")
    await wait_for_models(gateway, 3)
    assert (await get_forecast(gateway)).model_name == "later"
    await farm.stop_device()
    (directory / "later.py").unlink()
    assert (await get_forecast(await farm.start_gateway())).number is None


def test_number_rises_across_a_restore_that_undoes_promotions():
    restored_id = advance_number(MIN_SKIPPED_COUNT, elapsed_s=3600)
    restored = {"promotion_number": restored_id, "restored_round_id": restored_id}
    forecasts = [
        Forecast(0, 900, [], promotion_number=40),
        Forecast(0, 900, [], **restored),
        Forecast(0, restored_id + 70, [], **restored),
        Forecast(0, restored_id, [], promotion_number=restored_id + 1, restored_round_id=restored_id),
    ]
    numbers = [forecast.number for forecast in forecasts]
    assert numbers == sorted(set(numbers))
    assert numbers[2] == restored_id + 70


async def test_hanging_or_missing_trainer_holds_up_no_other_forecast(farm, gateway, set_models, monkeypatch):
    monkeypatch.setattr(forecaster, "SLOW_MODEL_TIMEOUT_S", 0.1)
    hanging = create_entry(3, "hanging", "HangingTrainer", label_kind="hail", promotion_number=2)
    set_models(
        hanging, create_entry(4, "absent", trainer="absent:Trainer", label_kind="wind", promotion_number=3)
    )
    await wait_for_models(gateway, 3)
    default, hail, wind = await FarmForecaster(gateway._config, gateway).compute_forecasts()
    assert default.plots[0].risk > 0
    assert (hail.plots[0].risk, hail.version_error) == (None, "the model is slow")
    assert "cannot run the model" in wind.version_error


@pytest.mark.parametrize("has_metrics", [False, True])
async def test_history_has_each_risk_and_metrics_only_on_request(gateway, has_metrics):
    async with serve_forecast(gateway, forecast_metrics=has_metrics) as fetch_text:
        (row,) = json.loads(await fetch_text("/history.json?label_kind=frost&plot_id=plot"))["rows"]
        assert json.loads(await fetch_text(f"/history.json?since_unix_s={10**30}")) == {"rows": []}
        metrics = await fetch_text("/metrics")
    assert (row["risk"], row["model_version"]) == (0.25, VERSIONS_PER_PROMOTION + 256)
    assert ('plot_risk{label_kind="frost",plot_id="plot"} 0.25' in metrics) == has_metrics
    assert ("plot_risk" in metrics) == has_metrics


@pytest.mark.parametrize("version", [0, MIN_SKIPPED_COUNT], ids=["new_cluster", "restored_cluster"])
async def test_untrained_model_has_no_risk_in_the_history_or_the_metrics(farm, gateway, set_models, version):
    hail = create_entry(3, "hail", label_kind="hail", promotion_number=2, untrained_version=version)
    set_models(FROST, hail)
    farm.coordinator.catalog = replace(farm.coordinator.catalog, restored_round_id=version)
    farm.coordinator.update_terms(3, version=version)
    await wait_for_models(gateway, 3)
    async with serve_forecast(gateway, forecast_metrics=True) as fetch_text:
        assert "No round has trained" in await fetch_text("/")
        for path in ("/history.json", "/metrics"):
            text = await fetch_text(path)
            assert re.findall(r'label_kind"?[:=]"(frost|hail)', text) == ["frost"]


async def test_predict_refuses_the_files_of_a_retired_default_model(farm, gateway, set_models, tmp_path):
    set_models(FROST, has_default=False)
    await wait_for_catalog(farm, gateway)
    path = tmp_path / "gateway.toml"
    save_config(path, gateway._config)
    with pytest.raises(InputError, match="no model with name='default', only frost: pass --name"):
        load_model_source(path, None, None)


def test_history_keeps_an_hour_s_first_value_expires_and_survives_damage(tmp_path):
    history = RiskHistory(tmp_path)
    rows = [RiskRow(3600 * hour, "frost", "plot", 0.5, 1) for hour in range(3)]
    history.add_rows(rows, 0)
    assert history.add_rows([replace(rows[2], risk=0.9)], 3600) == 0
    assert history.read_rows(0) == rows[1:]
    (tmp_path / FILE_NAME).write_bytes(b"damaged" * 1000)
    with pytest.raises(StorageError):
        history.read_rows(0)
    assert history.add_rows(rows, 0) == 3


async def test_page_with_trends_fits_a_phone(page, tmp_path):
    now_s = 1751299200
    plots = [PlotForecast("Gewürztraminerterrassen", 0.62, 240, 5), PlotForecast("ridge", 0.1, 240, 1)]
    forecasts = [
        Forecast(now_s, 12, plots),
        Forecast(now_s, 3, plots, model_name="frost", label_kind="frost", promotion_number=1),
    ]
    hours = [hour for hour in range(-167, 1) if not -80 < hour < -60]
    rows = [RiskRow(now_s + 3600 * hour, "frost", "ridge", (1 + np.sin(hour / 9)) / 2, 1) for hour in hours]
    await page.set_content(render_forecast_page("hillside", forecasts, {("frost", "ridge"): rows}))
    await check_page_fits_phone(page, tmp_path / "forecast.png")
    assert (await page.locator("svg path").get_attribute("d")).count("M") == 2


def test_topic_levels_are_distinct_and_have_only_the_characters_of_discovery():
    texts = ["a-b", "a b", "a_b", "a/b", "a+#", "Rüde", "x" * 40, "x" * 41]
    levels = {encode_topic_level(text) for text in texts}
    assert len(levels) == len(texts)
    assert all(re.fullmatch("[A-Za-z0-9_-]+", level) for level in levels)


@contextmanager
def record_messages(port, is_retained_only=False):
    """Yield the newest payload by topic."""
    messages = {}
    subscriptions = queue.Queue()
    client = Client(CallbackAPIVersion.VERSION2)

    def record_message(_client, _user, message):
        if message.retain or not is_retained_only:
            messages[message.topic] = message.payload

    client.on_message = record_message
    client.on_subscribe = lambda *_: subscriptions.put(None)
    client.connect(HOST, port)
    client.subscribe("#")
    client.loop_start()
    subscriptions.get(timeout=30)
    yield messages
    client.disconnect()
    client.loop_stop()


async def test_broker_gets_discovery_and_states_and_loses_a_former_plot(gateway, tmp_path, monkeypatch):
    monkeypatch.setattr(publisher, "REPEAT_DELAY_S", 0.2)
    prefix = "homeassistant/sensor/joulefed__farm__gateway"
    with reserve_ports(HOST) as port, Broker(tmp_path, port):
        publish.single(f"{prefix}/frost__former/config", b"{}", 1, retain=True, hostname=HOST, port=port)
        async with serve_forecast(gateway, forecast_mqtt=ForecastMqttSettings(host=HOST, port=port)):
            with record_messages(port) as messages:
                await wait_until(lambda: f"{prefix}/frost__plot/config" in messages)
                entity = json.loads(messages[f"{prefix}/frost__plot/config"])
                messages.pop(entity["state_topic"], None)
                publish.single("homeassistant/status", "online", hostname=HOST, port=port)
                await wait_until(lambda: entity["state_topic"] in messages)
                await wait_until(lambda: not messages.get(f"{prefix}/frost__former/config"))
        assert (entity["name"], entity["unit_of_measurement"]) == ("plot frost risk", "%")
        assert json.loads(messages[entity["state_topic"]])["risk"] == 0.25
        # The broker may still be forwarding the gateway's last states.
        with record_messages(port, is_retained_only=True) as retained:
            await wait_until(lambda: len(retained) >= 2)
        assert retained.keys() == {f"{prefix}/{kind}__plot/config" for kind in ("default", "frost")}

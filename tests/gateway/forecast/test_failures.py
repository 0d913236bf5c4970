"""After a failure, the forecast keeps a true result, or shows none and the true reason."""

import asyncio
import shutil
from unittest.mock import Mock

import aiohttp
import numpy as np
import pytest
import structlog.testing
from msgspec.structs import replace
from playwright.async_api import expect

from joulefed.gateway.forecast import served_model
from joulefed.gateway.forecast.evidence import fit_model
from joulefed.gateway.forecast.forecaster import FarmForecaster
from joulefed.gateway.forecast.guard import choose_version
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.risk import compute_forecast
from joulefed.gateway.forecast.server import ForecastServer
from joulefed.gateway.store.database import StorageError
from joulefed.learning.disease import DiseaseTrainer
from joulefed.learning.trainer import Evaluation
from joulefed.protocol.messages import Message
from tests.gateway.forecast.test_guard import READINGS, create_evidence, create_model, publish_version
from tests.support.gateway_farm import MODEL, TRAINER, create_readings
from tests.support.waiting import wait_until

FAILING = create_evidence("failing")._replace(readings=create_readings(24 * 41))


class FailingTrainer(DiseaseTrainer):
    """Fails on the readings of FAILING."""

    def __init__(self, fault):
        super().__init__(MODEL.layout)
        self.fault = fault

    def evaluate_slice(self, model_slice, readings, observations):
        if readings is FAILING.readings and self.fault == "nan":
            return Evaluation(np.nan, 1)
        if readings is FAILING.readings and self.fault in ("evaluate", "transient"):
            self.fault = None if self.fault == "transient" else self.fault
            raise ValueError("no rows")
        return super().evaluate_slice(model_slice, readings, observations)

    def fit_corrections(self, plots):
        if "failing" in plots and self.fault == "fit":
            raise ValueError("no rows")
        if len(plots) > 2 and self.fault == "timeout":
            raise TimeoutError
        return super().fit_corrections(plots)


def serve_versions(trainer, evidence, logits):
    versions = None
    for version, logit in enumerate(logits, start=1):
        fitted, versions = choose_version(trainer, evidence, versions, create_model(version, logit))
        yield fitted


async def fetch_forecast(gateway):
    return await compute_first_forecast(FarmForecaster(gateway._config, gateway))


async def compute_first_forecast(forecaster, min_version=0):
    return (await forecaster.compute_forecasts({"default": min_version}))[0]


async def start_trained_gateway(farm):
    gateway = await farm.start_gateway()
    gateway.readings.import_readings({"a": READINGS})
    assert await publish_version(farm, 1) == 1
    return gateway


@pytest.mark.parametrize("fault", ["evaluate", "nan", "fit"])
def test_error_on_one_plot_leaves_the_check_and_the_corrections_of_the_others(fault):
    served = list(serve_versions(FailingTrainer(fault), [FAILING, create_evidence()], [-1.4, 12.0, -1.3]))
    assert [fitted.model.version for fitted in served] == [1, 1, 3]
    assert "plot" in served[-1].corrections


def test_version_that_cannot_be_checked_is_not_served():
    _, fitted = serve_versions(FailingTrainer("evaluate"), [FAILING], [-1.4, 12.0])
    assert fitted.model.version == 1
    assert "could not be checked: on plot failing" in fitted.version_error


def test_transient_error_lets_no_bad_version_pass():
    served = serve_versions(trainer := FailingTrainer(None), [FAILING], [-1.4, 12.0])
    next(served)
    trainer.fault = "transient"
    assert next(served).model.version == 1


def test_version_without_a_finite_loss_is_replaced():
    served = serve_versions(TRAINER, [create_evidence()], [np.nan, -1.4, 12.0])
    assert [fitted.model.version for fitted in served] == [1, 2, 2]


def test_plot_whose_correction_failed_has_no_risk():
    evidence = [FAILING, create_evidence()]
    fitted = fit_model(FailingTrainer("fit"), create_model(1, 0.0), evidence)
    arguments = ([item.sensor for item in evidence], {"s": READINGS}, 0, fitted.corrections)
    working, failed = compute_forecast(TRAINER, fitted.model, *arguments, fitted.correction_errors).plots
    assert working.risk < 0.4
    assert failed.risk is None
    assert "no rows" in failed.error


def test_unscouted_plot_has_no_risk_if_the_fit_of_the_whole_farm_times_out():
    fitted = fit_model(FailingTrainer("timeout"), create_model(1, 0.0), [FAILING, create_evidence()])
    arguments = ([create_evidence("unscouted").sensor], {"s": READINGS}, 0, fitted.corrections)
    (plot,) = compute_forecast(TRAINER, fitted.model, *arguments, fitted.correction_errors).plots
    assert plot.risk is None
    assert "TimeoutError" in plot.error


async def test_waiting_requests_share_one_forecast(farm, monkeypatch):
    gateway = await start_trained_gateway(farm)
    forecaster, compute = FarmForecaster(gateway._config, gateway), Mock(wraps=compute_forecast)
    monkeypatch.setattr("joulefed.gateway.forecast.forecaster.compute_forecast", compute)
    forecasts = await asyncio.gather(*(compute_first_forecast(forecaster, item) for item in [0, 1, 2] * 3))
    assert [forecast.model_version for forecast in forecasts] == [1, 1, None] * 3
    # The first computation began before the other requests arrived, so it may be too old for them.
    assert sum(call.args[1] is not None for call in compute.call_args_list) == 2


async def test_offline_restart_without_the_newest_model_keeps_the_corrections(farm):
    before = await fetch_forecast(await start_trained_gateway(farm))
    await farm.stop_device()
    (farm.directory / "gateway" / "model.bin").write_bytes(b"damaged")
    farm.coordinator.set_outage(Message)
    after = await fetch_forecast(await farm.start_gateway())
    assert (after.model_version, after.plots[0].risk) == (1, before.plots[0].risk)


@pytest.mark.parametrize(("name", "error_type"), [("save_versions", OSError), ("FarmStore", StorageError)])
async def test_page_names_a_disk_fault_and_does_not_blame_the_version(farm, monkeypatch, name, error_type):
    def raise_error(*_):
        raise error_type("No space left on <device>")

    gateway = await start_trained_gateway(farm)
    forecaster = FarmForecaster(gateway._config, gateway)
    await forecaster.compute_forecasts()
    monkeypatch.setattr(served_model, name, raise_error)
    farm.coordinator.update_status(version=2)
    await wait_until(lambda: gateway.model.version == 2)
    page = render_forecast_page("farm", await forecaster.compute_forecasts())
    assert "worse" not in page
    assert "No space left on &lt;device&gt;" in page


async def test_copy_of_the_data_directory_serves_nothing_until_it_is_current(farm, tmp_path):
    await start_trained_gateway(farm)
    await farm.stop_device()
    shutil.copytree(tmp_path / "gateway", tmp_path / "old")
    await farm.start_gateway()
    assert await publish_version(farm, 2) == 2
    await farm.stop_device()
    (tmp_path / "gateway").rename(tmp_path / "lost")
    (tmp_path / "old").rename(tmp_path / "gateway")
    for blocked_types, expected_version in ((Message, None), (Message, None), ((), 2), (Message, 2)):
        farm.coordinator.set_outage(blocked_types)
        forecast = await fetch_forecast(await farm.start_gateway())
        assert forecast.model_version == expected_version
        assert ("is a copy" in forecast.describe_held_version()) == (expected_version is None)
        await farm.stop_device()


@pytest.fixture
async def url(farm):
    gateway = await start_trained_gateway(farm)
    with structlog.testing.capture_logs() as events:
        async with ForecastServer(replace(gateway._config, forecast_port=0), gateway).serve_forecast():
            port = next(event["port"] for event in events if event["event"] == "serving_forecast")
            yield f"http://127.0.0.1:{port}/"


async def test_client_gets_no_version_below_the_one_that_it_states(url):
    async with aiohttp.ClientSession() as session:
        for min_version, expected_version in ((1, 1), (2, None)):
            forecast = await (await session.get(f"{url}forecast.json?min_version={min_version}")).json()
            assert forecast["model_version"] == expected_version
            assert (forecast["plots"][0]["risk"] is None) == (expected_version is None)
        assert (await session.get(f"{url}?min_version=x")).status == 400


async def test_page_states_its_version_and_marks_itself_after_a_sleep(page, url):
    await page.clock.install()
    await page.goto(url)
    await page.context.set_offline(True)
    await expect(page.get_by_text("out of date")).to_be_hidden()
    await page.clock.fast_forward("08:00:00")
    await expect(page.get_by_text("out of date")).to_be_visible()
    assert page.url == f"{url}?min_version=1"

import math

import aiohttp
import numpy as np
import pytest
import structlog.testing
from msgspec.structs import replace

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.risk import STALE_AGE_S, Forecast, PlotForecast, compute_forecast
from joulefed.gateway.forecast.server import ForecastServer
from joulefed.gateway.store.farm_store import SensorRecord
from joulefed.learning.series import Readings
from tests.support.gateway_farm import TRAINER, GatewayFarm

NOW_S = 1_750_000_000


def create_readings(times_s):
    return Readings(np.array(times_s), np.full((len(times_s), 2), 20, np.float32))


def compute_plots(*sensors):
    """Each sensor is (plot_id, block, age_s). The logit of block 1 is 1, and that of block 2 is 2."""
    values = np.zeros((3, 256), np.float32)
    values[:, 0] = 0, 1, 2
    records, readings = [], {}
    for index, (plot_id, block, age_s) in enumerate(sensors):
        blocks = np.array([0, block], "<u4").tobytes()
        records.append(SensorRecord(sensor_id=str(index), plot_id=plot_id, blocks=blocks, master_secret=b""))
        if age_s is not None:
            readings[str(index)] = create_readings([NOW_S - age_s - 80_000, NOW_S - age_s])
    return compute_forecast(TRAINER, CachedModel(4, np.arange(3), values), records, readings, NOW_S).plots


def compute_risk(logit):
    return 1 / (1 + math.exp(-logit))


def test_plots_are_ranked_by_the_mean_of_their_sensors():
    assert compute_plots(
        ("silent", 1, None), ("a", 1, 60), ("a", 2, 600), ("b", 2, 0), ("uncached", 3, 0)
    ) == [
        PlotForecast("b", pytest.approx(compute_risk(2)), 0, 1),
        PlotForecast("a", pytest.approx((compute_risk(1) + compute_risk(2)) / 2), 600, 2),
        PlotForecast("uncached", pytest.approx(compute_risk(0)), 0, 1),
        PlotForecast("silent"),
    ]


def test_stale_sensor_counts_only_if_the_plot_has_no_newer_one_and_then_ranks_last():
    age_s = 2 * STALE_AGE_S
    assert compute_plots(("a", 1, 0), ("a", 2, age_s), ("b", 2, age_s)) == [
        PlotForecast("a", pytest.approx(compute_risk(1)), 0, 1),
        PlotForecast("b", pytest.approx(compute_risk(2)), age_s, 1),
    ]


def test_page_shows_names_as_text_and_marks_stale_and_untrained_results():
    forecast = Forecast(NOW_S, 0, [PlotForecast("<script>", 0.256, 5 * 86400, 1), PlotForecast("<script>2")])
    page = render_forecast_page("<script>3", [forecast])
    assert page.count("<script>") == 1  # The page's own.
    assert all(text in page for text in ("&lt;script&gt;", "26%", "5 days (stale)", "No round has trained"))
    assert "<td>0.256<" in render_forecast_page("farm", [replace(forecast, is_probability=False)])


async def test_server_answers_local_host_names_only(tmp_path):
    expected_statuses = {"127.0.0.1": 200, "localhost:80": 200, "pi.local": 200, "a.example": 403}
    async with GatewayFarm(tmp_path) as farm, aiohttp.ClientSession() as session:
        farm.enroll_sensors("s")
        gateway = await farm.start_gateway()
        server = ForecastServer(replace(gateway._config, forecast_port=0), gateway)
        with structlog.testing.capture_logs() as events:
            async with server.serve_forecast():
                port = next(event["port"] for event in events if event["event"] == "serving_forecast")
                for host, status in expected_statuses.items():
                    async with session.get(
                        f"http://127.0.0.1:{port}/forecast.json", headers={"Host": host}
                    ) as response:
                        assert response.status == status
                        assert ("plot_id" in await response.text()) == (status == 200)


def test_plot_without_its_first_block_has_no_risk_and_is_ranked_last():
    records = [
        SensorRecord(
            sensor_id=name, plot_id=name, blocks=np.array(blocks, "<u4").tobytes(), master_secret=b""
        )
        for name, blocks in (("silent", [1]), ("uncached", [0, 1]), ("with-risk", [1]))
    ]
    readings = dict.fromkeys(("uncached", "with-risk"), create_readings([NOW_S - 80_000, NOW_S]))
    model = CachedModel(4, np.array([1]), np.zeros((1, 256), np.float32))
    assert compute_forecast(TRAINER, model, records, readings, NOW_S).plots == [
        PlotForecast("with-risk", pytest.approx(compute_risk(0)), 0, 1),
        PlotForecast("silent"),
        PlotForecast("uncached"),
    ]

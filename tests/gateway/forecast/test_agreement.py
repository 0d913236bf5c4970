"""The page, `/forecast.json` and `model predict` give the same risks for the same data."""

import json
import re
from pathlib import Path

import pytest
from aiohttp.test_utils import make_mocked_request

from joulefed.gateway import daemon
from joulefed.gateway.forecast.server import ForecastServer
from joulefed.learning.series import MAX_TIME_S
from joulefed.protocol.messages import Message
from tests.deployment.sensors.conftest import GATEWAY_TOML
from tests.gateway.forecast.test_guard import publish_version
from tests.gateway.forecast.test_plot_history import READINGS, RETIRED_S, SCOUTED_S
from tests.support.gateway_farm import GatewayFarm
from tests.support.waiting import wait_until


def write_readings(name, sensor_ids, readings):
    lines = [
        f"{sensor_id},{time_s},{temperature_c:.1f},{humidity_percent:.1f}"
        for sensor_id in sensor_ids
        for time_s, (temperature_c, humidity_percent) in zip(*readings, strict=True)
    ]
    Path(name).write_text("\n".join(["sensor_id,time,temperature_c,humidity_percent", *lines, ""]))
    return name


async def test_all_three_agree_after_a_replacement_a_correction_and_an_offline_restart(
    tmp_path, run_command, monkeypatch
):
    def import_observations(**values):
        lines = [f"{plot_id},{time_s},{value}" for plot_id, value in values.items() for time_s in SCOUTED_S]
        Path("scouting.csv").write_text("\n".join(["plot_id,time,value", *lines]))
        run_command("gateway", "observations", "import", "scouting.csv")

    async def compare_risks(*sensor_ids):
        request = make_mocked_request("GET", "/")
        served = json.loads((await server._handle_json(request)).body)
        predicted = run_command("model", "predict", write_readings("recent.csv", sensor_ids, recent))
        risks, predicted_risks = (
            {plot["plot_id"]: plot["risk"] for plot in forecast["plots"]} for forecast in (served, predicted)
        )
        page = (await server._handle_page(request)).text
        assert served["model_version"] == predicted["model_version"] == 1
        assert predicted_risks == pytest.approx(risks, abs=1e-5)
        assert re.findall(r'>(creek|ridge)<.*?<meter value="(.*?)"', page) == [
            (plot_id, f"{risk:.3f}") for plot_id, risk in risks.items()
        ]
        return risks

    async def wait_for_reload():
        snapshot = gateway.farm
        await wait_until(lambda: gateway.farm is not snapshot)

    monkeypatch.setattr(daemon, "RELOAD_INTERVAL_S", 0.01)
    settings = GATEWAY_TOML.format(name="gateway", gateway_id="gateway", port=5683)
    Path("a.toml").write_text(f"{settings}model = {{parameter_count = 4096, block_size = 256}}")
    Path("sensors.csv").write_text("sensor_id,plot_id\nold,creek\nother,ridge")
    run_command("sensor", "import", "sensors.csv")
    run_command("gateway", "readings", "import", write_readings("past.csv", ["old", "other"], READINGS))
    import_observations(creek=1, ridge=0)
    recent = READINGS.select_range(RETIRED_S, MAX_TIME_S)
    async with GatewayFarm(tmp_path) as farm:
        gateway = await farm.start_gateway()
        await publish_version(farm, 1)
        server = ForecastServer(gateway._config, gateway)
        original = await compare_risks("old", "other")
        assert original["creek"] > 0.8 > 0.2 > original["ridge"]

        run_command("sensor", "replace", "old", "new")
        run_command("gateway", "readings", "import", write_readings("new.csv", ["new"], recent))
        await wait_for_reload()
        assert await compare_risks("new", "other") == pytest.approx(original, abs=1e-4)

        import_observations(creek=0)
        await wait_for_reload()
        corrected = await compare_risks("new", "other")
        assert corrected["creek"] < 0.2

        await farm.stop_device()
        farm.coordinator.set_outage(Message)
        gateway = await farm.start_gateway()
        server = ForecastServer(gateway._config, gateway)
        assert await compare_risks("new", "other") == corrected

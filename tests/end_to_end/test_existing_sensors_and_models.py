"""A farm without joulefed firmware and a model of named tensors, set up by the command line."""

import asyncio
import os
import subprocess
import sys
import time
from contextlib import AsyncExitStack
from pathlib import Path

import aiohttp
import numpy as np
import pytest
import safetensors.numpy
import structlog.testing

from joulefed.cli.commands.gateway_run import _run_gateway
from joulefed.client.gateway import GatewayClient
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig, load_config
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Batch
from tests.support.guide_shell import REPOSITORY
from tests.support.in_process_cli import run_for_json, run_in_process
from tests.support.mqtt import HOST, Broker, build_chirpstack_uplink, build_things_stack_uplink
from tests.support.two_layer_trainer import SHAPES, run_network
from tests.support.waiting import TIMEOUT_S, wait_until

GATEWAY = Path("cluster/gateways/farm/shed/gateway.toml")
REPLICA = Path("cluster/replicas/replica-1/replica.toml")
OPERATOR = Path("cluster/clients/operator/client.toml")
PLOTS = {"A840410000000001": "wet", "A840410000000002": "dry"}
MARKER = 17.123457


class Pilot(AsyncExitStack):
    """One replica process, and a gateway in this process. A round needs both sensors."""

    def __init__(self, port):
        super().__init__()
        self.replica_port, self.forecast_port, self.broker_port = port, port + 10, port + 11

    def enroll_farm(self, *model_options, gateway_options=""):
        options = f"--sensors 2 --quorum 2 --period-s 3 --deadline-s 3 --replica {HOST}:{self.replica_port}"
        run_in_process("cluster", "init", "cluster", *options.split(), *model_options)
        run_in_process("cluster", "bootstrap", "--config", REPLICA)
        options = (
            f"--gateway shed --listen-port {self.replica_port + 12} --forecast-port {self.forecast_port}"
        )
        options += f" {gateway_options}"
        run_in_process(*f"gateway enroll --cluster cluster --farm farm --job-cpu-s 0.1 {options}".split())
        self.import_rows(("sensor", "import", "--mqtt"), [("dev_eui", "plot_id"), *PLOTS.items()])

    def import_rows(self, command, rows):
        Path("rows.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
        run_in_process(*command, "rows.csv", "--config", GATEWAY)

    def import_observations(self, rows):
        self.import_rows(("gateway", "observations", "import"), [("plot_id", "time", "value"), *rows])

    async def start_daemons(self):
        command = [sys.executable, "-m", "joulefed", "coordinator", "run", "--config", REPLICA]
        self.callback(self.enter_context(subprocess.Popen(command)).terminate)
        self._gateway = asyncio.create_task(_run_gateway(load_config(GATEWAY, GatewayConfig)))
        self.push_async_callback(asyncio.wait, [self._gateway])
        self.callback(self._gateway.cancel)
        async with OperatorClient(load_config(OPERATOR, ClientConfig)) as operator:
            await operator.wait_until_ready()  # After a slow start, a pilot admits no gateway before this.

    async def wait_for_risks(self):
        """Return each plot's risk, once all are fresh and from a trained version."""
        async with asyncio.timeout(TIMEOUT_S), aiohttp.ClientSession() as session:
            while not self._gateway.done():
                await asyncio.sleep(0.3)
                try:
                    response = await session.get(f"http://{HOST}:{self.forecast_port}/forecast.json")
                except aiohttp.ClientConnectorError:
                    continue  # The gateway is still starting.
                forecast = await response.json()
                risks = {
                    plot["plot_id"]: plot["risk"]
                    for plot in forecast["plots"]
                    if plot["risk"] and plot["age_s"] < 3600
                }
                if forecast["model_version"] and len(risks) == len(PLOTS):
                    return risks
        raise self._gateway.exception()


@pytest.fixture
async def pilot(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(REPOSITORY), prepend=os.pathsep)
    with reserve_ports(HOST) as port:
        async with Pilot(port) as result:
            yield result


def build_uplinks(now_s):
    """Return 12 days of hourly uplinks. Wet and dry days alternate, and the last is as the plot is named."""
    wet_eui, dry_eui = PLOTS
    for age_h in range(12 * 24, -1, -1):
        time_s, is_even_day = now_s - 3600 * age_h, age_h // 24 % 2 == 0
        temperature_c, humidity = MARKER + age_h % 5, (50 + age_h % 3, 95 + age_h % 3)
        fields = {"TempC_SHT": temperature_c, "Hum_SHT": humidity[is_even_day], "BatV": 3.1}
        yield build_chirpstack_uplink(wet_eui, time_s, fields)
        fields = {"air": {"temp": 1.8 * temperature_c + 32, "rh": humidity[not is_even_day] / 100}}
        yield build_things_stack_uplink(dry_eui, time_s, fields)


async def test_farm_of_mqtt_sensors_trains_and_keeps_its_readings(pilot, tmp_path, monkeypatch):
    requests, send_request, now_s = [], GatewayClient.send_request, int(time.time())

    async def record_request(client, request):
        requests.append(request)
        return await send_request(client, request)

    monkeypatch.setattr(GatewayClient, "send_request", record_request)
    await asyncio.to_thread(pilot.enroll_farm)
    pilot.import_observations(
        (plot_id, now_s - 86400 * age_days, (age_days + (plot_id == "wet")) % 2)
        for plot_id in PLOTS.values()
        for age_days in range(1, 11)
    )
    fields = [
        "temperature_c=TempC_SHT:celsius",
        "temperature_c=air.temp:fahrenheit",
        "humidity_percent=Hum_SHT:percent",
        "humidity_percent=air.rh:fraction",
    ]
    GATEWAY.write_text(f"{GATEWAY.read_text()}\n[mqtt]\nport = {pilot.broker_port}\nfields = {fields}\n")
    with Broker(tmp_path, pilot.broker_port) as broker, structlog.testing.capture_logs() as events:
        await pilot.start_daemons()
        await wait_until(lambda: any(event["event"] == "mqtt_subscribed" for event in events))
        await asyncio.to_thread(broker.publish_messages, build_uplinks(now_s))
        risks = await pilot.wait_for_risks()
        await asyncio.to_thread(run_in_process, "audit", "--config", OPERATOR)
        await pilot.aclose()
    assert risks["wet"] > risks["dry"] + 0.2

    def read_files(directory):
        return b"".join(path.read_bytes() for path in directory.rglob("*") if path.is_file())

    backhaul, replica_files = b"".join(map(encode_message, requests)), read_files(REPLICA.parent)
    markers = [np.array(MARKER, dtype).tobytes() for dtype in ("<f4", ">f4", "<f8", ">f8")]
    assert not any(marker in backhaul + replica_files for marker in (*markers, str(MARKER).encode()))
    # The same search finds the marker on the farm, and an update on the replica.
    assert markers[0] in read_files(GATEWAY.parent)
    assert any(
        request.sums and request.sums in replica_files for request in requests if isinstance(request, Batch)
    )


async def test_named_tensors_train_and_are_exported_with_their_names_and_shapes(pilot):
    random = np.random.default_rng(1)
    initial = {name: random.normal(0, 0.5, shape).astype(np.float32) for name, shape in SHAPES.items()}
    safetensors.numpy.save_file(initial, "initial.safetensors", {"format": "pt"})
    options = (
        "--trainer tests.support.two_layer_trainer:TwoLayerTrainer --initial-weights initial.safetensors"
    )
    opt_outs = "--label-epsilon inf --update-signal-ratio inf"
    await asyncio.to_thread(pilot.enroll_farm, *options.split(), gateway_options=opt_outs)
    inputs, times_s = random.uniform(-1, 1, (30, 2)), int(time.time()) - 3600 * np.arange(30)
    targets = inputs[:, 0] - inputs[:, 1]
    rows = [(sensor_id, *row) for sensor_id in PLOTS for row in zip(times_s, *inputs.T, strict=True)]
    pilot.import_rows(("gateway", "readings", "import"), [("sensor_id", "time", "x", "y"), *rows])
    pilot.import_observations(
        (plot_id, *row) for plot_id in PLOTS.values() for row in zip(times_s, targets, strict=True)
    )
    await pilot.start_daemons()
    await pilot.wait_for_risks()

    async def export_tensors(*options):
        await asyncio.to_thread(
            run_for_json, "model", "export", "out.safetensors", "--config", OPERATOR, *options
        )
        return safetensors.numpy.load_file("out.safetensors")

    np.testing.assert_equal(await export_tensors("--version", 0), initial)
    trained = await export_tensors()
    assert {name: tensor.shape for name, tensor in trained.items()} == SHAPES
    initial_loss, loss = (
        np.square(run_network(each, inputs)[1] - targets).mean() for each in (initial, trained)
    )
    assert loss < initial_loss / 5

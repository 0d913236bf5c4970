"""`gateway run` and `sensor run` as processes, against a real cluster."""

import asyncio
import subprocess
import sys
from contextlib import ExitStack

import pytest
from msgspec.structs import asdict

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.config import save_config
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol.settings import RoundSettings
from joulefed.sensor.config import FileSensorConfig, GatewayAddress
from tests.support.gateway_farm import MODEL, TRAINER, create_readings, get_secret

OPTIONS = {"model": MODEL, "time_scale": 50.0}


@pytest.fixture
def start_daemon():
    with ExitStack() as stack:

        def start_process(role, config_path):
            command = [sys.executable, "-m", "joulefed", role, "run", "--config", config_path]
            process = stack.enter_context(subprocess.Popen(command))
            stack.callback(process.kill)
            return process

        yield start_process


def write_device_configs(cluster, directory, port):
    gateway = GatewayConfig(
        **asdict(cluster.issue_gateway_config("farm", "gateway")),
        farm_id="farm",
        gateway_id="gateway",
        data_directory=directory / "gateway",
        listen_port=port,
        forecast_port=0,
        **OPTIONS,
    )
    save_config(directory / "gateway.toml", gateway)
    rows = [("time", *TRAINER.channel_names)]
    rows += [(time_s, *values) for time_s, values in zip(*create_readings(), strict=True)]
    (directory / "readings.csv").write_text("".join(",".join(map(str, row)) + "\n" for row in rows))
    sensor = FileSensorConfig(
        sensor_id="a",
        secret=get_secret("a"),
        gateways=(GatewayAddress("gateway", f"coap://127.0.0.1:{port}"),),
        readings_file=directory / "readings.csv",
        state_file=directory / "state.json",
        wake_window_s=5.0,
        **OPTIONS,
    )
    save_config(directory / "sensor.toml", sensor)


async def wait_for_later_round(operator):
    """Return when a round that opens after this call has published."""
    round_id = (await operator.get_status()).round_id
    while not any(
        item.round_id > round_id and item.phase == "published" for item in await operator.list_rounds(3)
    ):
        await asyncio.sleep(0.1)


async def test_rounds_publish_after_both_daemons_are_killed(farm, tmp_path, start_daemon):
    settings = RoundSettings(quorum=1, period_s=150.0, deadline_s=140.0)
    with (
        LocalCluster(tmp_path / "cluster", settings, replica_count=1, **OPTIONS) as cluster,
        reserve_ports("127.0.0.1") as first_port,
    ):
        write_device_configs(cluster, tmp_path, first_port)
        cluster.start()
        daemons = {role: start_daemon(role, tmp_path / f"{role}.toml") for role in ("gateway", "sensor")}
        async with OperatorClient(cluster.client_config) as operator:
            await operator.wait_until_ready()
            await wait_for_later_round(operator)
            for role, process in daemons.items():
                process.kill()
                process.wait()
                daemons[role] = start_daemon(role, tmp_path / f"{role}.toml")
                await wait_for_later_round(operator)
        for process in daemons.values():
            process.terminate()
            assert process.wait() == 0
        assert (await audit_cluster(cluster.client_config)).violation_count == 0

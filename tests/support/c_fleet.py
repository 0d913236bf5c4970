"""Examples of clients/c in the rounds of real replicas and gateways, behind links that lose datagrams."""

import asyncio
import random
import selectors
import socket
import sys
import threading
import time
from collections import Counter
from contextlib import ExitStack
from datetime import UTC, datetime
from typing import NamedTuple

from joulefed.audit.auditor import audit_cluster
from joulefed.client.operator import OperatorClient
from joulefed.config import load_config, save_config
from joulefed.deployment.local import LocalCluster
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.config import GatewayConfig
from joulefed.learning.series import MAX_OBSERVATION_COUNT
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_messages import JobState
from joulefed.sensor.config import FileSensorConfig
from tests.support.c_sensors import COMMANDS, LoggedProcess, build_example, create_c_sensor
from tests.support.in_process_cli import run_in_process

HOST = "127.0.0.1"
LOSS_FRACTION = 0.1
BYTES_PER_DAY = 96 * 12
# The planner chooses the mode. These costs leave it only one.
MODE_OPTIONS = {Mode.OFFLOAD: {"train_j": 1000}, Mode.LOCAL: {"tx_power_w": 300}}


class SensorSpecification(NamedTuple):
    sensor_id: str
    farm_id: str
    target: str
    mode: Mode


class LossyLink:
    """A context manager that forwards UDP between its `port` and a gateway, and drops some each way."""

    def __init__(self, gateway_port, seed):
        self.counts = Counter()
        self._gateway_address = (HOST, gateway_port)
        self._random = random.Random(seed)
        self._stack = ExitStack()
        self._selector = self._stack.enter_context(selectors.DefaultSelector())
        self._listener = self._open_socket(None)
        self._upstream_sockets = {}  # By the sensor's address.
        self._is_stopped = False
        self._thread = threading.Thread(target=self._forward_datagrams)
        self.port = self._listener.getsockname()[1]

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_stopped = True
        self._thread.join()
        self._stack.close()

    def _open_socket(self, sensor_address):
        opened = self._stack.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        opened.bind((HOST, 0))
        self._selector.register(opened, selectors.EVENT_READ, sensor_address)
        return opened

    def _forward_datagrams(self):
        while not self._is_stopped:
            for key, _ in self._selector.select(0.1):
                data, address = key.fileobj.recvfrom(2048)
                is_dropped = self._random.random() < LOSS_FRACTION
                self.counts["dropped" if is_dropped else "forwarded"] += 1
                if is_dropped:
                    continue
                if key.data is not None:
                    self._listener.sendto(data, key.data)
                    continue
                if address not in self._upstream_sockets:
                    self._upstream_sockets[address] = self._open_socket(address)
                self._upstream_sockets[address].sendto(data, self._gateway_address)


def list_saved_jobs(sensor):
    """Return the mode, by round, of each job whose update the sensor has heard to be saved."""
    events = sensor.read_events()
    modes = {fields["round"]: Mode(fields["mode"]) for name, fields in events if name == "job_started"}
    return {
        fields["round"]: modes[fields["round"]]
        for name, fields in events
        if name == "job_status" and fields["state"] == JobState.SAVED
    }


class CFleet:
    """An async context manager. Each sensor is a plot of its own, with an observation a day."""

    def __init__(
        self, directory, specifications, settings, *, replica_count, gateway_count, raw_bytes, time_scale
    ):
        self.sensors = {}
        self.gateways = {}  # By (farm_id, gateway_id), as are `links`.
        self.links = {}
        self._directory = directory
        self._specifications = specifications
        self.gateway_ids = [f"g{number}" for number in range(1, gateway_count + 1)]
        self._raw_bytes = raw_bytes
        self._time_scale = time_scale
        self._stack = ExitStack()
        self._cluster = LocalCluster(
            directory / "cluster",
            settings,
            replica_count=replica_count,
            start_paused=True,
            time_scale=time_scale,
        )

    async def __aenter__(self):
        with ExitStack() as stack:
            for target in {item.target for item in self._specifications}:
                build_example(target)
            stack.enter_context(self._cluster).start()
            self._write_farm_files()
            for farm_id in {item.farm_id for item in self._specifications}:
                for gateway_id in self.gateway_ids:
                    self._start_gateway(stack, farm_id, gateway_id)
            self.operator = OperatorClient(self._cluster.client_config)
            await self.operator.wait_until_ready()
            for specification in self._specifications:
                self._start_sensor(stack, specification)
            await self.wait_until(
                lambda: all(self._has_event(sensor, "checked_in") for sensor in self.sensors.values())
            )
            await self.operator.resume()
            self._stack = stack.pop_all()
        return self

    async def __aexit__(self, *_):
        with self._stack:
            await self.operator.close()

    async def wait_until(self, condition, timeout_s=240.0):
        async with asyncio.timeout(timeout_s):
            while not condition():
                await asyncio.sleep(0.05)

    def count_running_jobs(self, farm_id, gateway_id):
        counts = Counter(
            name
            for item in self._specifications
            if item.farm_id == farm_id
            for name, fields in self.sensors[item.sensor_id].read_events()
            if fields.get("gateway") == self.gateway_ids.index(gateway_id)
        )
        return counts["job_started"] - counts["job_ended"]

    async def run_audit(self):
        return await audit_cluster(self._cluster.client_config, None)

    @staticmethod
    def _has_event(sensor, event_name):
        return any(name == event_name for name, _ in sensor.read_events())

    def _write_farm_files(self):
        day_count = min(self._raw_bytes // BYTES_PER_DAY - 2, MAX_OBSERVATION_COUNT)
        sensor_rows = ["sensor_id,farm_id,plot_id,variety"]
        observation_rows = ["farm_id,plot_id,time,value"]
        for number, item in enumerate(self._specifications):
            sensor_rows.append(f"{item.sensor_id},{item.farm_id},{item.sensor_id},merlot")
            for day in range(1, day_count + 1):
                day_time = datetime.fromtimestamp(int(time.time()) - 86400 * day, UTC).isoformat()
                observation_rows.append(f"{item.farm_id},{item.sensor_id},{day_time},{(day + number) % 2}")
        (self._directory / "sensors.csv").write_text("\n".join([*sensor_rows, ""]))
        (self._directory / "observations.csv").write_text("\n".join([*observation_rows, ""]))

    def _start_gateway(self, stack, farm_id, gateway_id):
        name = f"{farm_id}-{gateway_id}"
        client = self._cluster.issue_gateway_config(farm_id, gateway_id)
        config = GatewayConfig(
            partition_count=client.partition_count,
            replicas=client.replicas,
            tls=client.tls,
            farm_id=farm_id,
            gateway_id=gateway_id,
            data_directory=self._directory / name,
            listen_port=stack.enter_context(reserve_ports(HOST)),
            transports=("udp",),
            core_count=1,
            job_cpu_s=0.2,
            time_scale=self._time_scale,
        )
        path = self._directory / f"{name}.toml"
        save_config(path, config)
        sensor_options = ("--sensor-directory", self._directory / "sensors")
        run_in_process("sensor", "import", self._directory / "sensors.csv", "--config", path, *sensor_options)
        run_in_process(
            "gateway", "observations", "import", self._directory / "observations.csv", "--config", path
        )
        command = [sys.executable, "-m", "joulefed", "gateway", "run", "--config", path]
        self.gateways[farm_id, gateway_id] = stack.enter_context(
            LoggedProcess(self._directory, name, command)
        )
        self.links[farm_id, gateway_id] = stack.enter_context(LossyLink(config.listen_port, name))

    def _start_sensor(self, stack, item):
        path = self._directory / "sensors" / item.farm_id / f"{item.sensor_id}.toml"
        secret = load_config(path, FileSensorConfig).secret
        ports = {gateway_id: self.links[item.farm_id, gateway_id].port for gateway_id in self.gateway_ids}
        options = MODE_OPTIONS[item.mode] | {"raw_bytes": self._raw_bytes, "time_scale": self._time_scale}
        sensor = create_c_sensor(
            self._directory, COMMANDS[item.target], item.sensor_id, secret, ports, **options
        )
        self.sensors[item.sensor_id] = stack.enter_context(sensor)

"""One farm for tests: real gateways and sensors on loopback sockets, and a fake coordinator."""

import asyncio
import hashlib
from contextlib import AsyncExitStack, suppress

import numpy as np
from msgspec.structs import replace

from joulefed.config import ReplicaAddress, TlsFiles
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.isolation.loading import load_trainer
from joulefed.isolation.trainer import load_isolated_trainer
from joulefed.learning.labels import LabelKey
from joulefed.learning.series import Readings, encode_readings
from joulefed.protocol.messages import SensorProfile
from joulefed.protocol.outcomes import DecisionReason
from joulefed.protocol.sensor_energy import EnergyUnit
from joulefed.protocol.sensor_keys import derive_master_secret
from joulefed.protocol.sensor_messages import (
    CheckInReply,
    CheckInRequest,
    JobState,
    JobStatus,
    StatusRequest,
    UpdateUpload,
)
from joulefed.protocol.settings import ModelSettings
from joulefed.sensor.config import GatewayAddress, SensorConfig
from joulefed.sensor.device import Sensor
from joulefed.sensor.requests import send_request
from joulefed.sensor.secure_channel import SecureChannel
from joulefed.sensor.transport import SensorTransport
from tests.support.fake_coordinator import FakeCoordinator
from tests.support.waiting import TIMEOUT_S, wait_until

MODEL = ModelSettings(parameter_count=4096, block_size=256)
FAULTY_MODEL = ModelSettings(trainer="tests.support.faulty_trainer:FaultyTrainer", parameter_count=4096)
TRAINER = load_trainer(MODEL)
BLOCKS = np.array([0, 3, 7, 12], "<u4").tobytes()
LABEL_KEY = bytes(range(32))
START_S = 1_750_000_000
OBSERVATIONS = [("plot", START_S + day * 86400, float(day % 2)) for day in range(3, 8)]
PROFILE = SensorProfile(2.0, 150.0, 0.66, 0.115, 0.0003, 0.005, 20.0, 96000, 4096)
CHECK_IN = CheckInRequest(1, 1, (16, 256), 9.0, EnergyUnit.JOULES, 30.0, 0, {"gateway": 1e6}, PROFILE)


def create_readings(hour_count=240):
    values = np.random.default_rng(1).uniform((5, 15), (35, 100), (hour_count, len(TRAINER.channel_names)))
    return Readings(START_S + 3600 * np.arange(hour_count), values.astype(np.float32))


READINGS = encode_readings(create_readings()).ljust(PROFILE.raw_bytes, b"\0")


def create_update(value=0.01, round_id=1, base_version=0, weight=5.0):
    return UpdateUpload(round_id, base_version, weight, BLOCKS, np.full(1024, value, "<f4").tobytes())


def get_secret(sensor_id):
    return hashlib.sha256(f"secret of {sensor_id}".encode()).digest()[:16]


async def send_check_in(farm, sensor_id="a", **changes):
    """Check in, and poll until the gateway has the coordinator's decision."""
    channel, request = farm.open_channel(sensor_id), replace(CHECK_IN, **changes)
    async with asyncio.timeout(TIMEOUT_S):
        while (
            reply := await send_request(channel, request, CheckInReply)
        ).decision.reason is DecisionReason.AWAITING_PLAN:
            await asyncio.sleep(0.005)
    return reply


async def wait_for_final_state(channel, round_id=1):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            status = await send_request(channel, StatusRequest(round_id), JobStatus)
            if status.state is not JobState.RECEIVED:
                return status.state
            await asyncio.sleep(0.002)


class GatewayFarm:
    """An async context manager. On exit it raises the error of any gateway or sensor that failed."""

    def __init__(self, directory):
        self.directory = directory
        self.coordinator = FakeCoordinator(MODEL.layout)
        self.tls = TlsFiles(directory, directory, directory)
        self.gateways = {}
        self.tasks = {}
        self._stack = AsyncExitStack()

    async def __aenter__(self):
        self.transport = await self._stack.enter_async_context(SensorTransport())
        return self

    async def __aexit__(self, *_):
        async with self._stack:
            for name in self.tasks:
                self._stack.push_async_callback(self.stop_device, name)

    def enroll_sensors(self, *sensor_ids, gateway_id="gateway", key_generation=0, **fields):
        with FarmStore(self.directory / gateway_id) as store:
            store.set_label_key(LabelKey(LABEL_KEY))
            store.add_observations(OBSERVATIONS)
            store.add_sensors(
                SensorRecord(
                    sensor_id=sensor_id,
                    master_secret=derive_master_secret(get_secret(sensor_id), gateway_id, key_generation),
                    key_generation=key_generation,
                    **{"plot_id": "plot", "blocks": BLOCKS} | fields,
                )
                for sensor_id in sensor_ids
            )

    def create_gateway(self, gateway_id="gateway", hooks=None, **overrides):
        """Create a gateway, on the port of its predecessor if it has one."""
        port = int(self.get_uri(gateway_id).rpartition(":")[2]) if gateway_id in self.gateways else 0
        config = GatewayConfig(
            partition_count=1,
            replicas=(ReplicaAddress("unused", "127.0.0.1", 1),),
            tls=self.tls,
            farm_id="farm",
            gateway_id=gateway_id,
            data_directory=self.directory / gateway_id,
            **{"model": MODEL, "listen_port": port, "transports": ("tcp",)} | overrides,
        )
        return Gateway(config, self.coordinator, hooks)

    async def start_gateway(self, gateway_id="gateway", hooks=None, **overrides):
        gateway = self.create_gateway(gateway_id, hooks, **overrides)
        stored_model, can_fetch = gateway.model, self._is_coordinator_responsive()
        task = self.tasks[gateway_id] = asyncio.create_task(gateway.run())
        await wait_until(lambda: gateway.is_listening.is_set() or (task.done() and task.result()))
        if can_fetch and gateway.farm.sensors and gateway.models.find_runner(0):
            # A slice request is refused until the first fetch has ended.
            await wait_until(lambda: gateway.model is not stored_model or (task.done() and task.result()))
        self.gateways[gateway_id] = gateway
        return gateway

    def _is_coordinator_responsive(self):
        coordinator = self.coordinator
        return isinstance(coordinator, FakeCoordinator) and not (
            coordinator.blocked_types or coordinator.unanswered_types or coordinator.scripted_replies
        )

    async def stop_device(self, name="gateway"):
        """Cancel a gateway or sensor. Neither writes anything on cancellation, so this models a crash."""
        task = self.tasks.pop(name)
        task.cancel()
        with suppress(asyncio.CancelledError):
            await task

    def get_uri(self, gateway_id="gateway"):
        return next(iter(self.gateways[gateway_id].uris.values()))

    def create_sensor_config(self, sensor_id, **overrides):
        addresses = tuple(GatewayAddress(name, self.get_uri(name)) for name in self.gateways)
        fields = {"secret": get_secret(sensor_id), "gateways": addresses, "model": MODEL} | overrides
        return SensorConfig(sensor_id=sensor_id, **fields)

    def open_channel(self, sensor_id, transport=None, **overrides):
        """Return the channel of a freshly booted sensor to the first gateway."""
        config = self.create_sensor_config(sensor_id, **overrides)
        transport = transport or self.transport
        return SecureChannel(config, config.gateways[0], transport, 0, lambda _: asyncio.sleep(0))

    def start_sensor(self, sensor_id, hardware, **overrides):
        config = self.create_sensor_config(sensor_id, **overrides)
        sensor = Sensor(config, hardware, self.transport, load_isolated_trainer(config.model))
        self.tasks[sensor_id] = asyncio.create_task(sensor.run())

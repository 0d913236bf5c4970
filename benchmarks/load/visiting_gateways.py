"""Enrolled gateways of a few sensors each, more of them than one machine can keep connected."""

import asyncio
import time
from pathlib import Path

import numpy as np

from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.config import load_config
from joulefed.errors import JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.protocol.messages import CheckIn, CheckIns, GatewayProfile, SensorProfile
from joulefed.protocol.outcomes import ErrorCode, Mode
from load.updates import NormalUpdates
from tests.support.scripted_gateway import ScriptedGateway

GATEWAY_ID = "gateway-1"
SENSORS_PER_FARM = 3
SLICE_BLOCK_COUNT = 4
GATEWAY_PROFILE = GatewayProfile(capacity=60, core_count=4, job_cpu_s=0.001)
SENSOR_PROFILE = SensorProfile(
    train_j=5.0,
    train_s=0.001,
    tx_power_w=0.1,
    rx_power_w=0.05,
    idle_power_w=1e-5,
    message_j=0.001,
    storage_j=20.0,
    raw_bytes=1000,
    slice_bytes=4096,
)
POLL_INTERVAL_S = 0.5


def get_farm_id(index: int) -> str:
    return f"farm-{index}"


def get_bundle_path(cluster_directory: Path, index: int) -> Path:
    return cluster_directory / "gateways" / get_farm_id(index) / GATEWAY_ID / "gateway.toml"


class VisitingGateway:
    """Has the bundle and the client of a real gateway. It trains nothing, and sends normal values."""

    connection_slots = asyncio.Semaphore(200)  # Per generator process.

    def __init__(self, cluster_directory: Path, index: int) -> None:
        self._cluster_directory = cluster_directory
        self._index = index
        self._sensor_ids = [f"sensor-{index}-{number}" for number in range(SENSORS_PER_FARM)]
        self._gateway: ScriptedGateway | None = None
        self._last_job_round_id = 0

    async def visit_cluster(self) -> None:
        """Connect, report every sensor, deliver any jobs, and disconnect."""
        async with self.connection_slots:
            await self._connect()
            await self._report_sensors(list(range(SENSORS_PER_FARM)))
            await self._gateway.client.close()
            self._gateway = None

    async def take_part(self, round_id: int, step: int) -> None:
        """If `step` divides the farm's index, stay connected and work until the round has ended."""
        if self._index % step:
            return
        if self._gateway is None:
            await self._connect()
            self._watcher = asyncio.create_task(self._gateway.watch_rounds())
        gateway = self._gateway
        await gateway.wait_for_status(lambda status: status.round_id >= round_id)
        sensors = list(range(SENSORS_PER_FARM))
        while sensors and not gateway.status.phase.has_ended:
            sensors = await self._report_sensors(sensors)
            await asyncio.sleep(POLL_INTERVAL_S)
        await gateway.wait_for_status(lambda status: status.phase.has_ended)

    async def require_refusal(self) -> None:
        try:
            await self._connect()
        except RequestRejectedError as error:
            if error.code is not ErrorCode.FORBIDDEN:
                raise
        else:
            raise JoulefedError(f"the revoked gateway of {get_farm_id(self._index)} was served")
        finally:
            await self._gateway.client.close()

    async def disconnect(self) -> None:
        if self._gateway is not None:
            self._watcher.cancel()
            await self._gateway.client.close()
            self._gateway = None

    async def _connect(self) -> None:
        config = load_config(get_bundle_path(self._cluster_directory, self._index), GatewayConfig)
        self._gateway = ScriptedGateway(GatewayClient(config, config.farm_id), config.model.layout)
        await self._gateway.declare_profile(GATEWAY_PROFILE)

    async def _report_sensors(self, sensors: list[int]) -> list[int]:
        """Return those of `sensors` that got no job."""
        gateway = self._gateway
        random = np.random.default_rng([self._index, time.time_ns()])
        boot_count = int(time.time()) % 2**31  # Also rises between runs on one directory.
        check_ins = [
            CheckIn(
                self._sensor_ids[sensor],
                boot_count,
                time.monotonic_ns() // 10**6 % 1000,
                random.uniform(6.0, SENSOR_PROFILE.storage_j),
                0.0,
                self._last_job_round_id,
                {GATEWAY_ID: 1e6},
                profile=SENSOR_PROFILE,
            )
            for sensor in sensors
        ]
        reply = await gateway.client.send_request(CheckIns(0, check_ins))
        decisions = zip(sensors, reply.decisions, strict=True)
        jobs = [sensor for sensor, decision in decisions if decision.mode is not Mode.SIT_OUT]
        if jobs:
            first_block = random.integers(gateway.layout.block_count - SLICE_BLOCK_COUNT)
            blocks = np.arange(first_block, first_block + SLICE_BLOCK_COUNT, dtype=np.uint32)
            slices = np.tile(blocks, (SENSORS_PER_FARM, 1))
            updates = NormalUpdates(self._sensor_ids, slices, gateway.layout, random.integers(2**31))
            await gateway.client.send_request(updates.build_batch(reply.status, jobs, 32))
            self._last_job_round_id = reply.status.round_id
        return [sensor for sensor in sensors if sensor not in jobs]


def create_gateways(cluster_directory: Path, indexes: list[int]) -> list[VisitingGateway]:
    return [VisitingGateway(cluster_directory, index) for index in indexes]

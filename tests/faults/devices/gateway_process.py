"""The process of one real gateway daemon."""

import asyncio
import contextlib
import os
import shutil
import sys
import tempfile
import time
from collections.abc import AsyncIterator
from pathlib import Path

from msgspec.structs import replace

from joulefed.config import save_config
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.store.database import BUSY_TIMEOUT_S
from joulefed.gateway.store.farm_store import FarmStore
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.history_sample import choose_sample
from joulefed.learning.wetness import CHANNEL_NAMES
from joulefed.protocol.codec import compute_partition
from joulefed.protocol.messages import Batch, Decisions
from joulefed.protocol.outcomes import DecisionReason
from tests.faults.devices import recording_gateway
from tests.faults.devices.recording_gateway import (
    JobTold,
    NonceUsed,
    ReadingsReceived,
    ReplyReceived,
    RequestSent,
    parse_event,
)
from tests.faults.devices.series import LAST_INITIAL_TIME_S, OBSERVATION_TIMES_S
from tests.faults.history import Exchange, History, Uplink
from tests.faults.injection.control import REPOSITORY_DIRECTORY, map_control
from tests.faults.injection.disk import Disk

_MAX_EVENT_BYTES = 2**24


class GatewayProcess:
    def __init__(
        self, directory: Path, config: GatewayConfig, history: History, disk_type: type[Disk]
    ) -> None:
        self.config = config
        self.disk = disk_type(config.data_directory, directory, map_control(directory))
        self.lock = asyncio.Lock()  # While a fault holds it, the daemon is not restarted.
        # Held by a fault that changes which `label_epsilon` the enrolled observations could get.
        self.enrollment_lock = asyncio.Lock()
        self.readings_lost_at_s = 0.0  # When a fault last took stored readings.
        self.label_uses_lost_at_s = 0.0  # When a fault last took or prevented records of labels' first use.
        self.process: asyncio.subprocess.Process | None = None
        self._directory = directory
        self._history = history
        self._requested_at_s = 0.0
        self._start_count = 0
        self.set_label_epsilon(config.label_epsilon)

    def set_label_epsilon(self, label_epsilon: float) -> None:
        """Write the configuration of the next start."""
        save_config(self._directory / "gateway.toml", replace(self.config, label_epsilon=label_epsilon))

    def record_other_label_uses(self) -> None:
        """Mark the observations as used that none of the stopped daemon's batches was trained on.

        A changed epsilon would rightly apply to those. The daemon itself must have marked the others.
        """
        exchanges, sensors = self._history.exchanges, self._history.device_sensors
        lost_round_id = max(
            (
                item.reply.status.round_id
                for item in exchanges
                if item.sent_at_s <= self.label_uses_lost_at_s and hasattr(item.reply, "status")
            ),
            default=0,
        )
        unused_s = {plot_id: set(OBSERVATION_TIMES_S.tolist()) for plot_id in self._history.true_labels}
        for batch in (item.request for item in exchanges if item.gateway_id == self.config.gateway_id):
            for member in (
                batch.members if isinstance(batch, Batch) and batch.round_id > lost_round_id else ()
            ):
                rows = choose_sample(len(OBSERVATION_TIMES_S), member.sensor_id, batch.round_id)
                unused_s[sensors[member.sensor_id].plot_id] -= set(OBSERVATION_TIMES_S[rows].tolist())
        with FarmStore(self.config.data_directory) as store:
            for plot_id, times_s in unused_s.items():
                store.assign_epsilon(self.config.label_epsilon, plot_id, times_s, BUSY_TIMEOUT_S)

    def read_uplinks(self) -> list[Uplink]:
        """Return the published rows in a copy of the readings store, so that reading repairs nothing."""
        with tempfile.TemporaryDirectory(dir=self._directory) as directory:
            for name in ("readings.sqlite", "readings.sqlite-wal"):
                with contextlib.suppress(FileNotFoundError):
                    shutil.copy(self.config.data_directory / name, directory)
            with ReadingsStore(Path(directory), CHANNEL_NAMES, self.config.readings_quota_bytes) as store:
                return [
                    Uplink(sensor_id, int(time_s), tuple(values.tolist()))
                    for sensor_id, sensor in self._history.device_sensors.items()
                    if sensor.is_mqtt
                    for time_s, values in zip(*store.read_range(sensor_id, LAST_INITIAL_TIME_S), strict=True)
                ]

    async def keep_running(self) -> None:
        """Run the daemon, and restart it whenever it exits."""
        while True:
            async with self.lock:
                await self._start_process()
            try:
                await self._record_events(self.process.stdout)
            finally:
                await self.kill()

    async def kill(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self.process.kill()
        await self.process.wait()

    @contextlib.asynccontextmanager
    async def keep_stopped(self) -> AsyncIterator["GatewayProcess"]:
        async with self.lock:
            await self.kill()
            yield self

    async def wait_for_request(self) -> None:
        """Wait for a new request, which the daemon sends only after it has loaded its enrollment."""
        start_s = time.monotonic()
        while self._requested_at_s < start_s:
            await asyncio.sleep(0.05)

    async def _start_process(self) -> None:
        arguments = ["gateway", "run", "--config", self._directory / "gateway.toml"]
        self._start_count += 1  # The runs alternate, so that both ways of sealing meet the faults.
        environment = {recording_gateway.ASKS_BEFORE_SEALING_VARIABLE: "1" * (self._start_count % 2)}
        with (self._directory / "gateway.log").open("ab") as log:
            self.process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-m", recording_gateway.__name__, *arguments),
                cwd=REPOSITORY_DIRECTORY,
                env=os.environ | environment,
                stdout=asyncio.subprocess.PIPE,
                stderr=log,
                limit=_MAX_EVENT_BYTES,
            )

    async def _record_events(self, stream: asyncio.StreamReader) -> None:
        config = self.config
        partition = compute_partition(config.farm_id, config.partition_count)
        replicas = {replica.get_worker_url(partition): replica.name for replica in config.replicas}
        exchanges = {}
        while (line := await stream.readline()).endswith(b"\n"):
            match parse_event(line):
                case RequestSent(number, time_s, url, request):
                    exchanges[number] = Exchange(
                        config.farm_id, config.gateway_id, replicas.get(url, url), request, time_s
                    )
                    self._history.exchanges.append(exchanges[number])
                    self._requested_at_s = time_s
                case ReplyReceived(number, time_s, reply):
                    exchanges[number].reply, exchanges[number].received_at_s = reply, time_s
                    if isinstance(reply, Decisions):
                        self._record_mqtt_decisions(exchanges[number])
                case ReadingsReceived(sensor_id, round_id, byte_count):
                    self._history.device_sensors[sensor_id].uploads.append((round_id, byte_count))
                case JobTold(job):
                    self._history.told_jobs.append(job._replace(gateway_id=config.gateway_id))
                case NonceUsed(digest):
                    self._history.nonce_digests.append(digest)

    def _record_mqtt_decisions(self, exchange: Exchange) -> None:
        for check_in, decision in zip(exchange.request.check_ins, exchange.reply.decisions, strict=True):
            sensor = self._history.device_sensors[check_in.sensor_id]
            if sensor.is_mqtt and decision.reason != DecisionReason.UNREGISTERED:
                sensor.decided_at_s = exchange.received_at_s

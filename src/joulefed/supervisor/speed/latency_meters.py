"""The speeds of the disk and of the etcd member."""

import asyncio
import os
import statistics
import tempfile
import time
from abc import abstractmethod
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path

from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.etcd.admin import STATUS_PATH
from joulefed.supervisor.speed.meters import (
    REQUEST_TIMEOUT_S,
    TEST_DURATION_S,
    Meter,
    Operation,
    OwnProcesses,
    sum_increases,
)
from joulefed.supervisor.speed.rules import SLOW_FRACTION


class _LatencyMeter(Meter):
    """Full speed is a median latency of `sufficient_latency_s`."""

    SAMPLE_COUNT = 5
    sufficient_latency_s: float

    def __init__(self) -> None:
        self._operation = Operation()

    @abstractmethod
    async def run_operation(self, is_test: bool) -> None: ...

    async def probe_delay(self) -> bool:
        max_latency_s = self.sufficient_latency_s / SLOW_FRACTION
        latency_s = await self._operation.measure_latency(lambda: self.run_operation(False), max_latency_s)
        return latency_s > max_latency_s

    async def measure_speed(self, peers: Sequence[ReplicaAddress], target_speed: float = 1.0) -> float:
        end_s = time.monotonic() + TEST_DURATION_S
        latencies_s = []
        while time.monotonic() < end_s:  # The samples are spread, so that one stall does not delay all.
            interval = asyncio.create_task(asyncio.sleep(TEST_DURATION_S / self.SAMPLE_COUNT))
            latency_s = await self._operation.measure_latency(
                lambda: self.run_operation(True), TEST_DURATION_S
            )
            latencies_s.append(latency_s)
            await interval
        return min(self.sufficient_latency_s / statistics.median_high(latencies_s), 1.0)


class DiskMeter(_LatencyMeter):
    """A disk that takes `SUFFICIENT_BYTES_PER_S` from the replica has full speed at any latency."""

    PROBE_BYTES = 2**12
    TEST_BYTES = 2**18
    SUFFICIENT_BYTES_PER_S = 25e6
    sufficient_latency_s = 0.025

    def __init__(self, processes: OwnProcesses, data_directory: Path) -> None:
        super().__init__()
        self._processes = processes
        self._data_directory = data_directory

    async def run_operation(self, is_test: bool) -> None:
        await asyncio.to_thread(self._write_file, self.TEST_BYTES if is_test else self.PROBE_BYTES)

    async def measure_speed(self, peers: Sequence[ReplicaAddress], target_speed: float = 1.0) -> float:
        started_at_s = time.monotonic()
        start = self._read_written_bytes()
        speed = await super().measure_speed(peers)
        bytes_per_s = sum_increases(start, self._read_written_bytes()) / (time.monotonic() - started_at_s)
        return min(max(speed, bytes_per_s / self.SUFFICIENT_BYTES_PER_S), 1.0)

    def _read_written_bytes(self) -> dict[int, float]:
        return self._processes.read_counters(lambda process: process.io_counters().write_bytes)

    def _write_file(self, size_bytes: int) -> None:
        """A disk that fails is not slow: `disk_probe.py` reports it."""
        with suppress(OSError), tempfile.TemporaryFile(buffering=0, dir=self._data_directory) as file:
            file.write(bytes(size_bytes))
            os.fsync(file)


class EtcdMeter(_LatencyMeter):
    """A request that the member answers alone."""

    sufficient_latency_s = 0.04

    def __init__(self, store: EtcdStore) -> None:
        super().__init__()
        self._store = store

    async def run_operation(self, is_test: bool) -> None:
        with suppress(UnavailableError):  # A member that restarts refuses at once, and is not slow.
            await self._store.call_api(STATUS_PATH, {}, REQUEST_TIMEOUT_S)

"""The cheap probe and the speed test of each resource. `rules.py` defines a speed."""

import asyncio
import hashlib
import math
import os
import statistics
import tempfile
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import aiohttp
import psutil

from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.runtime.http import send_http_request
from joulefed.runtime.limits import count_cores
from joulefed.runtime.tasks import BackgroundTasks, gather_or_cancel, wait_for_first
from joulefed.storage.etcd_store import EtcdStore
from joulefed.supervisor.etcd.admin import STATUS_PATH
from joulefed.supervisor.speed.rules import SLOW_FRACTION

TEST_DURATION_S = 0.4  # Several periods of a control group's quota.
REQUEST_TIMEOUT_S = 2.0
ECHO_PATH = "/v1/speed/echo"
MAX_ECHO_BYTES = 2**18


class Meter(ABC):
    @abstractmethod
    async def probe_delay(self) -> bool:
        """Return, within a fraction of a second, whether the resource shows a delay."""

    @abstractmethod
    async def measure_speed(self, peers: Sequence[ReplicaAddress], target_speed: float = 1.0) -> float:
        """Return the speed, from 0 to 1. The test may end once it is known to reach `target_speed`."""


class OwnProcesses:
    """The supervisor and its children."""

    LISTING_INTERVAL_S = 10.0  # A listing reads a file of every process of the machine.

    def __init__(self) -> None:
        self._processes: list[psutil.Process] = []
        self._listed_at_s = -math.inf

    def read_counters(self, read_counter: Callable[[psutil.Process], float]) -> dict[int, float]:
        """Return a cumulative counter by process id. Some systems have no I/O counters."""
        if time.monotonic() > self._listed_at_s + self.LISTING_INTERVAL_S:
            self._processes = [psutil.Process(), *psutil.Process().children()]
            self._listed_at_s = time.monotonic()
        counters = {}
        for process in self._processes:
            with suppress(psutil.Error, AttributeError):
                counters[process.pid] = read_counter(process)
        return counters


def _sum_increases(start: dict[int, float], end: dict[int, float]) -> float:
    return sum(end[key] - start[key] for key in start.keys() & end.keys())


class _CpuSample(NamedTuple):
    """Cumulative seconds: of each own process, and of the cores on which they may run."""

    time_s: float
    own_s: dict[int, float]
    busy_s: float
    idle_s: float
    stolen_s: float


class CpuMeter(Meter):
    """Full speed is a whole core. A hypervisor, a quota or other programs can withhold it."""

    TIMER_S = 0.04
    MAX_TIMER_DELAY_S = 0.005
    MIN_IDLE_FRACTION = 0.1
    MAX_SAMPLE_AGE_S = 2.0
    CHUNK = bytes(2**17)  # Its hash takes far less than a time slice, and releases the GIL.

    def __init__(self, processes: OwnProcesses) -> None:
        self._processes = processes
        self._core_count = count_cores()
        self._sample = self._take_sample()

    async def probe_delay(self) -> bool:
        if time.monotonic() > self._sample.time_s + self.MAX_SAMPLE_AGE_S:
            self._sample = self._take_sample()
        due_s = time.monotonic() + self.TIMER_S
        await asyncio.sleep(self.TIMER_S)
        is_timer_late = time.monotonic() > due_s + self.MAX_TIMER_DELAY_S
        start = self._sample
        end = self._sample = self._take_sample()
        busy_s = end.busy_s - start.busy_s
        is_starved = (
            is_timer_late
            or end.idle_s - start.idle_s < self.MIN_IDLE_FRACTION * busy_s
            or end.stolen_s - start.stolen_s > busy_s
        )
        return is_starved and self._compute_usage(start, end) < SLOW_FRACTION

    async def measure_speed(self, peers: Sequence[ReplicaAddress], target_speed: float = 1.0) -> float:
        start = self._take_sample()
        thread_speed = await asyncio.to_thread(self._run_hashes, target_speed)
        return min(max(thread_speed, self._compute_usage(start, self._take_sample())), 1.0)

    def _run_hashes(self, target_speed: float) -> float:
        """Return the fraction of the time in which this thread ran. Its CPU clock may count stolen time."""
        started_at_s = time_s = time.monotonic()
        durations_s: list[float] = []
        shortest_s = math.inf
        while time_s < started_at_s + TEST_DURATION_S:
            hashlib.sha256(self.CHUNK)
            durations_s.append(time.monotonic() - time_s)
            time_s += durations_s[-1]
            shortest_s = min(shortest_s, durations_s[-1])
            if len(durations_s) * shortest_s > target_speed * TEST_DURATION_S:
                break
        return len(durations_s) * statistics.median(durations_s) / (time_s - started_at_s)

    def _compute_usage(self, start: _CpuSample, end: _CpuSample) -> float:
        """A process's clock may count stolen time, but the cores' busy time never does."""
        used_s = min(_sum_increases(start.own_s, end.own_s), end.busy_s - start.busy_s)
        return used_s / (self._core_count * (end.time_s - start.time_s))

    def _take_sample(self) -> _CpuSample:
        cores = psutil.cpu_times(percpu=True)
        if hasattr(os, "sched_getaffinity"):
            indexes = os.sched_getaffinity(0)
            cores = [core for index, core in enumerate(cores) if index in indexes] or cores

        def sum_times(*names: str) -> float:
            return math.fsum(getattr(core, name, 0.0) for core in cores for name in names)

        return _CpuSample(
            time.monotonic(),
            self._processes.read_counters(lambda process: sum(process.cpu_times()[:2])),
            sum_times("user", "nice", "system", "irq", "softirq"),
            sum_times("idle", "iowait"),
            sum_times("steal"),
        )


class _Operation:
    """Runs one operation at a time. It is never cancelled, so a hung one makes every later wait time out."""

    def __init__(self) -> None:
        self._tasks = BackgroundTasks()
        self._task: asyncio.Task[float] | None = None

    async def measure_latency(
        self, run_operation: Callable[[], Awaitable[object]], timeout_s: float
    ) -> float:
        """Return infinity after `timeout_s`, or after an `UnavailableError`."""

        async def run_timed() -> float:
            started_at_s = time.monotonic()
            with suppress(UnavailableError):
                await run_operation()
                return time.monotonic() - started_at_s
            return math.inf

        if self._task is None or self._task.done():
            self._task = self._tasks.start_task(run_timed())
        task = self._task
        await asyncio.wait([task], timeout=timeout_s)
        return task.result() if task.done() else math.inf


class _LatencyMeter(Meter):
    """Full speed is a median latency of `sufficient_latency_s`."""

    SAMPLE_COUNT = 5
    sufficient_latency_s: float

    def __init__(self) -> None:
        self._operation = _Operation()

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
        return min(self.sufficient_latency_s / statistics.median_low(latencies_s), 1.0)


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
        bytes_per_s = _sum_increases(start, self._read_written_bytes()) / (time.monotonic() - started_at_s)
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


class LinkMeter(Meter):
    """Peers echo data. Full speed is half of `round.link_bps`, or less if Python or the distance limit it."""

    PROBE_BYTES = 2**14  # It needs packets of the full size, also with jumbo frames.
    MAX_QUEUE_DELAY_S = 0.015
    JITTER_FACTOR = 1.25  # Of a base round trip.
    STREAM_COUNT = 4
    MAX_SUFFICIENT_BPS = 250e6
    ROUND_TRIPS_PER_ECHO = 10  # With the handshake and TCP's slow start.
    ROUND_TRIPS_PER_TEST = 30
    POLL_INTERVAL_S = 0.05

    def __init__(
        self,
        session: aiohttp.ClientSession,
        list_peers: Callable[[], Sequence[ReplicaAddress]],
        get_link_bps: Callable[[], float],
    ) -> None:
        self._session = session
        self._list_peers = list_peers
        self._get_link_bps = get_link_bps
        self._peer_index = 0  # Of the probed peer. It advances at each delay, which may be the peer's.
        self._operations: dict[str, _Operation] = {}
        self._base_round_trips_s: dict[str, float] = {}

    async def probe_delay(self) -> bool:
        peers = self._list_peers()
        if not peers:
            return False
        peer = peers[self._peer_index % len(peers)]
        base_s = self._base_round_trips_s.get(peer.name, 0.0)
        max_latency_s = self.JITTER_FACTOR * base_s + self.MAX_QUEUE_DELAY_S
        operation = self._operations.setdefault(peer.name, _Operation())
        latency_s = await operation.measure_latency(
            lambda: self._send_echo(peer, self.PROBE_BYTES), max_latency_s
        )
        is_delayed = latency_s > max_latency_s
        self._peer_index += is_delayed
        return is_delayed

    async def measure_speed(self, peers: Sequence[ReplicaAddress], target_speed: float = 1.0) -> float:
        if not peers:
            return 0.0
        base_s = min(self._base_round_trips_s.get(peer.name, 0.0) for peer in peers)
        sufficient_bytes_per_s = min(self._get_link_bps() / 2, self.MAX_SUFFICIENT_BPS) / 8
        if base_s:
            max_bytes_per_s = self.STREAM_COUNT * MAX_ECHO_BYTES / (self.ROUND_TRIPS_PER_ECHO * base_s)
            sufficient_bytes_per_s = min(sufficient_bytes_per_s, max_bytes_per_s)
        duration_s = min(max(TEST_DURATION_S, self.ROUND_TRIPS_PER_TEST * base_s), 2 * REQUEST_TIMEOUT_S)
        started_at_s = time.monotonic()
        start = _read_interface_bytes()
        echoed_bytes = 0

        def count_bytes() -> float:
            end = _read_interface_bytes()
            return max([echoed_bytes, *(end[key] - start[key] for key in start.keys() & end.keys())])

        async def send_echoes(peer: ReplicaAddress) -> None:
            nonlocal echoed_bytes
            await asyncio.sleep(1.5 * self.POLL_INTERVAL_S)  # A busy link passes without further load.
            size_bytes = self.PROBE_BYTES  # It doubles, so that a slow link is left with no long queue.
            while True:
                try:
                    await self._send_echo(peer, size_bytes)
                except UnavailableError:
                    await asyncio.sleep(self.POLL_INTERVAL_S)
                else:
                    echoed_bytes += size_bytes
                    size_bytes = min(2 * size_bytes, MAX_ECHO_BYTES)

        async def wait_for_result() -> float:
            while True:
                await asyncio.sleep(self.POLL_INTERVAL_S)
                elapsed_s = time.monotonic() - started_at_s
                speed = count_bytes() / (elapsed_s * sufficient_bytes_per_s)
                if speed >= target_speed or elapsed_s >= duration_s:
                    return min(speed, 1.0)

        stream_count = max(self.STREAM_COUNT, len(peers))
        streams = gather_or_cancel(*(send_echoes(peers[index % len(peers)]) for index in range(stream_count)))
        speed = await wait_for_first(wait_for_result(), streams)
        assert isinstance(speed, float)
        return speed

    async def _send_echo(self, peer: ReplicaAddress, size_bytes: int) -> None:
        started_at_s = time.monotonic()
        url = peer.supervisor_url + ECHO_PATH
        status, content = await send_http_request(self._session, url, REQUEST_TIMEOUT_S, bytes(size_bytes))
        if status != 200 or len(content) != size_bytes:
            raise UnavailableError(f"{url} answered {status} with {len(content)} of {size_bytes} bytes")
        latency_s = time.monotonic() - started_at_s
        self._base_round_trips_s[peer.name] = min(
            self._base_round_trips_s.get(peer.name, math.inf), latency_s
        )


def _read_interface_bytes() -> dict[tuple[str, str], int]:
    """Return the bytes so far by interface and direction. Other programs' traffic can only raise a speed."""
    return {
        (name, direction): getattr(counters, direction)
        for name, counters in psutil.net_io_counters(pernic=True).items()
        if name not in ("lo", "lo0")
        for direction in ("bytes_sent", "bytes_recv")
    }

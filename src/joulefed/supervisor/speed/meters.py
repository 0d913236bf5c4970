"""What the resources' meters share: each has a cheap probe and a speed test. `rules.py` defines a speed."""

import asyncio
import math
import time
from abc import ABC, abstractmethod
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress

import psutil

from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.runtime.tasks import BackgroundTasks

TEST_DURATION_S = 0.4  # Several periods of a control group's quota.
REQUEST_TIMEOUT_S = 2.0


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


def sum_increases(start: dict[int, float], end: dict[int, float]) -> float:
    return sum(end[key] - start[key] for key in start.keys() & end.keys())


class Operation:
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

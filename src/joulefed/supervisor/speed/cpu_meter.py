"""The speed of the processor."""

import asyncio
import hashlib
import math
import os
import statistics
import time
from collections.abc import Sequence
from typing import NamedTuple

import psutil

from joulefed.config import ReplicaAddress
from joulefed.runtime.limits import count_cores
from joulefed.supervisor.speed.meters import (
    TEST_DURATION_S,
    Meter,
    OwnProcesses,
    sum_increases,
)
from joulefed.supervisor.speed.rules import SLOW_FRACTION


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
    IDLE_STEAL_FRACTION = 0.15  # The wake-ups of an idle core also count as stolen time.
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
        idle_s = end.idle_s - start.idle_s
        is_starved = (
            is_timer_late
            or idle_s < self.MIN_IDLE_FRACTION * busy_s
            or end.stolen_s - start.stolen_s > busy_s + self.IDLE_STEAL_FRACTION * idle_s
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
        used_s = min(sum_increases(start.own_s, end.own_s), end.busy_s - start.busy_s)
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

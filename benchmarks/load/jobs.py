"""When a farm's jobs finish: one shared channel, the gateway's cores, cost noise and drop-outs."""

import asyncio
import heapq
import time
from collections.abc import Callable

from joulefed.protocol.messages import Decision
from joulefed.protocol.outcomes import Mode
from load.farms import GeneratedFarm


class JobTimeline:
    """The jobs of one round. It calls `add_update(time, sensor)` as soon as a job's end is known."""

    def __init__(self, farm: GeneratedFarm, add_update: Callable[[float, int], None]) -> None:
        self.lost_offloads: list[int] = []  # Sensors whose upload was aborted; the gateway reports them.
        self.is_cancelled = False
        self._farm = farm
        self._add_update = add_update
        self._channel_free_at_s = 0.0
        self._cores_free_at_s = [0.0] * farm.gateway_profile.core_count
        table, sensor_count = farm.scenario.sensor, len(farm.sensor_ids)
        self._cost_factors = farm.random.lognormal(0, table.cost_sigma, sensor_count).tolist()
        self._is_lost = (farm.random.random(sensor_count) < table.dropout_probability).tolist()

    def start_job(self, sensor: int, decision: Decision) -> None:
        first_step = self._upload_readings if decision.mode is Mode.OFFLOAD else self._download_slice
        asyncio.get_running_loop().call_later(decision.wait_s or 0.0, first_step, sensor)

    def cancel_jobs(self) -> None:
        self.is_cancelled = True

    def _finish_job(self, finish_s: float, sensor: int) -> None:
        if not self.is_cancelled:
            self._add_update(finish_s, sensor)

    def _upload_readings(self, sensor: int) -> None:
        size_bytes = self._farm.profiles[sensor].raw_bytes
        if self._is_lost[sensor]:
            self._reserve_airtime(sensor, size_bytes / 2)
            self.lost_offloads.append(sensor)
            return
        start_s = max(self._reserve_airtime(sensor, size_bytes), self._cores_free_at_s[0])
        finish_s = start_s + self._farm.gateway_profile.job_cpu_s
        heapq.heapreplace(self._cores_free_at_s, finish_s)
        self._finish_job(finish_s, sensor)

    def _download_slice(self, sensor: int) -> None:
        profile = self._farm.profiles[sensor]
        trained_at_s = (
            self._reserve_airtime(sensor, profile.slice_bytes) + profile.train_s * self._cost_factors[sensor]
        )
        if not self._is_lost[sensor]:
            asyncio.get_running_loop().call_later(trained_at_s - time.monotonic(), self._upload_slice, sensor)

    def _upload_slice(self, sensor: int) -> None:
        self._finish_job(self._reserve_airtime(sensor, self._farm.profiles[sensor].slice_bytes), sensor)

    def _reserve_airtime(self, sensor: int, size_bytes: float) -> float:
        """Queue a transfer on the channel, and return the time at which it ends."""
        duration_s = 8 * size_bytes / self._farm.goodput_bps[sensor] * self._cost_factors[sensor]
        self._channel_free_at_s = max(self._channel_free_at_s, time.monotonic()) + duration_s
        return self._channel_free_at_s

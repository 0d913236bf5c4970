"""When a farm's jobs finish: one shared channel, the gateway's cores, cost noise and drop-outs."""

import heapq
from collections.abc import Callable
from typing import Protocol

from joulefed.protocol.outcomes import Mode
from load.farms import GeneratedFarm

EventHandler = Callable[[int, float], None]  # Takes the sensor and the event's time.


class JobObserver(Protocol):
    def schedule_event(self, time_s: float, handle_event: EventHandler, sensor: int) -> None: ...
    def record_upload(self, sensor: int, now_s: float) -> None: ...
    def record_lost_upload(self, sensor: int, now_s: float) -> None: ...
    def record_update(self, sensor: int, now_s: float) -> None: ...


class JobTimeline:
    """The jobs of one round."""

    def __init__(self, farm: GeneratedFarm, gateway: JobObserver) -> None:
        self._farm = farm
        self._gateway = gateway
        self._channel_free_at_s = 0.0
        self._cores_free_at_s = [0.0] * farm.gateway_profile.core_count
        table, sensor_count = farm.scenario.sensor, len(farm.sensor_ids)
        self._cost_factors = farm.random.lognormal(0, table.cost_sigma, sensor_count).tolist()
        self._is_lost = (farm.random.random(sensor_count) < table.dropout_probability).tolist()

    def start_job(self, sensor: int, mode: Mode, start_s: float) -> None:
        first_step = self._upload_readings if mode is Mode.OFFLOAD else self._download_slice
        self._gateway.schedule_event(start_s, first_step, sensor)

    def _upload_readings(self, sensor: int, now_s: float) -> None:
        size_bytes, next_step = self._farm.profiles[sensor].raw_bytes, self._run_offload
        if self._is_lost[sensor]:
            size_bytes, next_step = size_bytes / 2, self._gateway.record_lost_upload
        self._gateway.schedule_event(self._reserve_airtime(sensor, size_bytes, now_s), next_step, sensor)

    def _run_offload(self, sensor: int, now_s: float) -> None:
        self._gateway.record_upload(sensor, now_s)
        finish_s = max(now_s, self._cores_free_at_s[0]) + self._farm.gateway_profile.job_cpu_s
        heapq.heapreplace(self._cores_free_at_s, finish_s)
        self._gateway.schedule_event(finish_s, self._gateway.record_update, sensor)

    def _download_slice(self, sensor: int, now_s: float) -> None:
        profile = self._farm.profiles[sensor]
        received_at_s = self._reserve_airtime(sensor, profile.slice_bytes, now_s)
        if not self._is_lost[sensor]:
            trained_at_s = received_at_s + profile.train_s * self._cost_factors[sensor]
            self._gateway.schedule_event(trained_at_s, self._upload_slice, sensor)

    def _upload_slice(self, sensor: int, now_s: float) -> None:
        sent_at_s = self._reserve_airtime(sensor, self._farm.profiles[sensor].slice_bytes, now_s)
        self._gateway.schedule_event(sent_at_s, self._gateway.record_update, sensor)

    def _reserve_airtime(self, sensor: int, size_bytes: float, now_s: float) -> float:
        """Queue a transfer on the channel, and return the time at which it ends."""
        duration_s = 8 * size_bytes / self._farm.goodput_bps[sensor] * self._cost_factors[sensor]
        self._channel_free_at_s = max(self._channel_free_at_s, now_s) + duration_s
        return self._channel_free_at_s

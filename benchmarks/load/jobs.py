"""When a gateway's jobs finish: one shared channel, its cores, cost noise and drop-outs."""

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
    """The jobs of one round at the farm's gateway in `slot`."""

    def __init__(self, farm: GeneratedFarm, gateway: JobObserver, slot: int = 0) -> None:
        self._farm = farm
        self._gateway = gateway
        self._slot = slot
        self._profile = farm.gateway_profiles[slot]
        self._channel_free_at_s = 0.0
        self._cores_free_at_s = [0.0] * min(self._profile.core_count, len(farm.sensor_ids))
        self._cost_factors: dict[int, float] = {}
        self._lost_sensors: set[int] = set()

    def start_job(self, sensor: int, mode: Mode, start_s: float) -> None:
        farm = self._farm
        self._cost_factors[sensor] = farm.random.lognormal(0, farm.scenario.sensor.cost_sigma)
        if farm.random.random() < farm.get_dropout_probability(start_s):
            self._lost_sensors.add(sensor)
        first_step = self._upload_readings if mode is Mode.OFFLOAD else self._download_slice
        self._gateway.schedule_event(start_s, first_step, sensor)

    def _upload_readings(self, sensor: int, now_s: float) -> None:
        size_bytes = self._farm.count_upload_bytes(sensor, self._slot)
        next_step = self._run_offload
        if sensor in self._lost_sensors:
            size_bytes /= 2
            next_step = self._gateway.record_lost_upload
        self._gateway.schedule_event(self._reserve_airtime(sensor, size_bytes, now_s), next_step, sensor)

    def _run_offload(self, sensor: int, now_s: float) -> None:
        self._farm.record_upload(sensor, self._slot)
        self._gateway.record_upload(sensor, now_s)
        scale = self._farm.world.job_cpu_scales.item(self._farm.job_model_ids.get(sensor, 0))
        finish_s = max(now_s, self._cores_free_at_s[0]) + scale * self._profile.job_cpu_s
        heapq.heapreplace(self._cores_free_at_s, finish_s)
        self._gateway.schedule_event(finish_s, self._gateway.record_update, sensor)

    def _download_slice(self, sensor: int, now_s: float) -> None:
        profile = self._farm.profiles[sensor]
        received_at_s = self._reserve_airtime(sensor, profile.slice_bytes, now_s)
        if sensor not in self._lost_sensors:
            trained_at_s = received_at_s + profile.train_s * self._cost_factors[sensor]
            self._gateway.schedule_event(trained_at_s, self._upload_slice, sensor)

    def _upload_slice(self, sensor: int, now_s: float) -> None:
        sent_at_s = self._reserve_airtime(sensor, self._farm.profiles[sensor].slice_bytes, now_s)
        self._gateway.schedule_event(sent_at_s, self._gateway.record_update, sensor)

    def _reserve_airtime(self, sensor: int, size_bytes: float, now_s: float) -> float:
        """Queue a transfer on the channel, and return the time at which it ends."""
        farm = self._farm
        duration_s = 8 * size_bytes / farm.goodput_bps.item(sensor, self._slot) * self._cost_factors[sensor]
        start_s = max(self._channel_free_at_s, now_s) - farm.origin_s
        end_s = farm.world.events.link_scale.find_finish_time(farm.index, start_s, duration_s)
        self._channel_free_at_s = farm.origin_s + end_s
        return self._channel_free_at_s

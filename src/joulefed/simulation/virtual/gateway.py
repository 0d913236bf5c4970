"""One gateway during one round, in virtual time: its channel, its cores and its outbox."""

from collections import deque

from joulefed.simulation.virtual.backhaul import Backhaul
from joulefed.simulation.virtual.coordinator import VirtualRound
from joulefed.simulation.virtual.timeline import Process, Timeline
from joulefed.simulation.world import World


class VirtualGateway:
    def __init__(
        self, index: int, world: World, backhaul: Backhaul, round_: VirtualRound, timeline: Timeline
    ) -> None:
        self._index = index
        self._backhaul = backhaul
        self._round = round_
        self._timeline = timeline
        self._scenario = world.scenario
        self._latency_s = backhaul.latency_s[index]
        self._job_cpu_s = world.gateways.job_cpu_s.item(index)
        self._idle_core_count = world.gateways.core_count.item(index)
        self._queued_jobs: deque[tuple[int, float]] = deque()
        self._offload_count = 0
        self._slowdown = 1.0
        self._channel_free_s = 0.0
        self._unsealed_sensors: list[int] = []
        self._next_seal_s = 0.0
        self.farm = world.gateways.farm.item(index)
        self.model_ready_s = backhaul.model_ready_s[index]
        self.stored_sensors: list[int] = []  # Those whose update is on the gateway's disk.

    def count_offload(self, capacity: int) -> None:
        self._offload_count += 1
        if self._offload_count > capacity:
            self._slowdown = (self._offload_count / max(capacity, 1)) ** 2

    def get_close_time(self) -> float:
        """Return when the gateway learns that the round has closed; infinity while it is open."""
        return self._round.closed_s + self._latency_s

    def reserve_airtime(self, duration_s: float) -> float:
        """Reserve the channel for `duration_s`, and return the start. A lost job keeps its reservation."""
        start_s = max(self._timeline.now_s, self._channel_free_s)
        self._channel_free_s = start_s + duration_s
        return start_s

    def queue_job(self, sensor: int, outage_s: float) -> None:
        """Queue uploaded readings for a core. The job is lost unless it ends before `outage_s`."""
        self._queued_jobs.append((sensor, outage_s))
        if self._idle_core_count:
            self._idle_core_count -= 1
            self._timeline.start_process(max(self._timeline.now_s, self.model_ready_s), self._run_core())

    def store_update(self, sensor: int) -> None:
        self.stored_sensors.append(sensor)
        if not self._unsealed_sensors:
            self._timeline.start_process(max(self._timeline.now_s, self._next_seal_s), self._send_batch())
        self._unsealed_sensors.append(sensor)

    def report_lost_job(self, sensor: int) -> Process:
        yield self._timeline.now_s + self._latency_s + self._scenario.coordinator.commit_s
        self._round.report_lost_job(sensor)

    def _run_core(self) -> Process:
        timeline = self._timeline
        while self._queued_jobs and timeline.now_s < self.get_close_time():
            sensor, outage_s = self._queued_jobs.popleft()
            finish_s = timeline.now_s + self._job_cpu_s * self._slowdown
            if finish_s < outage_s:
                yield finish_s
                self.store_update(sensor)
            elif timeline.now_s < outage_s:
                yield outage_s
        self._idle_core_count += 1

    def _send_batch(self) -> Process:
        now_s = self._timeline.now_s
        sensors, self._unsealed_sensors = self._unsealed_sensors, []
        self._next_seal_s = now_s + self._scenario.round.batch_interval_s
        yield (
            self._backhaul.send_batch(self._index, len(sensors), now_s) + self._scenario.coordinator.commit_s
        )
        self._round.commit_batch(sensors)

"""The gateways during one round, in virtual time: their channels, cores and outboxes."""

import numpy as np

from joulefed.planner.fifo import FifoQueues
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.simulation.virtual.backhaul import VirtualBackhaul
from joulefed.simulation.virtual.coordinator import VirtualRound
from joulefed.simulation.virtual.outboxes import Outboxes
from joulefed.simulation.virtual.queues import BatchIntervals, BatchQueue, Requests
from joulefed.simulation.virtual.report_forwarder import LOSS, ReportForwarder
from joulefed.simulation.world.model import World

HELD_BATCH_INTERVAL_S = 2.0  # While every gateway holds updates, the full batches leave this often.


class VirtualGateways:
    def __init__(
        self,
        world: World,
        backhaul: VirtualBackhaul,
        round_: VirtualRound,
        forwarder: ReportForwarder,
        intervals: BatchIntervals,
    ) -> None:
        self._world = world
        self._backhaul = backhaul
        self._forwarder = forwarder
        self._round = round_
        columns, sensor_count = world.gateways, len(world.all_sensors)
        self._cores = FifoQueues(np.minimum(columns.core_count, world.farms.sensor_count[columns.farm]))
        self.channels = FifoQueues(np.ones_like(columns.core_count))
        self._offload_counts = np.zeros(len(columns.ids), dtype=np.int64)
        self._job_s = columns.job_cpu_s.copy()
        self._finished = BatchQueue(intervals)
        self.outboxes = Outboxes(world, backhaul, forwarder.holders.queues, round_.entry.close_by_s)
        self.job_gateways: Indexes = np.zeros(sensor_count, dtype=np.int64)  # By sensor.
        self.job_models = forwarder.holders.queues.models
        # By sensor: unless the gateway learns of the close before this time, it stores the update.
        self._irrevocable_s = np.full(sensor_count, np.inf)
        self._stored_count, self._sent_s = 0, 0.0
        self.model_ready_s = backhaul.model_ready_s

    def get_next_time(self) -> float:
        if self._round.closed_s < np.inf:
            return np.inf
        due_s = min(self._finished.next_due_s, self.outboxes.next_due_s)
        # A small batch that cannot complete the quorum may leave late.
        if self._stored_count < self._round.spec.quorum and not self.outboxes.has_large_batches:
            due_s = max(due_s, min(self.outboxes.first_hold_end_s, self._sent_s + HELD_BATCH_INTERVAL_S))
        return due_s

    def count_offloads(self, gateways: Indexes, capacities: Indexes) -> None:
        """Count newly assigned offloads, which slow a gateway's jobs once they exceed its capacity."""
        np.add.at(self._offload_counts, gateways, 1)
        load = self._offload_counts[gateways] / np.maximum(capacities, 1)
        self._job_s[gateways] = self._world.gateways.job_cpu_s[gateways] * np.maximum(load, 1) ** 2

    def get_close_times(self, gateways: Indexes) -> Floats:
        """Return when `gateways` learn that the round has closed; infinity while it is open."""
        return self._round.closed_s + self._backhaul.latency_s[gateways]

    def reserve_time(
        self, queues: FifoQueues, gateways: Indexes, ready_s: Floats, duration_s: Floats, outage_s: Floats
    ) -> Floats:
        """Queue jobs at the sorted `gateways`, and return their start times. An outage empties a queue."""
        # The limit keeps one huge duration from absorbing the others' digits.
        duration_s = np.minimum(duration_s, self._world.period_s)
        servers, end_s = queues.schedule_jobs(gateways, ready_s, duration_s)
        queues.add_jobs(gateways, servers, np.minimum(end_s, outage_s))
        return end_s - duration_s

    def queue_offloads(self, sensors: Indexes, uploaded_s: Floats, outage_s: Floats) -> None:
        """Queue uploads, sorted by gateway and time, for the cores. A job must end before `outage_s`."""
        self._forwarder.holders.queues.uploads.push_events(sensors, uploaded_s)
        gateways = self.job_gateways[sensors]
        ready_s = np.maximum(uploaded_s, self.model_ready_s[gateways])
        job_s = self._job_s[gateways] * self._world.job_cpu_scales[self.job_models[sensors]]
        start_s = self.reserve_time(self._cores, gateways, ready_s, job_s, outage_s)
        finish_s = start_s + job_s
        is_finished = finish_s < outage_s
        self.store_updates(sensors[is_finished], finish_s[is_finished], start_s[is_finished])

    def store_updates(
        self, sensors: Indexes, stored_s: Floats, irrevocable_s: Floats | float = -np.inf
    ) -> None:
        self._irrevocable_s[sensors] = irrevocable_s
        self._stored_count += len(sensors)
        self.outboxes.record_results(sensors, stored_s)
        self._finished.push_events(sensors, stored_s)

    def find_stored_updates(self) -> Mask:
        """Return whether each sensor's job yields an update, given that the close drops queued jobs."""
        return self._irrevocable_s < self.get_close_times(self.job_gateways)

    def report_lost_jobs(self, sensors: Indexes, detected_s: Floats) -> None:
        self._forwarder.holders.queues.lost_uploads.push_events(sensors, detected_s)
        self.outboxes.record_results(sensors, detected_s)
        self._forwarder.add_events(LOSS, Requests(sensors, self.job_gateways[sensors], detected_s))

    def send_batches(self, now_s: float) -> None:
        """Send the batches that are due."""
        if self.get_next_time() > now_s:
            return
        self._sent_s = now_s
        if self._finished.next_due_s <= now_s:
            sensors = self._finished.pop_due(now_s)
            self.outboxes.add_updates(sensors, self.job_gateways[sensors])
        elif self.outboxes.has_large_batches:  # Jobs may have been booked or lost.
            self.outboxes.update_due_times()
        if self.outboxes.next_due_s <= now_s:
            sensors, arrival_s = self.outboxes.send_batches(now_s)
            self._round.receive_updates(sensors, self.job_models[sensors], arrival_s)

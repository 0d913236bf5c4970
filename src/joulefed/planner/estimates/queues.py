"""Predicted state of each gateway's radio channel and cores."""

import copy

import numpy as np

from joulefed.planner.fifo import FifoQueues
from joulefed.planner.ledger.tables import GatewayTable
from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.sensor_timing import MAX_DOWNLOAD_WAIT_S

MAX_MODELLED_CORE_COUNT = 256  # Further cores are ignored, which only makes predictions late.


class Queues:
    """Arrays are by gateway."""

    def __init__(self, table: GatewayTable, job_cpu_s: Floats, latency_s: Floats) -> None:
        self.job_cpu_s, self.latency_s = job_cpu_s.copy(), latency_s
        self.tail_s = job_cpu_s + latency_s  # From the end of an upload until the update arrives.
        self.free_slot_counts = table.count_free_slots()
        self.channel_free_at_s = np.full(table.row_count, -np.inf)
        # The end of the local jobs' downloads, which pass the waiting offloads.
        self.slices_free_at_s = np.full(table.row_count, -np.inf)
        self.cores = FifoQueues(np.minimum(table.core_count, MAX_MODELLED_CORE_COUNT))

    def copy(self, free_slot_counts: Indexes) -> "Queues":
        queues = copy.copy(self)
        queues.free_slot_counts, queues.cores = free_slot_counts.copy(), self.cores.copy()
        queues.channel_free_at_s = self.channel_free_at_s.copy()
        queues.slices_free_at_s = self.slices_free_at_s.copy()
        return queues

    def estimate_local_overhead(self, now_s: Floats | float) -> Floats:
        """Return what a local job spends behind offloads that have requested airtime, and in transit."""
        backlog_s = self.channel_free_at_s - np.maximum(self.slices_free_at_s, now_s)
        return np.asarray(backlog_s.clip(0.0, MAX_DOWNLOAD_WAIT_S) + self.latency_s)

    def admit_core_jobs(
        self,
        gateways: Indexes,
        sent_at_s: Floats,
        limit_at_s: Floats | float,
        job_cpu_s: Floats | None = None,
    ) -> tuple[Mask, Floats]:
        """Enqueue the uploaded jobs that finish by `limit_at_s`. Return which, and all finish times.

        The jobs must be sorted by gateway, in order of service. `job_cpu_s` is by job, and by default that of
        each job's gateway.
        """
        job_cpu_s = self.job_cpu_s[gateways] if job_cpu_s is None else job_cpu_s
        cores, done_at_s = self.cores.schedule_jobs(gateways, sent_at_s, job_cpu_s)
        finish_at_s = done_at_s + self.latency_s[gateways]
        is_admitted = finish_at_s <= limit_at_s
        self.cores.add_jobs(gateways[is_admitted], cores[is_admitted], done_at_s[is_admitted])
        return is_admitted, finish_at_s

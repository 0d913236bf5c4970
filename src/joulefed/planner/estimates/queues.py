"""Predicted state of each gateway's radio channel and cores."""

import copy

import numpy as np

from joulefed.planner.arrays import simulate_fifo
from joulefed.planner.fifo import FifoQueues
from joulefed.planner.ledger.tables import GatewayTable
from joulefed.planner.types import Floats, Indexes, Mask

MAX_MODELLED_CORE_COUNT = 256  # Further cores are ignored, which only makes predictions late.
# An offload requests airtime this long before its turn, plus a fraction of its wait, so that the channel
# stays busy when earlier uploads end early. The short queue lets local jobs pass the waiting offloads.
REQUEST_LEAD_S = 2.0
REQUEST_LEAD_FRACTION = 0.15


class Queues:
    """Arrays are by gateway. Every method takes its jobs sorted by gateway, in order of service."""

    def __init__(self, table: GatewayTable, latency_s: Floats) -> None:
        self.job_cpu_s, self.latency_s = table.job_cpu_s, latency_s
        self.free_slot_counts = table.count_free_slots()
        self.channel_free_at_s: Floats = np.full(table.row_count, -np.inf)
        # The end of the local jobs' downloads, which pass the waiting offloads.
        self.slices_free_at_s: Floats = np.full(table.row_count, -np.inf)
        self.cores = FifoQueues(np.minimum(table.core_count, MAX_MODELLED_CORE_COUNT))

    def copy(self) -> "Queues":
        queues = copy.copy(self)
        for name in ("free_slot_counts", "channel_free_at_s", "slices_free_at_s", "cores"):
            setattr(queues, name, getattr(self, name).copy())
        return queues

    def estimate_local_overhead(self, gateways: Indexes, now_s: Floats | float) -> Floats:
        """Return what a local job spends behind offloads that have requested airtime, and in transit."""
        backlog_s = self.channel_free_at_s[gateways] - np.maximum(self.slices_free_at_s[gateways], now_s)
        return np.minimum(np.maximum(backlog_s, 0.0), 2 * REQUEST_LEAD_S) + self.latency_s[gateways]

    def find_max_durations(self, now_s: float, limit_at_s: Floats) -> tuple[Floats, Floats]:
        """Return the most airtime with which a further offload, and a local job, could finish in time."""
        channel_s = np.minimum(limit_at_s - np.maximum(self.channel_free_at_s, now_s), 1e30)
        tail_s = self.job_cpu_s + self.latency_s
        core_at_s = self.cores.free_at_s[self.cores.get_servers(np.arange(len(tail_s)))]
        has_room = (self.free_slot_counts > 0) & (core_at_s + tail_s <= limit_at_s)
        return np.where(has_room, channel_s - tail_s, -1.0), channel_s

    def admit_local_jobs(
        self, gateways: Indexes, airtime_s: Floats, other_s: Floats, now_s: float, limit_at_s: Floats | float
    ) -> tuple[Mask, Floats]:
        """Enqueue the jobs that finish by `limit_at_s`. Return which those are, and all finish times.

        `other_s` is each job's training time and overhead.
        """
        ready_at_s, download_s = np.maximum(self.slices_free_at_s[gateways], now_s), airtime_s / 2
        downloaded_at_s = simulate_fifo(gateways, ready_at_s, download_s)
        finish_at_s = downloaded_at_s + other_s + download_s
        # The channel must also carry both transfers, on top of all that it has been assigned.
        all_sent_at_s = simulate_fifo(
            gateways, np.maximum(self.channel_free_at_s[gateways], now_s), airtime_s
        )
        finish_at_s = np.maximum(finish_at_s, all_sent_at_s)
        is_admitted = finish_at_s <= limit_at_s
        admitted = gateways[is_admitted]
        for free_at_s, duration_s in (
            (self.slices_free_at_s, download_s),
            (self.channel_free_at_s, airtime_s),
        ):
            free_at_s[admitted] = np.maximum(free_at_s[admitted], now_s)
            np.add.at(free_at_s, admitted, duration_s[is_admitted])
        return is_admitted, finish_at_s

    def admit_offloads(
        self, gateways: Indexes, airtime_s: Floats, now_s: float, limit_at_s: Floats | float
    ) -> tuple[Mask, Floats, Floats]:
        """Enqueue the jobs that finish by `limit_at_s`. Return which, and all request and finish times."""
        sent_at_s = simulate_fifo(gateways, np.maximum(self.channel_free_at_s[gateways], now_s), airtime_s)
        is_admitted, finish_at_s = self.admit_core_jobs(gateways, sent_at_s, limit_at_s)
        np.maximum.at(self.channel_free_at_s, gateways[is_admitted], sent_at_s[is_admitted])
        np.subtract.at(self.free_slot_counts, gateways[is_admitted], 1)
        wait_s = (sent_at_s - airtime_s - now_s) * (1 - REQUEST_LEAD_FRACTION) - REQUEST_LEAD_S
        return is_admitted, now_s + np.maximum(wait_s, 0.0), finish_at_s

    def admit_core_jobs(
        self, gateways: Indexes, sent_at_s: Floats, limit_at_s: Floats | float
    ) -> tuple[Mask, Floats]:
        """Enqueue the uploaded jobs that finish by `limit_at_s`. Return which, and all finish times."""
        cores, done_at_s = self.cores.schedule_jobs(gateways, sent_at_s, self.job_cpu_s[gateways])
        finish_at_s = done_at_s + self.latency_s[gateways]
        is_admitted = finish_at_s <= limit_at_s
        self.cores.add_jobs(gateways[is_admitted], cores[is_admitted], done_at_s[is_admitted])
        return is_admitted, finish_at_s

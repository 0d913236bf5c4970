"""Predicted state of each gateway's radio channel and cores."""

from typing import ClassVar

import numpy as np

from joulefed.planner.arrays import find_group_starts, simulate_fifo
from joulefed.planner.fleet import GatewayTable
from joulefed.planner.table import Table
from joulefed.planner.types import Floats, Indexes, Mask

MAX_MODELLED_CORE_COUNT = 256  # Further cores are ignored, which only makes predictions late.
# An offload requests airtime this long before its turn, plus a fraction of its wait, so that the channel
# stays busy when earlier uploads end early. The short queue lets local jobs pass the waiting offloads.
REQUEST_LEAD_S = 2.0
REQUEST_LEAD_FRACTION = 0.15


class Queues(Table):
    """One row per gateway. Every method takes its jobs sorted by gateway, in order of service."""

    COLUMNS: ClassVar = {
        "channel_free_at_s": ("f8", -np.inf),
        "slices_free_at_s": ("f8", -np.inf),
        "core_free_at_s": ("f8", -np.inf, 1),
        "core_count": ("i8", 1),
        "service_s": ("f8", 0.0),
        "delivery_s": ("f8", 0.0),
        "core_job_count": ("i8", 0),
    }
    channel_free_at_s: Floats
    slices_free_at_s: Floats  # The end of the local jobs' downloads, which pass the waiting offloads.
    core_free_at_s: Floats  # (gateway_count, core_count)
    core_count: Indexes
    service_s: Floats  # Of one job on one core.
    delivery_s: Floats  # From the end of service to the update's arrival.
    core_job_count: Indexes  # Jobs take equal time, so FIFO service visits the cores in rotation.

    def __init__(self, gateways: GatewayTable) -> None:
        super().__init__()
        self.gateways = gateways
        self.load_declarations()

    def load_declarations(self) -> None:
        table = self.gateways
        self.ensure_rows(table.row_count)
        # Of two FIFO stages in series only the slower queues, so a slow backhaul is modelled as one core.
        is_backhaul_bound = table.send_s * table.core_count > table.job_cpu_s
        self.core_count[:] = np.where(
            is_backhaul_bound, 1, np.minimum(table.core_count, MAX_MODELLED_CORE_COUNT)
        )
        self.service_s[:] = np.where(is_backhaul_bound, table.send_s, table.job_cpu_s)
        self.delivery_s[:] = np.maximum(table.job_cpu_s + table.latency_s - self.service_s, 0.0)
        self.ensure_width("core_free_at_s", int(self.core_count.max()))

    def copy(self) -> "Queues":
        queues = object.__new__(Queues)
        queues.gateways = self.gateways
        queues.load_columns(self.get_columns())
        return queues

    def get_core_free_times(self, gateways: Indexes, offsets: Indexes | int) -> Floats:
        """Return when the core becomes free that serves each gateway's job number `offsets` from now."""
        cores = (self.core_job_count[gateways] + offsets) % self.core_count[gateways]
        cells: Indexes = gateways * self.core_free_at_s.shape[1] + cores
        return self.core_free_at_s.take(cells)

    def estimate_backlog(self, gateways: Indexes, now_s: float) -> Floats:
        """Return the time until each gateway has both an idle channel and an idle core."""
        free_at_s: Floats = np.maximum(
            self.channel_free_at_s[gateways], self.get_core_free_times(gateways, 0)
        )
        return np.maximum(free_at_s - now_s, 0.0)

    def estimate_local_overhead(self, gateways: Indexes, now_s: float) -> Floats:
        """Return what a local job spends behind offloads that have requested airtime, and in transit."""
        backlog_s = self.channel_free_at_s[gateways] - np.maximum(self.slices_free_at_s[gateways], now_s)
        return np.minimum(np.maximum(backlog_s, 0.0), 2 * REQUEST_LEAD_S) + self.gateways.latency_s[gateways]

    def admit_local_jobs(
        self, gateways: Indexes, airtime_s: Floats, other_s: Floats, now_s: float, limit_at_s: float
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
        self, gateways: Indexes, airtime_s: Floats, now_s: float, limit_at_s: float
    ) -> tuple[Mask, Floats, Floats]:
        """Enqueue the jobs that finish by `limit_at_s`. Return which, and all request and finish times."""
        sent_at_s = simulate_fifo(gateways, np.maximum(self.channel_free_at_s[gateways], now_s), airtime_s)
        is_admitted, finish_at_s = self.admit_core_jobs(gateways, sent_at_s, limit_at_s)
        np.maximum.at(self.channel_free_at_s, gateways[is_admitted], sent_at_s[is_admitted])
        wait_s = (sent_at_s - airtime_s - now_s) * (1 - REQUEST_LEAD_FRACTION) - REQUEST_LEAD_S
        return is_admitted, now_s + np.maximum(wait_s, 0.0), finish_at_s

    def admit_core_jobs(self, gateways: Indexes, sent_at_s: Floats, limit_at_s: float) -> tuple[Mask, Floats]:
        """Enqueue the uploaded jobs that finish by `limit_at_s`. Return which, and all finish times."""
        positions = self.core_job_count[gateways] + np.arange(len(gateways)) - find_group_starts(gateways)
        cores = gateways * self.core_free_at_s.shape[1] + positions % self.core_count[gateways]
        core_free_at_s = self.core_free_at_s.reshape(-1)
        order = cores.argsort(kind="stable")
        ready_at_s = np.maximum(sent_at_s, core_free_at_s[cores])
        done_at_s = np.empty(len(gateways))
        service_s = self.service_s[gateways]  # `order` permutes only within a gateway.
        done_at_s[order] = simulate_fifo(cores[order], ready_at_s[order], service_s)
        finish_at_s = done_at_s + self.delivery_s[gateways]
        is_admitted = finish_at_s <= limit_at_s
        np.maximum.at(core_free_at_s, cores[is_admitted], done_at_s[is_admitted])
        np.add.at(self.core_job_count, gateways[is_admitted], 1)
        return is_admitted, finish_at_s

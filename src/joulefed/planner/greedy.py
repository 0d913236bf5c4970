"""The greedy step: when each sensor's update would arrive if its gateway served shortest airtime first."""

from typing import NamedTuple

import numpy as np

from joulefed.planner.options import Options
from joulefed.planner.queues import Queues
from joulefed.planner.types import Floats, Indexes


class Pool(NamedTuple):
    """Sensors that compete for jobs, one row each. The airtime of an infeasible option is infinite."""

    gateways: Indexes
    offload_airtime_s: Floats
    local_airtime_s: Floats
    train_s: Floats
    offload_ready_at_s: Floats
    local_ready_at_s: Floats
    weights: Floats  # How many sensors the row stands for; fractional in a forecast.
    priority_scales: Floats  # Multiplies the airtime in the order of service.


def build_pool(options: Options, now_s: float) -> Pool:
    """Return the pool in which every sensor of `options` is ready at `now_s`."""
    gateways, airtime_s, _ = options.get_home_offloads()
    ready_at_s, ones = np.full(len(gateways), now_s), np.ones(len(gateways))
    return Pool(
        gateways, airtime_s, options.local_airtime_s, options.train_s, ready_at_s, ready_at_s, ones, ones
    )


class Ranking:
    """The pool in order of service per gateway, with running totals of airtime and offloads.

    Shortest airtime first maximizes the updates that a channel delivers by any given time. Two things
    depend on `target_at_s`, the time by which updates are useful: a sensor that can train locally by then
    leaves the cores to those that cannot, and a sensor that is ready too late delays nobody.
    """

    def __init__(self, pool: Pool, queues: Queues, now_s: float, target_at_s: float) -> None:
        table, all_gateways = queues.gateways, np.arange(queues.row_count)
        self.gateway_count = queues.row_count
        self._queues = queues.copy()
        self._channel_at_s = np.maximum(queues.channel_free_at_s, now_s)
        self._free_slot_counts = table.count_free_slots(all_gateways)
        self._cpu_s, self._latency_s = table.job_cpu_s.copy(), table.latency_s.copy()

        gateways = pool.gateways
        local_tail_s = pool.train_s + queues.estimate_local_overhead(all_gateways, now_s)[gateways]
        local_start_at_s = np.maximum(pool.local_ready_at_s, queues.slices_free_at_s[gateways])
        local_at_s = local_start_at_s + pool.local_airtime_s + local_tail_s
        offload_tail_s = (self._cpu_s + self._latency_s)[gateways]
        offload_at_s = pool.offload_ready_at_s + pool.offload_airtime_s + offload_tail_s
        is_offload = offload_at_s <= target_at_s
        is_local = (local_at_s <= target_at_s) & ~(
            is_offload & (pool.offload_airtime_s < pool.local_airtime_s)
        )
        is_offload &= ~is_local
        is_local_only = is_local | (pool.offload_airtime_s == np.inf)
        airtime_s = np.where(is_local_only, pool.local_airtime_s, pool.offload_airtime_s)

        keys = _build_keys(gateways, airtime_s * pool.priority_scales)
        order = keys.argsort()
        self._keys = keys[order]
        self._starts = self._keys.searchsorted(all_gateways)
        channel_load_s = np.where(is_local | is_offload, airtime_s, 0.0) * pool.weights
        self._total_airtime_s = np.concatenate(([0.0], channel_load_s[order].cumsum()))
        self._total_counts = np.concatenate(([0.0], (is_offload * pool.weights)[order].cumsum()))

        positions = np.empty(len(order), np.int64)
        positions[order] = np.arange(len(order))
        count_ahead, airtime_ahead_s = self._sum_ahead(gateways, positions)
        queued_at_s = self._estimate_finish(gateways, pool.offload_airtime_s, count_ahead, airtime_ahead_s)
        # The downloads ahead, half of the airtime, precede training; all transfers precede the upload.
        slices_at_s = np.maximum(queues.slices_free_at_s, now_s)[gateways] + pool.local_airtime_s
        slices_at_s += np.maximum(airtime_ahead_s / 2 + local_tail_s, airtime_ahead_s)
        self.local_finish_at_s: Floats = np.where(
            is_local_only, np.maximum(local_at_s, slices_at_s), local_at_s
        )
        self.offload_finish_at_s: Floats = np.where(is_local, np.inf, np.maximum(offload_at_s, queued_at_s))
        self.finish_at_s: Floats = np.minimum(self.local_finish_at_s, self.offload_finish_at_s)

    def estimate_offload_finish(self, gateways: Indexes, airtime_s: Floats, priorities_s: Floats) -> Floats:
        """Return when offloads would finish behind the pool's sensors with lower `priorities_s`."""
        positions = self._keys.searchsorted(_build_keys(gateways, priorities_s))
        return self._estimate_finish(gateways, airtime_s, *self._sum_ahead(gateways, positions))

    def _sum_ahead(self, gateways: Indexes, positions: Indexes) -> tuple[Floats, Floats]:
        starts = self._starts[gateways]
        counts, airtime_s = self._total_counts, self._total_airtime_s
        return counts[positions] - counts[starts], airtime_s[positions] - airtime_s[starts]

    def _estimate_finish(
        self, gateways: Indexes, airtime_s: Floats, count_ahead: Floats, airtime_ahead_s: Floats
    ) -> Floats:
        queues = self._queues
        ranks = (count_ahead + 0.5).astype(np.int64)
        core_count, cpu_s = queues.core_count[gateways], self._cpu_s[gateways]
        turns, offsets = np.divmod(ranks, core_count)
        cores = (queues.core_job_count[gateways] + offsets) % core_count
        channel_at_s, total_airtime_s = self._channel_at_s[gateways], airtime_ahead_s + airtime_s
        first_input_at_s = channel_at_s + total_airtime_s * (offsets + 1) / (ranks + 1)
        core_free_at_s = queues.core_free_at_s.take(gateways * queues.core_free_at_s.shape[1] + cores)
        core_at_s = np.maximum(core_free_at_s, first_input_at_s) + turns * cpu_s
        finish_at_s = (
            np.maximum(channel_at_s + total_airtime_s, core_at_s) + cpu_s + self._latency_s[gateways]
        )
        return np.where(ranks < self._free_slot_counts[gateways], finish_at_s, np.inf)


def _build_keys(gateways: Indexes, priorities_s: Floats) -> Floats:
    """Return one float per row that sorts by (gateway, priority). A priority may be infinite."""
    return gateways + (0.5 - 0.5 / (1.0 + priorities_s))

"""The greedy step: when each sensor's update would arrive if its gateway served the shortest airtime first.

That order maximizes the updates that a channel delivers by any given time. A `Ranking` sorts all candidates
once, and keeps running totals of their airtime and offloads. The finish time of any sensor then follows from
the totals ahead of it, so a check-in costs a binary search and not a new plan.

The order depends on the target, the time by which updates are useful. An offload that starts too late for it
goes behind the others. One by a sensor that could train locally in time goes last, so that it takes only the
cores that the others leave spare.
"""

from typing import NamedTuple

import numpy as np

from joulefed.planner.estimates.queues import Queues
from joulefed.planner.selection.options import Options
from joulefed.planner.types import Floats, Indexes, Mask

TOLERANCE_S = 2.0
TOLERANCE_FRACTION = 0.02
# A sort key is the gateway, plus one of these, plus less than LATE_OFFSET for the airtime.
LATE_OFFSET, SPARE_OFFSET = 0.25, 0.5
KEY_RANGE = 0.2


class Pool(NamedTuple):
    """Sensors that compete for jobs, one row each. The airtime of an infeasible option is infinite."""

    gateways: Indexes
    offload_airtime_s: Floats
    local_airtime_s: Floats
    train_s: Floats
    offload_delay_s: Floats
    ready_at_s: Floats
    priority_scales: Floats


class FinishTimes(NamedTuple):
    """Infinite where the option is infeasible, or where better sensors take the capacity."""

    local_at_s: Floats
    offload_at_s: Floats


class _Entries(NamedTuple):
    """The positions in the order of service: one for each sensor's offload, then one for each local row."""

    unqueued: FinishTimes
    local_rows: Indexes  # The sensors that train locally in time, with less airtime than an offload.
    keys: Floats


def build_pool(options: Options, ready_at_s: Floats | float) -> Pool:
    """Return the pool in which every sensor of `options` is at its home gateway."""
    return Pool(
        np.maximum(options.select_home(options.gateways), 0),
        options.select_home(options.offload_airtime_s),
        options.local_airtime_s,
        options.train_s + options.local_delay_s,
        options.offload_delay_s,
        np.broadcast_to(ready_at_s, len(options.sensors)),
        options.priority_scales,
    )


def compute_tolerance(delay_s: float) -> float:
    """Return how much later than `delay_s` a round may end, and still count as ending equally soon."""
    return max(TOLERANCE_S, TOLERANCE_FRACTION * delay_s)


def choose_modes(times: FinishTimes, is_local_cheaper: Mask, end_at_s: float) -> Mask:
    """Return who trains locally: the cheaper mode if both finish by `end_at_s`, and otherwise the faster."""
    return np.where(np.maximum(*times) <= end_at_s, is_local_cheaper, np.less(*times))


class Ranking:
    def __init__(
        self,
        pool: Pool,
        probabilities: Floats,
        queues: Queues,
        start_at_s: Floats | float,
        target_at_s: float,
        upload_success_rate: float,
    ) -> None:
        """Each sensor counts with its probability of checking in. No queue serves before `start_at_s`."""
        cores, gateways = queues.cores, np.arange(len(queues.latency_s))
        self._target_at_s, self._upload_success_rate = target_at_s, upload_success_rate
        self._channel_at_s = np.maximum(queues.channel_free_at_s, start_at_s)
        self._slices_at_s = np.maximum(queues.slices_free_at_s, start_at_s)
        self._slot_counts = queues.free_slot_counts - 0.5
        self._core_at_s = cores.free_at_s[cores.get_servers(gateways.repeat(cores.server_counts))]
        self._core_counts, self._first_cores = cores.server_counts.astype(np.float64), cores.first_servers
        self._job_cpu_s = queues.job_cpu_s.copy()
        self.offload_tail_s = queues.job_cpu_s + queues.latency_s
        self._local_overhead_s = queues.estimate_local_overhead(gateways, start_at_s)

        entries = self._build_entries(pool)
        rows, order = entries.local_rows, entries.keys.argsort()
        self._keys = entries.keys[order]
        self._starts = self._keys.searchsorted(np.arange(len(gateways) + 1))
        counts = probabilities * (pool.offload_airtime_s < np.inf)
        airtime_s = counts * np.minimum(pool.offload_airtime_s, 1e12)
        self._counts = _accumulate_values((counts, np.zeros(len(rows))), order)
        self._airtime_s = _accumulate_values(
            (airtime_s, probabilities[rows] * pool.local_airtime_s[rows]), order
        )
        self._positions = np.empty(len(order), np.int64)
        self._positions[order] = np.arange(len(order))
        self.finish_times = self._estimate_at_positions(pool, entries, self._positions)

    def estimate_finish_times(self, pool: Pool) -> FinishTimes:
        """Rank the sensors of `pool` among those of the ranking, in time proportional to `pool`."""
        entries = self._build_entries(pool)
        order, positions = entries.keys.argsort(), np.empty(len(entries.keys), np.int64)
        positions[order] = self._keys.searchsorted(entries.keys[order])  # Several times faster in order.
        return self._estimate_at_positions(pool, entries, positions)

    def count_jobs(
        self, pool: Pool, probabilities: Floats, farms: Indexes, is_live: Mask, limit_at_s: float
    ) -> float:
        """Count the sensors of the ranked `pool` that finish in time, or could move to a sibling."""
        is_in_time = np.minimum(*self.finish_times) <= limit_at_s
        count = float((probabilities * is_in_time).sum())
        if np.bincount(farms + 1)[1:].max(initial=0) <= 1:
            return count
        used_counts, excess_counts = (
            np.bincount(pool.gateways, probabilities * is_counted, len(farms))
            for is_counted in (
                self.finish_times.offload_at_s < np.inf,
                ~is_in_time & (pool.offload_airtime_s < np.inf),
            )
        )
        free_counts = np.maximum(np.ceil(self._slot_counts) - used_counts, 0) * is_live
        return count + float(
            np.minimum(np.bincount(farms + 1, free_counts), np.bincount(farms + 1, excess_counts)).sum()
        )

    def find_max_airtimes(self, pool: Pool, limit_at_s: Floats) -> Floats:
        """Return, by gateway, the scaled airtime of the ranked `pool`'s first offload that is too late."""
        positions = self._positions[: len(pool.gateways)]
        rows = (self.finish_times.offload_at_s <= limit_at_s[pool.gateways]).nonzero()[0]
        ends = self._starts[:-1].copy()
        np.maximum.at(ends, pool.gateways[rows], positions[rows] + 1)
        fractions = (np.append(self._keys, np.inf)[ends] - np.arange(len(ends))) / KEY_RANGE
        return np.where(fractions < 1, 1 / np.maximum(1 - fractions, 1e-12) - 1, np.inf)

    def _build_entries(self, pool: Pool) -> _Entries:
        gateways, target_at_s = pool.gateways, self._target_at_s
        local_at_s = pool.ready_at_s + pool.local_airtime_s + pool.train_s + self._local_overhead_s[gateways]
        offload_at_s = pool.ready_at_s + pool.offload_airtime_s + self.offload_tail_s[gateways]
        offload_at_s += pool.offload_delay_s
        is_late, rows = offload_at_s > target_at_s, (local_at_s <= target_at_s).nonzero()[0]
        rows = rows[is_late[rows] | (pool.local_airtime_s[rows] < pool.offload_airtime_s[rows])]
        offsets = LATE_OFFSET * is_late
        offsets[rows] = SPARE_OFFSET
        priorities_s = np.concatenate(
            (
                pool.offload_airtime_s * pool.priority_scales,
                pool.local_airtime_s[rows] * pool.priority_scales[rows],
            )
        )
        keys = np.concatenate((gateways + offsets, gateways[rows])) + (
            KEY_RANGE - KEY_RANGE / (1 + priorities_s)
        )
        return _Entries(FinishTimes(local_at_s, offload_at_s), rows, keys)

    def _estimate_at_positions(self, pool: Pool, entries: _Entries, positions: Indexes) -> FinishTimes:
        (local_at_s, offload_at_s), starts = entries.unqueued, self._starts[:-1]
        positions, local_positions = positions[: len(local_at_s)], positions[len(local_at_s) :]
        if len(rows := entries.local_rows):
            gateways = pool.gateways[rows]
            ahead_s = self._airtime_s[local_positions] - self._airtime_s[starts][gateways]
            # The downloads ahead, half of the airtime, precede training; all transfers precede the upload.
            queued_s = np.maximum(ahead_s / 2 + pool.train_s[rows], ahead_s) + pool.local_airtime_s[rows]
            queued_at_s = (self._slices_at_s + self._local_overhead_s)[gateways] + queued_s
            local_at_s[rows] = np.maximum(local_at_s[rows], queued_at_s)
        count_ahead = self._counts[positions] - self._counts[starts][pool.gateways]
        rows = (count_ahead < self._slot_counts[pool.gateways]).nonzero()[0]
        gateways, queued_at_s = pool.gateways[rows], np.full(len(positions), np.inf)
        airtime_s = self._airtime_s[positions[rows]] - self._airtime_s[starts][gateways]
        queued_at_s[rows] = self._estimate_offloads(
            gateways, count_ahead[rows], airtime_s + pool.offload_airtime_s[rows]
        )
        return FinishTimes(local_at_s, np.maximum(offload_at_s, queued_at_s))

    def _estimate_offloads(self, gateways: Indexes, count_ahead: Floats, total_airtime_s: Floats) -> Floats:
        core_count = self._core_counts[gateways]
        ranks = np.rint(count_ahead * self._upload_success_rate)
        turns = np.floor(ranks / core_count)
        offsets = ranks - turns * core_count
        channel_at_s = self._channel_at_s[gateways]
        first_input_at_s = channel_at_s + total_airtime_s * (offsets + 1) / (ranks + 1)
        core_at_s = self._core_at_s[self._first_cores[gateways] + offsets.astype(np.int64)]
        core_at_s = np.maximum(core_at_s, first_input_at_s) + turns * self._job_cpu_s[gateways]
        finish_at_s: Floats = np.maximum(channel_at_s + total_airtime_s, core_at_s)
        return finish_at_s + self.offload_tail_s[gateways]


def _accumulate_values(parts: tuple[Floats, Floats], order: Indexes) -> Floats:
    """Return the totals of the first 0, 1, ..., n of the concatenated `parts` in `order`."""
    totals = np.zeros(len(order) + 1)
    np.concatenate(parts)[order].cumsum(out=totals[1:])
    return totals

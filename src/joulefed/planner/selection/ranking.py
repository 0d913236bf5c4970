"""The greedy step: when each sensor's update would arrive if its gateway served the shortest airtime first.

That order maximizes the updates that a channel delivers by any given time. A `Ranking` sorts all candidates
once, and keeps running totals of their airtime and offloads. The finish time of any sensor then follows from
the totals ahead of it, so a check-in costs a binary search and not a new plan.

The order depends on the target, the time by which updates are useful. An offload that starts too late for it
goes behind the others. One by a sensor that could train locally in time goes last, so that it takes only the
cores that the others leave spare.
"""

import copy
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import sort_keys
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.selection.options import Options, select_slots
from joulefed.planner.types import Floats, Indexes, Mask

TOLERANCE_S, TOLERANCE_FRACTION = 2.0, 0.02
COUNT_TOLERANCE = 0.25  # Of expected jobs, since the probabilities of two sensors differ a little.
# A sort key is the gateway, plus one of these offsets, plus less than KEY_RANGE for the airtime.
LATE_OFFSET, SPARE_OFFSET, KEY_RANGE = 0.25, 0.5, 0.2


class FinishTimes(NamedTuple):
    """Infinite where the option is infeasible, or where better sensors take the capacity."""

    local_at_s: Floats
    offload_at_s: Floats

    def choose_modes(self, is_local_cheaper: Mask, end_at_s: float) -> Mask:
        """Return who trains locally: the cheaper mode if both finish by `end_at_s`, or else the faster."""
        return np.where(np.maximum(*self) <= end_at_s, is_local_cheaper, np.less(*self))


def compute_tolerance(delay_s: float) -> float:
    """Return how much later than `delay_s` a round may end, and still count as ending equally soon."""
    return max(TOLERANCE_S, TOLERANCE_FRACTION * delay_s)


class Ranking:
    def __init__(
        self, queues: Queues, start_at_s: Floats | float, target_at_s: float, upload_success_rate: float
    ) -> None:
        """No queue serves before `start_at_s`."""
        cores, gateways = queues.cores, np.arange(len(queues.latency_s))
        self._queues, self._target_at_s, self._upload_success_rate = queues, target_at_s, upload_success_rate
        self._channel_at_s = np.maximum(queues.channel_free_at_s, start_at_s)
        self._slices_at_s = np.maximum(queues.slices_free_at_s, start_at_s)
        self._core_at_s = cores.free_at_s[cores.get_servers(gateways.repeat(cores.server_counts))]
        self._local_overhead_s = queues.estimate_local_overhead(start_at_s)

    def estimate_finish_times(
        self,
        options: Options,
        slots: Indexes | int,
        ready_at_s: Floats | float,
        scales: Floats,
        probabilities: Floats | None = None,
    ) -> FinishTimes:
        """Rank each sensor at the gateway in its slot, by its airtime times `scales`.

        With `probabilities` of their requests, these sensors compete with each other. Without, each competes
        only with those of the last such call, and the time is proportional to `options`.
        """
        gateways = np.maximum(select_slots(options.gateways, slots), 0)
        airtime_s, local_airtime_s = select_slots(options.offload_airtime_s, slots), options.local_airtime_s
        train_s = options.train_s + options.local_delay_s
        local_at_s = ready_at_s + local_airtime_s + train_s + self._local_overhead_s.take(gateways)
        offload_at_s = ready_at_s + airtime_s + options.offload_delay_s + self._queues.tail_s.take(gateways)

        # Each sensor has an entry for its offload. These have another, since they train locally in time.
        is_late, local = offload_at_s > self._target_at_s, (local_at_s <= self._target_at_s).nonzero()[0]
        local = local[is_late[local] | (local_airtime_s[local] < airtime_s[local])]
        offsets, local_gateways, local_airtime_s = (
            LATE_OFFSET * is_late,
            gateways[local],
            local_airtime_s[local],
        )
        offsets[local] = SPARE_OFFSET
        priorities_s = np.append(airtime_s * scales, local_airtime_s * scales[local])
        keys = np.append(gateways + offsets, local_gateways) + (KEY_RANGE - KEY_RANGE / (1 + priorities_s))
        order, positions = sort_keys(keys), np.empty(len(keys), np.int64)
        if probabilities is None:
            positions[order] = self._keys.searchsorted(keys[order])  # Several times faster in order.
        else:
            positions[order] = np.arange(len(keys))
            self._keys: Floats = keys.take(order)
            self._starts = self._keys.searchsorted(np.arange(len(self._channel_at_s)))
            self._gateways, self._positions = gateways, positions
            counts = probabilities * (airtime_s < np.inf)
            expected_s = np.append(counts * airtime_s.clip(0, 1e12), probabilities[local] * local_airtime_s)
            self._counts, self._airtime_s = np.zeros((2, len(keys) + 1))
            np.append(counts, np.zeros(len(local))).take(order).cumsum(out=self._counts[1:])
            expected_s.take(order).cumsum(out=self._airtime_s[1:])

        earlier_s = self._airtime_s[self._starts]  # At all earlier gateways.
        ahead_s = self._airtime_s[positions[len(gateways) :]] - earlier_s[local_gateways]
        # The downloads ahead, half of the airtime, precede training; all transfers precede the upload.
        queued_at_s = np.maximum(ahead_s / 2 + train_s[local], ahead_s) + local_airtime_s
        queued_at_s += (self._slices_at_s + self._local_overhead_s)[local_gateways]
        local_at_s[local] = np.maximum(local_at_s[local], queued_at_s)

        counts = self._counts.take(positions[: len(gateways)]) - self._counts[self._starts].take(gateways)
        rows = (counts < (self._queues.free_slot_counts - 0.5).take(gateways)).nonzero()[0]
        gateways, queued_at_s = gateways[rows], np.full(len(gateways), np.inf)
        total_s = self._airtime_s[positions[rows]] - earlier_s[gateways] + airtime_s[rows]
        queued_at_s[rows] = self._estimate_offloads(gateways, counts[rows], total_s)
        return FinishTimes(local_at_s, np.maximum(offload_at_s, queued_at_s))

    def prefer_cheap_radios(
        self,
        options: Options,
        times: FinishTimes,
        power_w: Floats,
        ready_at_s: Floats | float,
        probabilities: Floats,
        end_at_s: float,
    ) -> FinishTimes:
        """Return `times`, but ranked by energy at each gateway where as many then finish by `end_at_s`."""
        scales = options.priority_scales * (power_w / power_w.max()).clip(1e-3)
        cheap = copy.copy(self).estimate_finish_times(
            options, options.home_slots, ready_at_s, scales, probabilities
        )
        gains = 1.0 * (np.minimum(*cheap) <= end_at_s) - (np.minimum(*times) <= end_at_s)
        gateways = np.maximum(options.select_home(options.gateways), 0)
        is_as_fast = np.bincount(gateways, probabilities * gains) > -COUNT_TOLERANCE
        return FinishTimes(*np.where(is_as_fast[gateways], cheap, times))

    def find_max_airtimes(self, is_in_time: Mask) -> Floats:
        """Return, by gateway, the scaled airtime of the competitor that follows the last one in time."""
        rows, ends = is_in_time.nonzero()[0], self._starts.copy()
        np.maximum.at(ends, self._gateways[rows], self._positions[rows] + 1)
        fractions = (np.append(self._keys, np.inf)[ends] - np.arange(len(ends))) / KEY_RANGE
        return np.where(fractions < 1, 1 / np.maximum(1 - fractions, 1e-12) - 1, np.inf)

    def _estimate_offloads(self, gateways: Indexes, count_ahead: Floats, total_airtime_s: Floats) -> Floats:
        """An offload waits for the channel, or for the earlier turns of its core, whichever ends later."""
        queues, channel_at_s = self._queues, self._channel_at_s[gateways]
        core_count, ranks = (
            queues.cores.server_counts[gateways],
            np.rint(count_ahead * self._upload_success_rate),
        )
        turns = np.floor(ranks / core_count)
        offsets = ranks - turns * core_count
        first_input_at_s = channel_at_s + total_airtime_s * (offsets + 1) / (ranks + 1)
        core_at_s = self._core_at_s[queues.cores.first_servers[gateways] + offsets.astype(np.int64)]
        core_at_s = np.maximum(core_at_s, first_input_at_s) + turns * queues.job_cpu_s[gateways]
        return np.asarray(np.maximum(channel_at_s + total_airtime_s, core_at_s) + queues.tail_s[gateways])

"""The target: the time by which all partitions together expect the quorum, and this partition's part of it.

This one time is all that couples the farms. Each partition sums its expected updates into a curve over a grid
of times, and sends the others a few hundred bytes of it. The target is where the total reaches the quorum,
with a margin for chance losses.
"""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from joulefed.planner.selection.ranking import compute_tolerance
from joulefed.planner.selection.tally import Tally
from joulefed.planner.types import Floats, Indexes

GRID_POINT_COUNT = 768
GRID_SCALE_S = 2.0  # Steps are proportional to the elapsed time plus this: 0.7% at a 600 s deadline.
POINT_DTYPE = np.dtype([("index", "<u2"), ("count", "<f4")])
# An encoded curve has these points, and those at the given offsets from the sender's target.
COARSE_INDEXES = np.linspace(0, GRID_POINT_COUNT - 1, 32).astype(np.int64)
FINE_OFFSETS = np.array([sign * step for step in (0, 1, 2, 3, 4, 6, 8, 11, 15, 20, 27) for sign in (-1, 1)])
MARGIN_SIGMA_COUNT = 2.5
UNKNOWN_PEER_S = 2.0  # For so long after the first check-in, a peer without a curve counts as one like this.


class TimeGrid:
    def __init__(self, opened_at_s: float, limit_at_s: float) -> None:
        self._opened_at_s = opened_at_s
        self._step = np.log1p((limit_at_s - opened_at_s) / GRID_SCALE_S) / (GRID_POINT_COUNT - 1) + 1e-300
        self.times_s: Floats = opened_at_s + GRID_SCALE_S * np.expm1(self._step * np.arange(GRID_POINT_COUNT))

    def find_indexes(self, times_s: Floats, now_s: float) -> Indexes:
        """Return the first grid point at or after each time and `now_s`, or GRID_POINT_COUNT."""
        elapsed_s = np.maximum(times_s, max(now_s, self._opened_at_s)) - self._opened_at_s
        steps = np.log(1 + np.minimum(elapsed_s, 1e30) / GRID_SCALE_S) / self._step
        indexes: Indexes = np.minimum(np.ceil(steps), GRID_POINT_COUNT).astype(np.int64)
        return indexes


def accumulate_curve(indexes: Indexes, weights: Floats) -> Floats:
    """Return, for each grid point, the sum of the `weights` whose index is at most that point's."""
    return np.bincount(indexes, weights, GRID_POINT_COUNT + 1)[:-1].cumsum(dtype=np.float64)


def encode_curve(curve: Floats, target_index: int) -> bytes:
    indexes = np.union1d(COARSE_INDEXES, np.clip(target_index + FINE_OFFSETS, 0, GRID_POINT_COUNT - 1))
    points = np.empty(len(indexes), POINT_DTYPE)
    points["index"], points["count"] = indexes, curve[indexes]
    return points.tobytes()


@lru_cache
def decode_curve(data: bytes) -> Floats:
    points = np.frombuffer(data, POINT_DTYPE)
    curve: Floats = np.interp(np.arange(GRID_POINT_COUNT), points["index"], points["count"])
    return curve


class Curves(NamedTuple):
    """This partition's expected updates by each time of the grid."""

    committed: Floats  # From the jobs that sensors were told to run.
    expected_updates: Floats  # If every candidate got a job as well.
    variance: Floats  # Of `committed`.


class Target(NamedTuple):
    end_at_s: float  # The quorum is expected by this time, which includes the tolerance.
    earliest_quorum_at_s: float  # If fewer jobs are lost than expected, and without the tolerance.
    earliest_end_at_s: float  # The same with the tolerance.
    limit_at_s: float  # A job must finish by this time. It is later if the margin takes long to reach.
    grid_index: int  # Of `limit_at_s`.
    quota: float  # Expected updates that this partition should add.
    margin_count: float  # The part of `quota` that only covers chance losses.


def find_target(tally: Tally, grid: TimeGrid, own: Curves, loss_rate: float, min_delay_s: float) -> Target:
    """A round that could end within `min_delay_s` may take that long, for cheaper jobs."""
    state, spec, now_s = tally.state, tally.state.spec, tally.now_s
    # The margin is a large part of a small quorum, which a fleet that is short of energy cannot afford.
    sigma_count = min(MARGIN_SIGMA_COUNT, math.log10(spec.quorum) if tally.is_energy_scarce else math.inf)
    peers = _list_peer_curves(tally, grid, own)
    total = sum((curve for curve, _ in peers), own.expected_updates)
    committed = sum((np.minimum(curve, count) for curve, count in peers), own.committed)
    variance = np.maximum(own.variance, 0) + sum(peer.variance for peer in tally.current_peers)
    margins = sigma_count * np.sqrt(variance + loss_rate * np.maximum(total - committed, 0))
    quorum_index = int(total.searchsorted(min(spec.quorum, total[-1]) - 1e-9))
    earliest_at_s = float(
        grid.times_s[min(total.searchsorted(spec.quorum - margins[quorum_index]), quorum_index)]
    )

    # The assigned jobs have used their part of the tolerance.
    delay_s = state.get_elapsed_time(float(grid.times_s[quorum_index]))
    assigned_fraction = own.committed[-1] / max(own.expected_updates[quorum_index], 1e-9)
    tolerance_s = max(compute_tolerance(delay_s) * (1 - assigned_fraction), min_delay_s - delay_s)
    tolerance_s = max(min(tolerance_s, state.floor_start_s - delay_s), 0.0)
    end_index = int(grid.times_s.searchsorted(grid.times_s[quorum_index] + tolerance_s, "right")) - 1

    is_enough = total >= spec.quorum + margins - 1e-9
    is_enough[-1] = True
    index = max(int(is_enough.argmax()), end_index)
    missing_count = float(spec.quorum - committed[index])
    margin_count = _compute_margin(missing_count, float(variance[index]), loss_rate, sigma_count)
    # Partitions share what is missing in proportion to their candidates. The peers' curves are older, so
    # in the next seconds each partition would see only the others' candidates.
    soon_s = now_s + 2 * state.compute_min_interval(now_s)
    share_index = max(index, int(grid.times_s.searchsorted(soon_s)) - 1) if peers else index
    own_count = own.expected_updates[share_index] - own.committed[index] + 1e-9
    fraction = own_count / (own_count + sum(max(curve[share_index] - count, 0) for curve, count in peers))
    quota = float(fraction * (missing_count + margin_count))
    quota_index = int(own.expected_updates.searchsorted(own.committed[index] + quota - 1e-6))
    index = min(max(index, quota_index), share_index)
    limit_at_s = float(grid.times_s[index])
    end_at_s = min(float(grid.times_s[end_index]), limit_at_s)
    earliest_end_at_s = min(earliest_at_s + tolerance_s, end_at_s)
    # Slow jobs that cover the margin must not displace those that can end the round without them.
    early_index = int(grid.times_s.searchsorted(earliest_end_at_s, "right")) - 1
    early_count = min(total[early_index], spec.quorum) - committed[early_index]
    return Target(
        end_at_s=end_at_s,
        earliest_quorum_at_s=earliest_at_s,
        earliest_end_at_s=earliest_end_at_s,
        limit_at_s=limit_at_s,
        grid_index=index,
        quota=max(quota, float(fraction * early_count)),
        margin_count=float(fraction * margin_count),
    )


def has_unknown_peers(tally: Tally, now_s: float) -> bool:
    """For a moment, a peer without a curve is assumed to have as many updates per sensor; then, none."""
    if tally.state.get_elapsed_time(now_s) >= tally.state.arrivals.first_arrival_s + UNKNOWN_PEER_S:
        return False
    return sum(bool(peer.supply_curve) for peer in tally.current_peers) < len(tally.peers)


def _compute_margin(missing_count: float, variance: float, loss_rate: float, sigma_count: float) -> float:
    """Solve margin = sigma_count * sqrt(variance + loss_rate * max(missing_count + margin, 0))."""
    if missing_count + (margin := sigma_count * math.sqrt(variance)) <= 0:
        return margin
    offset = sigma_count**2 * loss_rate / 2
    return offset + sigma_count * math.sqrt(max(variance + loss_rate * (missing_count + offset / 2), 0))


def _list_peer_curves(tally: Tally, grid: TimeGrid, own: Curves) -> list[tuple[Floats, float]]:
    """Return each peer's curve of expected updates, and the count from its assigned jobs."""
    state, curves = tally.state, []
    for peer in tally.peers:
        if peer.round_id == state.spec.round_id and peer.supply_curve:
            curve = decode_curve(peer.supply_curve)
            silence_s = tally.now_s - max(peer.created_at_s, state.spec.opened_at_s)
            if (stall_s := silence_s - tally.peer_timeout_s) > 0:
                curve = np.interp(grid.times_s - 2 * stall_s, grid.times_s, curve)  # It lasts as long again.
            curves.append((curve, peer.committed_count))
        elif has_unknown_peers(tally, tally.now_s):
            ratio = peer.sensor_count / max(state.sensors.row_count, 1) or (not state.arrivals.known_count)
            curves.append((ratio * own.expected_updates, ratio * own.committed[-1]))
    return curves

"""The target: the time by which all partitions together expect the quorum, and this partition's part."""

import math
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from joulefed.planner.forecast.curve import GRID_POINT_COUNT, TimeGrid, decode_curve
from joulefed.planner.greedy import compute_tolerance
from joulefed.planner.standby import compute_min_interval
from joulefed.planner.tally import FORECAST_FRACTION, PEER_TIMEOUT_S, Tally
from joulefed.planner.types import Floats

MARGIN_SIGMA_COUNT = 2.5
# While energy is short or drains recur, a round may end this fraction of the wake window later, or after the
# window, to choose among more sensors.
SAVING_WINDOW_FRACTION = 0.5

_decode_cached_curve = lru_cache(decode_curve)


class Curves(NamedTuple):
    """This partition's expected updates by each time of the grid."""

    committed: Floats  # From the jobs that are assigned.
    expected_updates: Floats  # If every candidate got a job as well.
    variance: Floats  # Of `expected_updates`.


class Target(NamedTuple):
    end_at_s: float  # The quorum is expected by this time, which includes the tolerance.
    limit_at_s: float  # A job must finish by this time. It is later if the margin takes long to reach.
    grid_index: int  # Of `limit_at_s`.
    quota: float  # Expected updates that this partition should add.
    committed_count: float  # Expected updates from its jobs so far.


def find_target(tally: Tally, grid: TimeGrid, own: Curves, saves_energy: bool) -> Target:
    state, spec = tally.state, tally.state.spec
    peers = _list_peer_curves(tally, grid, own)
    total = sum((curve for curve, _ in peers), own.expected_updates)
    variance = own.variance + sum(peer.variance for peer in tally.current_peers)
    needs = spec.quorum + MARGIN_SIGMA_COUNT * np.sqrt(np.maximum(variance, 0))
    quorum_index = int(total.searchsorted(min(spec.quorum, total[-1]) - 1e-9))

    delay_s = float(grid.times_s[quorum_index]) - spec.opened_at_s
    tolerance_s = compute_tolerance(delay_s)
    if saves_energy:
        tolerance_s = max(tolerance_s, SAVING_WINDOW_FRACTION * tally.batch.arrivals.window_s)
    # The jobs that are assigned have used their part of the tolerance.
    tolerance_s *= 1 - min(own.committed[-1] / max(own.expected_updates[quorum_index], 1e-9), 1.0)
    if saves_energy:  # Faster gateways must not end the round before the cheapest sensors have woken.
        tolerance_s = max(tolerance_s, (1 + SAVING_WINDOW_FRACTION) * tally.batch.arrivals.window_s - delay_s)
    tolerance_s = min(tolerance_s, max(FORECAST_FRACTION * spec.settings.close_after_s - delay_s, 0.0))
    end_index = int(grid.times_s.searchsorted(grid.times_s[quorum_index] + tolerance_s, "right")) - 1

    is_enough = total >= needs - 1e-9
    first_index = int(is_enough.argmax())
    index, quota = GRID_POINT_COUNT - 1, math.inf
    if is_enough[first_index]:
        index = max(first_index, end_index)
        # Only `need` of the updates is assigned, so the margin solves need = quorum + scale * sqrt(need).
        scale = (needs[index] - spec.quorum) / math.sqrt(total[index])
        need = (scale / 2 + math.sqrt(scale**2 / 4 + spec.quorum)) ** 2
        # Partitions share what is missing in proportion to their candidates. The peers' curves are older, so
        # in the next seconds each partition would see only the others' candidates.
        soon_s = tally.batch.now_s + 2 * compute_min_interval(state, tally.batch.now_s)
        share_index = max(index, int(grid.times_s.searchsorted(soon_s)) - 1) if peers else index
        counts = [(own.expected_updates[share_index], own.committed[index])]
        counts += [(curve[share_index], min(count, curve[share_index])) for curve, count in peers]
        expected, committed = map(sum, zip(*counts, strict=True))
        fraction = (own.expected_updates[share_index] - own.committed[index]) / max(
            expected - committed, 1e-9
        )
        quota = float(fraction * (need - committed))
        index = min(
            max(index, int(own.expected_updates.searchsorted(own.committed[index] + quota - 1e-6))),
            share_index,
        )
    limit_at_s = float(grid.times_s[index])
    if tally.batch.stalls.is_recovering(now_s := tally.batch.now_s):
        # The backlog has arrived only in part, so no job may end far beyond those already assigned.
        finish_at_s = state.jobs.decisions["finish_at_s"]
        limit_at_s = min(limit_at_s, finish_at_s.max(initial=now_s + state.get_elapsed_time(now_s)))
    return Target(
        min(float(grid.times_s[end_index]), limit_at_s), limit_at_s, index, quota, float(own.committed[index])
    )


def assumes_peers(tally: Tally) -> bool:
    """For a moment, a peer without a curve is assumed to have as many updates per sensor; then, none."""
    elapsed_s = tally.state.get_elapsed_time(tally.batch.now_s)
    if elapsed_s >= tally.batch.arrivals.first_arrival_s + PEER_TIMEOUT_S:
        return False
    return sum(bool(peer.supply_curve) for peer in tally.current_peers) < len(tally.peers)


def _list_peer_curves(tally: Tally, grid: TimeGrid, own: Curves) -> list[tuple[Floats, float]]:
    """Return each peer's curve of expected updates, and the count from its assigned jobs."""
    state, now_s, curves = tally.state, tally.batch.now_s, []
    for peer in tally.peers:
        if peer.round_id == state.spec.round_id and peer.supply_curve:
            curve = _decode_cached_curve(peer.supply_curve)
            if (stall_s := now_s - peer.created_at_s - PEER_TIMEOUT_S) > 0:
                # A stall is expected to last as long again.
                curve = np.interp(grid.times_s - 2 * stall_s, grid.times_s, curve)
            curves.append((curve, peer.committed_count))
        elif assumes_peers(tally):
            ratio = peer.sensor_count / max(state.sensors.row_count, 1) or 1
            curves.append((ratio * own.expected_updates, ratio * own.committed[-1]))
    return curves

"""The target time: the earliest at which all partitions together expect the quorum, with a margin."""

import math
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from joulefed.planner.forecast.curve import GRID_POINT_COUNT, TimeGrid, decode_curve
from joulefed.planner.forecast.supply import ExpectedUpdates
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Floats, PartitionForecast

MARGIN_SIGMA_COUNT = 3.0
# Near the deadline no top-up can follow, so the margin grows by up to this fraction of the missing updates.
DEADLINE_MARGIN_FRACTION = 0.15
LIKELY_SLACK = 1.15
LIKELY_FRACTION = 0.99  # Of the whole supply, if that is less than the quorum.
STANDBY_FACTOR = 4.0  # Sensors stay on standby until they could supply this multiple of the quorum.
PEER_GRACE_S = 2.0  # An older outlook is taken as a stalled partition.
STALL_DELAY_FACTOR = 2.0  # A stall is expected to last as long again.
REACHABLE_TOLERANCE = 0.02
FORECAST_ERROR_COUNT = 2

_decode_cached_curve = lru_cache(maxsize=64)(decode_curve)


class Target(NamedTuple):
    grid_index: int
    at_s: float
    likely_at_s: float  # Earlier than `at_s` if the margin is much slower to supply than the quorum.
    quota: float  # Expected updates that this partition may still add.
    standby_until_s: float
    is_reachable: bool


class _Totals(NamedTuple):
    """Sums over all partitions. A count is infinite if a partition cannot state it yet."""

    curve: Floats
    variance_curve: Floats
    accepted_count: int
    reachable_count: float
    lossless_count: float


def find_target(
    state: RoundState,
    grid: TimeGrid,
    supply: ExpectedUpdates,
    peers: Sequence[PartitionForecast],
    now_s: float,
) -> Target:
    own_curve, quorum = np.maximum(supply.curve, supply.committed_curve), state.spec.quorum
    totals = _sum_partitions(state, grid, supply, own_curve, peers, now_s)
    needs = quorum + MARGIN_SIGMA_COUNT * np.sqrt(np.maximum(totals.variance_curve, 0))
    needs += DEADLINE_MARGIN_FRACTION * max(quorum - totals.accepted_count, 0) * grid.fractions**2
    is_enough = totals.curve >= needs - 1e-9
    index = int(is_enough.argmax())
    if is_enough[index]:
        # Partitions share the surplus in proportion to their supply within the last step of the grid.
        own_step = own_curve[index] - own_curve[max(index - 1, 0)]
        total_step = max(totals.curve[index] - totals.curve[max(index - 1, 0)], 1e-9)
        surplus = (totals.curve[index] - needs[index]) * own_step / total_step
        quota = float(own_curve[index] - surplus - supply.committed_curve[index])
    else:
        index, quota = GRID_POINT_COUNT - 1, math.inf

    at_s = float(grid.times_s[index])
    if is_recovering := state.stalls.is_recovering(now_s):
        # The backlog has arrived only in part, so no job may end far beyond those already assigned.
        at_s = min(
            at_s, state.jobs.decisions["finish_at_s"].max(initial=now_s + state.get_elapsed_time(now_s))
        )
    is_uncertain = is_recovering or state.expects_unknown_sensors(now_s)
    likely_index = int(totals.curve.searchsorted(min(quorum, LIKELY_FRACTION * totals.curve[-1])))
    likely_s = LIKELY_SLACK * (grid.times_s[min(likely_index, index)] - grid.times_s[0])
    standby_index = int(totals.curve.searchsorted(STANDBY_FACTOR * needs[index]))
    needs_all = is_uncertain or standby_index == GRID_POINT_COUNT
    tolerance = REACHABLE_TOLERANCE * quorum + math.sqrt(quorum) / 2
    return Target(
        grid_index=index,
        at_s=at_s,
        likely_at_s=float(min(grid.times_s[0] + likely_s, at_s)),
        quota=quota,
        standby_until_s=math.inf if needs_all else float(grid.times_s[standby_index]),
        is_reachable=is_uncertain or min(totals.reachable_count + tolerance, totals.lossless_count) >= quorum,
    )


def _sum_partitions(
    state: RoundState,
    grid: TimeGrid,
    supply: ExpectedUpdates,
    own_curve: Floats,
    peers: Sequence[PartitionForecast],
    now_s: float,
) -> _Totals:
    current = [peer for peer in peers if peer.round_id == state.spec.round_id]
    with_curve = [peer for peer in current if peer.supply_curve]
    # For a moment, a peer without a curve is assumed to supply as much per sensor; then, to be empty.
    is_starting = state.get_elapsed_time(now_s) < state.arrivals.first_arrival_s + PEER_GRACE_S
    own_count = max(state.fleet.sensors.row_count, 1)
    assumed_count = is_starting * sum(
        (peer.sensor_count or own_count) / own_count
        for peer in peers
        if peer.round_id != state.spec.round_id or not peer.supply_curve
    )
    total_curve = own_curve * (1 + assumed_count)
    for peer in with_curve:
        curve = _decode_cached_curve(peer.supply_curve)
        if (stall_s := now_s - peer.created_at_s - PEER_GRACE_S) > 0:
            curve = np.interp(grid.times_s - STALL_DELAY_FACTOR * stall_s, grid.times_s, curve)
        total_curve += curve
    unknown_count = math.inf if assumed_count or len(current) < len(peers) else 0.0
    error_count = (
        0 if state.has_window_ended(now_s) else min(state.arrivals.missing_count, FORECAST_ERROR_COUNT)
    )
    return _Totals(
        total_curve,
        supply.variance_curve + sum(peer.variance for peer in current),
        state.accepted_count + sum(peer.accepted_count for peer in current),
        supply.reachable_count + sum(peer.reachable_count for peer in current) + unknown_count,
        supply.lossless_count + sum(peer.lossless_count for peer in current) + unknown_count + error_count,
    )

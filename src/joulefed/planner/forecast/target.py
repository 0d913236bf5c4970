"""The target time: the earliest at which all partitions together expect the quorum, with a margin."""

import math
from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from joulefed.planner.forecast.curve import GRID_POINT_COUNT, TimeGrid, decode_curve
from joulefed.planner.forecast.supply import Supply
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Outlook

MARGIN_SIGMA_COUNT = 3.0
# Near the deadline no top-up can follow, so the margin grows by up to this fraction of the missing updates.
LAST_CHANCE_MARGIN = 0.15
LIKELY_SLACK = 1.15
LIKELY_FRACTION = 0.99  # Of the whole supply, if that is less than the quorum.
STANDBY_FACTOR = 4.0  # Sensors stay on standby until they could supply this multiple of the quorum.
PEER_GRACE_S = 2.0  # An older outlook is taken as a stalled partition.
STALL_DELAY_FACTOR = 2.0  # A stall is expected to last as long again.
REACHABLE_TOLERANCE = 0.02

_decode_cached_curve = lru_cache(maxsize=64)(decode_curve)


class Target(NamedTuple):
    grid_index: int
    at_s: float
    likely_at_s: float  # Earlier than `at_s` if the margin is much slower to supply than the quorum.
    quota: float  # Expected updates that this partition may still add.
    standby_until_s: float
    is_reachable: bool


def find_target(
    state: RoundState, grid: TimeGrid, supply: Supply, peers: Sequence[Outlook], now_s: float
) -> Target:
    own_curve = np.maximum(supply.curve, supply.committed_curve)
    total_curve, peer_variance = own_curve.copy(), 0.0
    accepted_count, reachable_count = state.accepted_count, supply.reachable_count
    for peer in peers:
        is_current = peer.round_id == state.spec.round_id
        stall_s = now_s - (peer.created_at_s if is_current else state.spec.opened_at_s) - PEER_GRACE_S
        reachable_count += peer.reachable_count if is_current else math.inf
        if is_current and peer.supply_curve:
            curve = _decode_cached_curve(peer.supply_curve)
            if stall_s > 0:
                curve = np.interp(grid.times_s - STALL_DELAY_FACTOR * stall_s, grid.times_s, curve)
            total_curve += curve
            peer_variance += peer.variance
            accepted_count += peer.accepted_count
        elif state.get_elapsed_time(now_s) < state.arrivals.first_arrival_s + PEER_GRACE_S:
            # Until a peer has a curve, it is assumed to resemble this partition.
            total_curve += own_curve
            reachable_count = math.inf

    quorum = state.spec.quorum
    lateness = (grid.times_s - grid.times_s[0]) / max(grid.times_s[-1] - grid.times_s[0], 1e-9)
    margins = MARGIN_SIGMA_COUNT * np.sqrt(np.maximum(supply.variance_curve, 0) + peer_variance)
    needs = quorum + margins + LAST_CHANCE_MARGIN * max(quorum - accepted_count, 0) * lateness * lateness
    is_enough = total_curve >= needs - 1e-9
    index = int(is_enough.argmax())
    if is_enough[index]:
        # Partitions share the surplus in proportion to their supply within the last step of the grid.
        own_step = own_curve[index] - own_curve[max(index - 1, 0)]
        total_step = max(total_curve[index] - total_curve[max(index - 1, 0)], 1e-9)
        surplus = (total_curve[index] - needs[index]) * own_step / total_step
        quota = float(own_curve[index] - surplus - supply.committed_curve[index])
    else:
        index, quota = GRID_POINT_COUNT - 1, math.inf

    likely_index = int(total_curve.searchsorted(min(quorum, LIKELY_FRACTION * total_curve[-1])))
    likely_s = LIKELY_SLACK * (grid.times_s[min(likely_index, index)] - grid.times_s[0])
    standby_index = int(total_curve.searchsorted(STANDBY_FACTOR * needs[index]))
    tolerance = REACHABLE_TOLERANCE * quorum + math.sqrt(quorum) / 2
    is_unknown = state.arrivals.expects_unknown_sensors(state.get_elapsed_time(now_s))
    return Target(
        grid_index=index,
        at_s=float(grid.times_s[index]),
        likely_at_s=float(min(grid.times_s[0] + likely_s, grid.times_s[index])),
        quota=quota,
        standby_until_s=float(grid.times_s[standby_index])
        if standby_index < GRID_POINT_COUNT and not is_unknown
        else math.inf,
        is_reachable=is_unknown or reachable_count + tolerance >= quorum,
    )

"""Copies of check-ins, which stand for the sensors that have never reported (journal/first-round.md).

The first reports come from few gateways. The copies are therefore spread over the farms by the sensor counts
that their gateways have declared. A declaration may include sensors that are not installed yet, so it only
bounds the number of copies.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import sort_keys
from joulefed.planner.cohorts import count_declared_sensors, count_supply
from joulefed.planner.estimates.arrivals import SILENT_CHECK_IN_COUNT
from joulefed.planner.estimates.round_state import MIN_INTERVAL_S, RoundState
from joulefed.planner.types import Floats, Indexes, PartitionForecast

# A fleet without history has this multiple of the quorum, or of the sensors seen so far if that is more. Too
# high an estimate is corrected by polls, whereas too low an estimate fills the channels with slow uploads.
FLEET_PER_QUORUM = 4.0
FLEET_PER_ARRIVAL = 1.3
MIN_SAMPLE_COUNT = 64  # Fewer check-ins are too few to stand for a large partition,
MAX_COPIES_PER_CHECK_IN = 200  # so each of them has at most this many copies.
PRIOR_CHECK_IN_COUNT = 10.0  # A farm with so many check-ins gets half of its copies from other farms.
# From the first check-in. Until then, a farm's or a partition's first reports may wait for a busy owner.
FIRST_REPORT_TIMEOUT_S = 10.0


class UnknownSensors(NamedTuple):
    sensors: Indexes  # The originals.
    farms: Indexes  # Of the copies.
    remaining_s: float  # They check in within this time.
    is_complete: bool = True  # False if the check-ins are too few to stand for all unknown sensors.


def draw_unknown_sensors(
    state: RoundState, peers: Sequence[PartitionForecast], random: np.random.Generator, now_s: float
) -> UnknownSensors:
    arrivals = state.arrivals
    farms = state.ledger.sensors.farm
    elapsed_s = state.get_elapsed_time(now_s)
    heard_s = state.get_heard_time(now_s)
    if not arrivals.arrived_count or arrivals.has_window_ended(heard_s):
        return UnknownSensors(farms[:0], farms[:0], 0.0)
    arrived = (arrivals.table.wake_s < np.inf).nonzero()[0]
    count = int(np.count_nonzero(arrivals.table.is_known & (state.ledger.reports.relay < 0)))
    # A minority of unknown sensors were absent before, and make up for those that are absent now.
    if not arrivals.expects_unknown_sensors(heard_s) or 2 * arrivals.unknown_count < arrivals.arrived_count:
        sensors = np.sort(random.choice(arrived, count))
        return UnknownSensors(sensors, farms[sensors], elapsed_s * count / arrivals.arrived_count)

    arrived_counts = np.bincount(farms[arrived], minlength=state.ledger.farms.row_count)
    lacking_counts = _count_lacking_sensors(state, arrived_counts, heard_s)
    ratio = _estimate_growth(state, peers, heard_s) - 1
    max_ratio = float(MAX_COPIES_PER_CHECK_IN)
    if lacking_counts is not None:
        ratio = min(ratio, lacking_counts.sum() / arrivals.unknown_count)
        max_ratio = np.inf if len(arrived) >= MIN_SAMPLE_COUNT else max_ratio
    is_complete = lacking_counts is None or ratio <= max_ratio
    ratio = min(ratio, max_ratio)
    count += round(ratio * arrivals.unknown_count)
    weights = arrived_counts if lacking_counts is None else lacking_counts
    copy_farms = np.repeat(np.arange(len(weights)), _divide_count(count, weights, random))
    sensors = _draw_originals(arrived[sort_keys(farms[arrived])], arrived_counts, copy_farms, random)
    remaining_s = ratio * elapsed_s
    if heard_s < arrivals.first_arrival_s + MIN_INTERVAL_S:  # Most check-ins so far are still in transit.
        remaining_s = min(remaining_s, arrivals.window_s)
    return UnknownSensors(sensors, copy_farms, remaining_s, is_complete)


def count_declared_supply(state: RoundState) -> float:
    """Return the partition's `PartitionForecast.supply_count` if none of its sensors is known, and else 0."""
    if state.arrivals.known_count:
        return 0.0
    return count_supply(state.ledger)[1] * state.statistics.able_fraction


def _estimate_growth(state: RoundState, peers: Sequence[PartitionForecast], heard_s: float) -> float:
    """Return the expected check-ins of the whole wake window over those so far."""
    arrivals = state.arrivals
    sample_s = heard_s - arrivals.first_arrival_s
    is_measured = sample_s > MIN_INTERVAL_S
    counts = [peer.arrived_count * (peer.round_id == state.spec.round_id) for peer in peers]
    peer_count: float = sum(count if count or is_measured else arrivals.arrived_count for count in counts)
    supply_count = count_declared_supply(state)
    if supply_count and sample_s < FIRST_REPORT_TIMEOUT_S:  # The peers' counts are a commit older.
        peer_count = arrivals.arrived_count * sum(peer.supply_count for peer in peers) / supply_count
    growth = FLEET_PER_QUORUM * state.spec.quorum / (arrivals.arrived_count + peer_count)
    max_growth = arrivals.window_s / sample_s if is_measured and sample_s < arrivals.window_s else np.inf
    return min(max(growth, FLEET_PER_ARRIVAL), max_growth)


def _count_lacking_sensors(state: RoundState, arrived_counts: Indexes, heard_s: float) -> Floats | None:
    """Return, by farm, the declared sensors that may yet check in. None if a heard farm declares none."""
    ledger = state.ledger
    is_counted = state.contacts.table.is_active & ~ledger.gateways.is_disabled & (ledger.gateways.farm >= 0)
    declared_counts = count_declared_sensors(ledger, is_counted)
    is_heard = arrived_counts > 0
    if not declared_counts[is_heard].all():
        return None
    missing_farms = ledger.sensors.farm[state.arrivals.find_missing_sensors()]
    known_counts = arrived_counts + np.bincount(missing_farms, minlength=len(arrived_counts))
    lacking_counts = np.maximum(declared_counts - known_counts, 0.0)
    if heard_s > state.arrivals.first_arrival_s + FIRST_REPORT_TIMEOUT_S:
        arrived_fraction = arrived_counts.sum() / declared_counts[is_heard].sum()
        lacking_counts[~is_heard & (arrived_fraction * declared_counts > SILENT_CHECK_IN_COUNT)] = 0.0
    return np.asarray(lacking_counts)


def _divide_count(count: int, weights: Floats | Indexes, random: np.random.Generator) -> Indexes:
    """Return whole shares of `count` in proportion to `weights`, each rounded up or down at random."""
    ends = count * weights.cumsum() / max(weights.sum(), 1)
    counts: Indexes = np.diff((ends + random.random()).astype(np.int64), prepend=0)
    return counts


def _draw_originals(
    arrived: Indexes, arrived_counts: Indexes, copy_farms: Indexes, random: np.random.Generator
) -> Indexes:
    """Return one of `arrived`, which is sorted by farm, for each of `copy_farms`."""
    own_counts = arrived_counts[copy_farms]
    draws = random.random(len(copy_farms)) * (own_counts + PRIOR_CHECK_IN_COUNT)
    own_rows = (arrived_counts.cumsum() - arrived_counts)[copy_farms] + draws.astype(np.int64)
    other_rows = random.integers(len(arrived), size=len(copy_farms))
    sensors: Indexes = arrived[np.where(draws < own_counts, own_rows, other_rows)]
    return sensors

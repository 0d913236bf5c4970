"""Which gateways of a farm with several may hold offers (journal/offers-with-siblings.md).

A silent holder may have handed over any of its offers, so those sensors can get no other job at a sibling. No
timeout ends that. Instead, a gateway holds offers only while the quota could be filled without it and its
offered sensors. The same must hold for the failure of one gateway in every farm, unless that would cost the
round also without offers. The budget promise does not depend on these estimates.
"""

import numpy as np

from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.types import Floats, Indexes, Mask


def find_unsafe_holders(forecast: Forecast, offered: Indexes) -> Mask:
    """Return which gateways have a sibling, and could lose the round by failing with offers for `offered`."""
    tally, table = forecast.tally, forecast.state.ledger.gateways
    has_sibling: Mask = (table.count_siblings() > 0) & ~table.is_disabled & (table.farm >= 0)
    if not has_sibling.any():
        return has_sibling
    progress, candidates = tally.progress, tally.candidates
    job_counts = tally.get_expected_schedule().job_counts  # By farm.
    expected_counts = np.bincount(candidates.options.farms, candidates.probabilities, len(job_counts))
    job_counts = np.minimum(job_counts, expected_counts)
    success_rate = min(progress.offload_rate, progress.local_rate)
    required_count = forecast.target.quota / success_rate
    running_counts = np.bincount(progress.gateways, progress.yields, table.row_count) / success_rate

    def count_after_failures(remaining_counts: Floats) -> float:
        """Return the further jobs if every farm loses the gateway with the lowest of `remaining_counts`."""
        counts = job_counts.copy()
        np.minimum.at(counts, table.farm[has_sibling], (remaining_counts - running_counts)[has_sibling])
        return float(counts.sum())

    remaining_counts = _count_remaining_jobs(forecast, offered)
    if count_after_failures(remaining_counts) < required_count:
        min_count = forecast.target.quota - forecast.target.margin_count
        if count_after_failures(_count_remaining_jobs(forecast, offered[:0])) >= min_count:
            return has_sibling

    # Its offers would still count against the farm's limit, which rises only late in the round.
    allowances = tally.compute_farm_allowances()
    offer_counts = np.bincount(forecast.state.ledger.reports.relay[offered], minlength=table.row_count)
    job_counts = np.minimum(job_counts, allowances)
    max_counts = np.minimum(job_counts[table.farm], np.maximum(allowances[table.farm] - offer_counts, 0.0))
    other_counts = job_counts.sum() - job_counts[table.farm]
    counts = other_counts + np.minimum(remaining_counts, max_counts) - running_counts
    return np.asarray(has_sibling & (counts < required_count))


def _count_remaining_jobs(forecast: Forecast, offered: Indexes) -> Floats:
    """Return, by gateway, the jobs that its siblings could run for the sensors without an offer at it."""
    state, candidates = forecast.state, forecast.tally.candidates
    ledger, options = state.ledger, candidates.options
    table = ledger.gateways
    is_offered = np.isin(options.sensors, offered)
    is_held = is_offered[:, None] & (options.gateways == ledger.reports.relay[options.sensors, None])

    def count_sensors(is_included: Mask) -> Floats:
        """`is_included` has a row per candidate, and a column per slot of its farm."""
        weights = candidates.probabilities[:, None] * is_included
        counts = np.bincount(options.gateways.ravel() + 1, weights.ravel(), table.row_count + 1)
        return np.asarray(counts[1:])

    can_train = _find_other_slots(options.local_slot_airtime_s < np.inf) & ~is_held
    can_offload = _find_other_slots(options.offload_airtime_s < np.inf) & ~is_held & ~can_train
    # An offer for a sibling keeps its slot there.
    is_for_sibling = is_held & (options.gateways != options.select_home(options.gateways)[:, None])
    slot_counts = state.slot_counts * ~table.is_disabled
    slot_counts = np.bincount(table.farm + 1, slot_counts)[table.farm + 1] - slot_counts
    slot_counts = np.maximum(slot_counts - count_sensors(is_for_sibling), 0.0)
    return count_sensors(can_train) + np.minimum(count_sensors(can_offload), slot_counts)


def _find_other_slots(is_feasible: Mask) -> Mask:
    """Return, for each cell, whether any other cell of its row is true."""
    return np.asarray(is_feasible.sum(axis=1, keepdims=True) > is_feasible)

"""The model of each new job and offer, in a round with several.

It is the one that the forecast has allocated the sensor to (allocation.py), unless that one has enough jobs,
or has reached its limit in the sensor's farm. A sensor without an allocation gets its farm's, or a drawn one.
"""

from itertools import compress, product

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.round_state import NO_MODEL, SURPLUS
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.demand import MAX_WHOLE_FARM_FRACTION, Demand
from joulefed.planner.selection.options import Options
from joulefed.planner.types import Floats, Indexes, Mask, Records
from joulefed.protocol.models import MAX_MODEL_COUNT
from joulefed.protocol.outcomes import Mode

MARGIN_FRACTIONS = (0.0, 0.1, 0.4, 1.0)  # The first step gives a small quorum one spare job.


def restrict_modes(demand: Demand, options: Options, *, excludes_surplus: bool = False) -> Options:
    """Return `options` without the jobs that serve no model that lacks some, if any does.

    A sensor that is allocated to a model that only offloads loses its local job too.
    """
    state = demand.state
    offload_bits = options.find_offload_bits()
    bits = offload_bits | state.local_bits * (options.local_airtime_s < np.inf)
    bits &= demand.farm_limits.find_open_bits(options.sensors)
    can_train = state.local_bits >> _choose_models(demand, options.sensors, bits) & 1 != 0
    is_needed = state.sensors.model[options.sensors] != SURPLUS
    is_needed = (is_needed | (not excludes_surplus)) & (bits != 0)
    is_lacking = np.maximum(demand.quotas, demand.shares * demand.jobless_counts) > demand.added_counts
    if lacking_bits := sum(model.bit for model in compress(demand.models, is_lacking)):
        is_needed &= bits & lacking_bits != 0
    return options.restrict_options(is_needed[:, None], can_train & is_needed)


def _choose_models(demand: Demand, sensors: Indexes, bits: Indexes) -> Indexes:
    """Return for each of `sensors` a model index among its `bits`: the allocated one, if possible."""
    state = demand.state
    farms = state.ledger.sensors.farm[sensors]
    indexes = state.sensors.model[sensors].astype(np.int64)
    indexes = np.where(_find_valid_indexes(indexes, bits), indexes, state.farms.model[farms])
    if len(rows := (~_find_valid_indexes(indexes, bits)).nonzero()[0]):
        indexes[rows] = _draw_models(demand, sensors[rows], bits[rows])
    return indexes


def _find_valid_indexes(indexes: Indexes, bits: Indexes) -> Mask:
    return np.asarray((indexes >= 0) & (bits >> indexes.clip(0) & 1 != 0))


def assign_offers(demand: Demand, offers: Records) -> Records:
    """Set each offer's model. Return those that their farms' limits allow."""
    stages = [*_list_scarce_limits(demand, offers), np.full(len(demand.models), np.inf)]
    return _assign_rows(demand, offers, stages, np.zeros(len(demand.models)))


def _list_scarce_limits(demand: Demand, rows: Records) -> list[Floats]:
    """Return rising counts of the jobs or offers in `rows` for each model that later ones may not supply.

    A slot is spent once its offer is handed over, and a spare can take that of an allocated sensor. So each
    such model gets its quorum, and then its margin, before another gets a spare.
    """
    jobs = demand.state.ledger.jobs
    bits = np.array([model.bit for model in demand.models])
    is_counted = jobs.phase != JobPhase.NONE.value
    is_counted[rows["sensor"]] = False
    sensors = is_counted.nonzero()[0]
    indexes = [model.index for model in demand.models]
    # The demand's counts lack the offers, and the jobs since its snapshot.
    new_counts = np.bincount(jobs.model[sensors], minlength=MAX_MODEL_COUNT)[indexes] - demand.job_counts
    needs = demand.count_stable_needs() - new_counts
    quotas = np.maximum(demand.quotas / DEFAULT_SUCCESS_RATE - new_counts, needs).clip(0)
    possible_counts = np.array([own.known_count for own in demand.own_forecasts])
    capped_counts = np.array([own.capped_count for own in demand.own_forecasts])
    # By model: those that need the same sensors, because they have no more.
    is_competitor = possible_counts <= possible_counts[:, None]
    gateway_bits = demand.state.ledger.get_model_bits()[rows["gateway"]]
    used_counts = new_counts.sum() + np.count_nonzero(gateway_bits & bits[:, None], axis=1)
    is_scarce = is_competitor @ quotas > possible_counts - used_counts
    is_scarce |= quotas > capped_counts - used_counts
    if not is_scarce.any():
        return []
    # A model's margin precedes the quorum of a lower priority, unless that one has fewer sensors.
    priorities = np.array([model.priority for model in demand.models])
    precedes = is_competitor.T & (priorities < priorities[:, None]) & demand.is_served
    # A partition's needs are fractions, and all of them rounded up can exceed its slots.
    stages = [~precedes.any(axis=0) * needs.round(), precedes.any(axis=1) * quotas, needs.round()]
    stages += [needs + fraction * (quotas - needs) for fraction in MARGIN_FRACTIONS]
    return [is_scarce * limits for limits in stages]


def assign_jobs(demand: Demand, jobs: Records) -> Records:
    """As `assign_offers`. No model gets a spare job while another that could use it lacks one."""
    limits = [demand.added_counts + counts for counts in _list_scarce_limits(demand, jobs)]
    limits += [demand.shares * demand.jobless_counts, demand.quotas / DEFAULT_SUCCESS_RATE]
    if not demand.state.policy.has_forecast:  # Its jobs were chosen model by model.
        limits.clear()
    return _assign_rows(demand, jobs, [*limits, np.full(len(demand.models), np.inf)], demand.added_counts)


def _assign_rows(demand: Demand, jobs: Records, stages: list[Floats], counts: Floats) -> Records:
    """Raise `counts` to the limits of each of `stages` in turn: first with each job's allocated model."""
    sensors = jobs["sensor"].copy()
    bits = _find_job_bits(demand, jobs) & demand.farm_limits.find_open_bits(sensors)
    preferred = _choose_models(demand, sensors, bits)
    is_free = bits != 0
    order = (bits & (bits - 1) != 0).argsort(kind="stable")  # A job that can serve only one goes first.
    for limits, may_move in product(stages, (False, True)):
        for position, model in enumerate(demand.models):
            is_eligible = is_free & (bits & model.bit != 0) & (may_move | (preferred == model.index))
            if len(rows := order[is_eligible[order]]):
                max_count = np.ceil(limits[position] - counts[position] - 1e-6)
                rows = rows[demand.farm_limits.take_rooms(position, sensors[rows], max_count)]
                jobs["model"][rows] = model.index
                is_free[rows] = False
                counts[position] += len(rows)
    return jobs.compress((bits != 0) & ~is_free)


def _draw_models(demand: Demand, sensors: Indexes, bits: Indexes) -> Indexes:
    """Draw in proportion to the models' needs. In a large fleet, the sensors of a farm draw alike."""
    state, table = demand.state, demand.state.ledger.gateways
    farms = state.ledger.sensors.farm[sensors]
    min_quorum = min(model.quorum for model in demand.list_served())
    is_whole = table.capacity.mean() <= MAX_WHOLE_FARM_FRACTION * min_quorum
    indexes = np.array([model.index for model in demand.models])
    keys = (farms if is_whole else sensors)[:, None] * len(indexes) + np.arange(len(indexes))
    possible_counts = np.array([own.possible_count for own in demand.own_forecasts]).clip(1)
    weights = demand.quotas + 1e-6
    if np.isfinite(possible_counts).all():  # Otherwise the finite ones count slots, not sensors.
        weights /= possible_counts
    scores = -np.log(hash_to_unit_interval(keys, state.salt + 8)) / weights
    drawn: Indexes = indexes[np.where(bits[:, None] >> indexes & 1, scores, np.inf).argmin(axis=1)]
    if is_whole:
        is_new = state.farms.model[farms] == NO_MODEL
        state.farms.model[farms[is_new]] = drawn[is_new]
    return drawn


def _find_job_bits(demand: Demand, jobs: Records) -> Indexes:
    state, ledger = demand.state, demand.state.ledger
    bits = ledger.get_model_bits()[jobs["gateway"]] & ~ledger.reports.excluded_model_bits[jobs["sensor"]]
    bits = bits.astype(np.int64) & demand.served_bits
    if state.reservations:
        bits &= ~state.find_barred_bits(ledger.sensors.farm[jobs["sensor"]], bits)[0]
    return np.where(jobs["mode"] == Mode.LOCAL.value, state.local_bits, bits)

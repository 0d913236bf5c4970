"""Orders in which sensors fill a quota, without a forecast. `job_count` is the quota in jobs."""

import math

import numpy as np

from joulefed.planner.arrays import find_row_minimums, hash_to_unit_interval
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.admission import Choice
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.ranking import FinishTimes, Ranking, compute_tolerance
from joulefed.protocol.outcomes import PolicyName

BISECTION_STEP_COUNT = 8
NEEDED_FRACTION = 1.15 / 1.3  # Of the jobs: the round is expected to end with that many.


def prioritize_sensors(
    state: RoundState, options: Options, queues: Queues, job_count: float, now_s: float
) -> Choice:
    local_s, table = options.local_airtime_s + options.train_s, state.ledger.gateways
    match state.spec.settings.policy:
        case PolicyName.RANDOM:
            return Choice(options, hash_to_unit_interval(options.sensors, state.salt), options.is_feasible)
        case PolicyName.FEDCS:
            return Choice(options, local_s, options.is_feasible)
        case (
            PolicyName.GREEDY
        ):  # Each sensor's option that finishes first at last round's mean queueing delay.
            service_s = table.job_cpu_s * (1 + table.previous_job_count / (2 * table.core_count))
            offload_s = options.offload_airtime_s + service_s[options.gateways]
            best_s, options.home_slots = find_row_minimums(offload_s), offload_s.argmin(axis=1)
            return Choice(options, np.minimum(best_s, local_s), local_s < best_s)
    return _prefer_fastest(
        state, options, queues, min(math.ceil(job_count * NEEDED_FRACTION), len(local_s)), now_s
    )


def _prefer_fastest(
    state: RoundState, options: Options, queues: Queues, needed_count: int, now_s: float
) -> Choice:
    """The cheapest of the jobs that finish by the round's expected end, and then the earliest."""
    options.local_delay_s = options.offload_delay_s = np.zeros(len(options.sensors))

    def rank_sensors(duration_s: float) -> FinishTimes:
        return Ranking(queues, now_s, now_s + duration_s, DEFAULT_SUCCESS_RATE).estimate_finish_times(
            options, options.home_slots, now_s, options.priority_scales, np.ones(len(options.sensors))
        )

    high_s = state.limit_at_s - now_s
    low_s, best = high_s / 1000, rank_sensors(high_s)
    for _ in range(BISECTION_STEP_COUNT):
        middle_s = abs(low_s * high_s) ** 0.5
        times = rank_sensors(middle_s)
        if np.count_nonzero(np.minimum(*times) <= now_s + middle_s) >= needed_count:
            best, high_s = times, middle_s
        else:
            low_s = middle_s

    finish_at_s, offload_j = np.minimum(*best), options.select_home(options.offload_j)
    end_at_s = min(float(np.partition(finish_at_s, needed_count - 1)[needed_count - 1]), state.limit_at_s)
    # The tolerance takes at most half of the time that is left.
    end_at_s += min(compute_tolerance(state.get_elapsed_time(end_at_s)), (state.limit_at_s - end_at_s) / 2)
    if np.ptp(power_w := state.ledger.sensors.tx_power_w[options.sensors]):
        ranking = Ranking(queues, now_s, now_s + high_s, DEFAULT_SUCCESS_RATE)
        best = ranking.prefer_cheap_radios(options, best, power_w, now_s, np.ones(len(power_w)), end_at_s)
        finish_at_s = np.minimum(*best)
    prefers_local = best.choose_modes(options.local_j < offload_j, end_at_s)
    costs_j = np.where(prefers_local, options.local_j, offload_j) * options.priority_scales
    return Choice(
        options, np.where(finish_at_s <= end_at_s, -1 / (1 + costs_j), finish_at_s - now_s), prefers_local
    )


def prefer_least_wear(options: Options) -> Choice:
    """The jobs that take the smallest part of their budgets."""
    local_j = np.where(options.local_airtime_s < np.inf, options.local_j, np.inf)
    offload_j = find_row_minimums(np.where(options.offload_airtime_s < np.inf, options.offload_j, np.inf))
    return Choice(options, np.minimum(local_j, offload_j) / (options.budget_j + 1e-9), local_j < offload_j)

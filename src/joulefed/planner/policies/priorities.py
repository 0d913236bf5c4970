"""Orders in which sensors fill a quota, without a forecast. `job_count` is the quota in jobs."""

import math

import numpy as np

from joulefed.planner.arrays import find_row_minimums, hash_to_unit_interval
from joulefed.planner.estimates.history import DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.queues import Queues
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.admission import Choice
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.ranking import (
    FinishTimes,
    Ranking,
    build_pool,
    choose_modes,
    compute_tolerance,
)

BISECTION_STEP_COUNT = 8
NEEDED_FRACTION = 1.15 / 1.3  # Of the jobs: the round is expected to end with that many.


def prefer_fastest(
    state: RoundState, options: Options, queues: Queues, job_count: float, now_s: float
) -> Choice:
    """The cheapest of the jobs that finish by the round's expected end, and then the earliest."""
    pool = build_pool(options, now_s)._replace(train_s=options.train_s, offload_delay_s=np.zeros(1))
    needed_count = min(math.ceil(job_count * NEEDED_FRACTION), len(options.sensors))

    def rank_sensors(duration_s: float) -> FinishTimes:
        probabilities = np.ones(len(options.sensors))
        return Ranking(
            pool, probabilities, queues, now_s, now_s + duration_s, DEFAULT_SUCCESS_RATE
        ).finish_times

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
    prefers_local = choose_modes(best, options.local_j < offload_j, end_at_s)
    costs_j = np.where(prefers_local, options.local_j, offload_j) * options.priority_scales
    return Choice(
        options, np.where(finish_at_s <= end_at_s, -1 / (1 + costs_j), finish_at_s - now_s), prefers_local
    )


def prefer_least_wear(
    state: RoundState, options: Options, queues: Queues, job_count: float, now_s: float
) -> Choice:
    """The jobs that take the smallest part of their budgets."""
    local_j = np.where(options.local_airtime_s < np.inf, options.local_j, np.inf)
    offload_j = find_row_minimums(np.where(options.offload_airtime_s < np.inf, options.offload_j, np.inf))
    return Choice(options, np.minimum(local_j, offload_j) / (options.budget_j + 1e-9), local_j < offload_j)


def prefer_random(
    state: RoundState, options: Options, queues: Queues, job_count: float, now_s: float
) -> Choice:
    return Choice(options, hash_to_unit_interval(options.sensors, state.salt), options.is_feasible)


def prefer_fastest_training(
    state: RoundState, options: Options, queues: Queues, job_count: float, now_s: float
) -> Choice:
    """The shortest local jobs, after FedCS."""
    return Choice(options, options.local_airtime_s + options.train_s, options.is_feasible)


def prefer_best_responses(
    state: RoundState, options: Options, queues: Queues, job_count: float, now_s: float
) -> Choice:
    """Each sensor's option that finishes first at last round's mean queueing delay."""
    table = state.ledger.gateways
    service_s = table.job_cpu_s * (1 + table.previous_job_count / (2 * table.core_count))
    offload_s = options.offload_airtime_s + service_s[options.gateways]
    best_s, local_s = find_row_minimums(offload_s), options.local_airtime_s + options.train_s
    return Choice(
        options._replace(home_slots=offload_s.argmin(axis=1)), np.minimum(best_s, local_s), local_s < best_s
    )

"""Predicts how many updates the next round can reach, for the choice of its quorum."""

import math

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.forecast.sensors import OptionTable, SensorForecast, read_ledger_options
from joulefed.planner.greedy import Ranking
from joulefed.planner.queues import Queues
from joulefed.planner.round_state import RoundState

SAFETY_FRACTION = 0.05
SAFETY_SIGMA_COUNT = 2.0
# The part of the supply that the ledger does not show, mostly harvest, is the least certain.
UNRECORDED_SUPPLY_FRACTION = 0.8


def forecast_reachable_count(state: RoundState, sensors: SensorForecast) -> float:
    """Return the supply that the ledger shows, corrected by the error of that figure in this round."""
    next_opening_s = state.spec.opened_at_s + state.spec.settings.period_s
    arrived = state.sensors.has_arrived.nonzero()[0]
    job_count = float(_count_jobs(state, read_ledger_options(state, arrived, next_opening_s)))
    actual_count = _count_jobs(state, sensors.first_options)
    if state.arrivals.learned_window_s is not None:
        error = actual_count - _count_jobs(state, sensors.affordable)
        corrected_count = job_count + min(error, UNRECORDED_SUPPLY_FRACTION * error)
        job_count = min(corrected_count, max(job_count, actual_count))
    survival = state.statistics.survival
    update_count = max(job_count, 0) * min(survival.upload * survival.gateway, survival.local)
    return max(update_count * (1 - SAFETY_FRACTION) - SAFETY_SIGMA_COUNT * math.sqrt(update_count / 4), 0.0)


def _count_jobs(state: RoundState, options: OptionTable) -> int:
    """Count the jobs that the sensors that checked in could finish in an empty round."""
    sensors = state.sensors.has_arrived[: options.row_count].nonzero()[0]
    opened_at_s, windows_s = state.spec.opened_at_s, state.statistics.wake_windows_s
    ready_at_s = opened_at_s + min(windows_s, default=0.0) * hash_to_unit_interval(sensors, 0)
    pool = options.build_pool(state, sensors, ready_at_s, np.ones(len(sensors)))
    queues = Queues(state.fleet.gateways.copy_without_jobs())
    ranking = Ranking(pool, queues, opened_at_s, state.limit_at_s, state.statistics.survival.upload)
    return int(np.count_nonzero(np.minimum(*ranking.finish_times) <= state.limit_at_s))

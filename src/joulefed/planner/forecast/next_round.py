"""Predicts how many updates the next round can reach, for the choice of its quorum."""

import math

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.forecast.option_table import OptionTable, read_ledger_options
from joulefed.planner.forecast.sensors import SensorForecast
from joulefed.planner.greedy import Ranking
from joulefed.planner.queues import Queues
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Indexes

REACHABLE_SIGMA_COUNT = 0.5
SUSTAINABLE_SIGMA_COUNT = 2.5
SUSTAINABLE_FRACTION = 0.95
# The part of the supply that the ledger does not show, mostly harvest, is the least certain.
UNRECORDED_SUPPLY_FRACTION = 0.8
# While the supply falls, a lowered quorum is less than it by this many times the fall, which spreads the
# remaining energy over more rounds.
DECLINE_ROUND_COUNT = 4.0


def forecast_next_round(state: RoundState, sensors: SensorForecast, now_s: float) -> tuple[float, float]:
    """Return the reachable and the sustainable number of updates.

    They follow from the supply that the ledger shows, corrected by the error of that figure in this round.
    """
    next_opening_s = state.spec.opened_at_s + state.spec.settings.period_s
    present = _find_present_sensors(state, now_s)
    job_count = float(_count_jobs(state, read_ledger_options(state, present, next_opening_s), present))
    arrived = state.sensors.has_arrived.nonzero()[0]
    actual_count = _count_jobs(state, sensors.first_options, arrived)
    error = actual_count - _count_jobs(state, sensors.affordable, arrived)
    job_count = min(job_count + min(error, UNRECORDED_SUPPLY_FRACTION * error), max(job_count, actual_count))
    sustainable_count = job_count - DECLINE_ROUND_COUNT * max(actual_count - job_count, 0)
    # The first round can end before the sensors that wake last have ever reported.
    is_cut_short = state.statistics.round_number == 1
    reachable_count = max(
        _estimate_updates(state, job_count, REACHABLE_SIGMA_COUNT), state.accepted_count * is_cut_short
    )
    sustainable_count = _estimate_updates(
        state, SUSTAINABLE_FRACTION * sustainable_count, SUSTAINABLE_SIGMA_COUNT
    )
    if job_count < actual_count and state.spec.quorum < state.spec.settings.quorum:
        sustainable_count = min(sustainable_count, state.accepted_count)
    return reachable_count, sustainable_count


def _find_present_sensors(state: RoundState, now_s: float) -> Indexes:
    """Return the sensors that checked in, and those that may only have woken after the round closed."""
    may_wake_later = state.sensors.is_known & (not state.has_window_ended(now_s))
    return (state.sensors.has_arrived | may_wake_later).nonzero()[0]


def _estimate_updates(state: RoundState, job_count: float, sigma_count: float) -> float:
    survival = state.statistics.survival
    rate = min(survival.upload * survival.gateway, survival.local, 1.0)
    update_count = max(job_count, 0) * rate
    return max(update_count - sigma_count * math.sqrt(update_count * (1 - rate)), 0.0)


def _count_jobs(state: RoundState, options: OptionTable, sensors: Indexes) -> int:
    """Count the jobs that `sensors` could finish in an empty round."""
    sensors = sensors[sensors < options.row_count]
    opened_at_s, windows_s = state.spec.opened_at_s, state.statistics.wake_windows_s
    ready_at_s = opened_at_s + min(windows_s, default=0.0) * hash_to_unit_interval(sensors, 0)
    pool = options.build_pool(state, sensors, ready_at_s, np.ones(len(sensors)))
    queues = Queues(state.fleet.gateways.copy_without_jobs())
    ranking = Ranking(pool, queues, opened_at_s, state.limit_at_s, state.statistics.survival.upload)
    return int(np.count_nonzero(np.minimum(*ranking.finish_times) <= state.limit_at_s))

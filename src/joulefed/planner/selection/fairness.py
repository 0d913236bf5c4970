"""Chooses the sensors that go first: those with new observations, and those that have waited longest."""

import math

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval, rank_within_groups
from joulefed.planner.estimates.arrivals import KNOWN_ROUND_COUNT
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.options import Options
from joulefed.planner.types import Floats, Indexes, Mask

# Overdue sensors are spread over this many rounds. One that was served more recently is among the fastest.
CATCH_UP_ROUND_COUNT = 3
MAX_OBSERVATION_FRACTION = 0.04  # Of the sensors: at most so many go first for a new observation.
MAX_AIRTIME_S = 10.0  # A longer upload would stall the local jobs that share its channel.
# A farm that has not trained for so many rounds is called into the next ones, and so many of its sensors go
# first. The called farms are at most this fraction of the cohort.
MAX_FARM_WAIT_ROUND_COUNT = 32
CALLED_SENSOR_COUNT = 8
MAX_CALLED_FRACTION = 0.25


def choose_overdue_sensors(state: RoundState) -> Indexes:
    """Return the sensors that go first, at the lowest steady rate that serves all within a cycle.

    Each must be expected to afford a job that finishes by the time that the last round closed.
    """
    ledger, reports = state.ledger, state.ledger.reports
    waits = ledger.round_number - reports.served_round_number
    is_new = reports.observation_tag != reports.served_observation_tag
    is_known = state.arrivals.table.is_known & (reports.relay >= 0)
    sensors: Indexes = (is_known & (is_new | (waits >= CATCH_UP_ROUND_COUNT))).nonzero()[0]
    waits = waits[sensors]
    is_new = is_new[sensors]
    slack_s = _estimate_slack(state, sensors)
    rows = (slack_s > 0).nonzero()[0]

    # Earliest deadline first: the k longest-waiting sensors need k updates before the k-th one's cycle ends.
    due_counts = np.bincount(np.maximum(CYCLE_ROUND_COUNT - waits[rows], CATCH_UP_ROUND_COUNT)).cumsum()
    update_count = (due_counts[1:] / np.arange(1, len(due_counts))).max(initial=0.0)
    job_count = update_count / DEFAULT_SUCCESS_RATE

    priorities = waits[rows] + hash_to_unit_interval(sensors[rows], state.salt + 3)
    rows = rows[(-priorities - CYCLE_ROUND_COUNT * is_new[rows]).argsort()]
    # A round that closes within the wake window reaches only the sensors that wake early enough.
    probabilities = np.minimum(slack_s[rows] / max(state.arrivals.window_s, 1e-9), 1.0)
    new_count = min((probabilities * is_new[rows]).sum(), 1 + MAX_OBSERVATION_FRACTION * is_known.sum())
    dither = hash_to_unit_interval(np.zeros(1, np.int64), state.salt + 4)[0]
    is_chosen = probabilities.cumsum() - dither * probabilities < max(job_count, new_count)
    if state.spec.cohort:
        farms = ledger.sensors.farm[sensors[rows]]
        is_called = _count_farm_waits(state)[farms] > MAX_FARM_WAIT_ROUND_COUNT
        is_chosen |= is_called & (rank_within_groups(farms, -slack_s[rows]) < CALLED_SENSOR_COUNT)
    return np.asarray(sensors[rows[is_chosen]])


def choose_overdue_farms(state: RoundState) -> Mask:
    """Return, by farm, which must take part in the next round: they could train, and have long not done so.

    A small farm's sensors often wake too late for a short round, so its turns in the cohort may not suffice.
    """
    ledger, reports = state.ledger, state.ledger.reports
    waits = _count_farm_waits(state)
    waits[ledger.sensors.farm[ledger.jobs.phase == JobPhase.ACCEPTED.value]] = 0
    is_recent = (reports.seen_round_number >= ledger.round_number - KNOWN_ROUND_COUNT) & (reports.relay >= 0)
    sensors = (is_recent & (waits >= MAX_FARM_WAIT_ROUND_COUNT)[ledger.sensors.farm]).nonzero()[0]
    farms = np.unique(ledger.sensors.farm[sensors[_estimate_slack(state, sensors) > 0]])
    assert state.spec.cohort
    max_count = math.ceil(MAX_CALLED_FRACTION * state.spec.cohort.fraction * len(waits))
    priorities = waits[farms] * hash_to_unit_interval(farms, state.salt + 7)
    is_overdue = np.zeros(len(waits), bool)
    is_overdue[farms[(-priorities).argsort()[:max_count]]] = True
    return is_overdue


def _count_farm_waits(state: RoundState) -> Indexes:
    """Return, by farm, the rounds since its last update in a published version."""
    ledger = state.ledger
    served = np.zeros(ledger.farms.row_count, np.int32)
    np.maximum.at(served, ledger.sensors.farm, ledger.reports.served_round_number)
    return np.asarray(ledger.round_number - served)


def _estimate_slack(state: RoundState, sensors: Indexes) -> Floats:
    """Return how late each of `sensors` may wake for a job that ends by the last round's close, or 0."""
    if (close_s := state.statistics.close_delay_s) is None:
        return np.zeros(len(sensors))
    balances = state.ledger.get_balances(sensors, state.opened_at_s)
    state.predictor.predict_balances(balances, slice(None), state.opened_at_s)
    options = Options(state, balances, state.opened_at_s)
    gateways = options.select_home(options.gateways)
    airtime_s = options.select_home(options.offload_airtime_s)
    offload_s = airtime_s + state.job_cpu_s[gateways]
    offload_s[airtime_s >= MAX_AIRTIME_S] = np.inf
    local_s = options.local_airtime_s + options.train_s
    slack_s = close_s - state.history.gateways.latency_s[gateways] - np.minimum(offload_s, local_s)
    return np.where(options.is_last_resort, 0.0, slack_s.clip(0))

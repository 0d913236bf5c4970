"""Chooses the sensors that go first: those with new observations, and those that have waited longest."""

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.options import Options
from joulefed.planner.types import Indexes

# Overdue sensors are spread over this many rounds. One that was served more recently is among the fastest.
CATCH_UP_ROUND_COUNT = 3
MAX_OBSERVATION_FRACTION = 0.04  # Of the sensors: at most so many go first for a new observation.
MAX_AIRTIME_S = 10.0  # A longer upload would stall the local jobs that share its channel.


def choose_overdue_sensors(state: RoundState) -> Indexes:
    """Return the sensors that go first, at the lowest steady rate that serves all within a cycle.

    Each must be expected to afford a job that finishes by the time that the last round closed.
    """
    table, reports = state.ledger.gateways, state.ledger.reports
    waits = state.ledger.round_number - reports.served_round_number
    is_new = reports.observation_tag != reports.served_observation_tag
    is_known = state.arrivals.table.is_known & (reports.relay >= 0)
    sensors: Indexes = (is_known & (is_new | (waits >= CATCH_UP_ROUND_COUNT))).nonzero()[0]
    if (close_s := state.statistics.close_delay_s) is None:
        return sensors[:0]
    balances, waits, is_new = (
        state.ledger.get_balances(sensors, state.opened_at_s),
        waits[sensors],
        is_new[sensors],
    )
    state.predictor.predict_balances(balances, slice(None), state.opened_at_s)
    options = Options(state, balances, state.opened_at_s)
    gateways = options.select_home(options.gateways)
    airtime_s = options.select_home(options.offload_airtime_s)
    offload_s = np.where(airtime_s < MAX_AIRTIME_S, airtime_s + table.job_cpu_s[gateways], np.inf)
    local_s = options.local_airtime_s + options.train_s
    slack_s = close_s - state.history.gateways.latency_s[gateways] - np.minimum(offload_s, local_s)
    rows = ((slack_s > 0) & ~options.is_last_resort).nonzero()[0]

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
    rows = rows[probabilities.cumsum() - dither * probabilities < max(job_count, new_count)]
    return np.asarray(sensors[rows])

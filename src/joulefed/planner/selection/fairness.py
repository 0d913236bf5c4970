"""Chooses the sensors that go first: those with new observations, and those that have waited longest."""

import numpy as np

from joulefed.planner.arrays import find_group_starts, hash_to_unit_interval, sum_preceding
from joulefed.planner.estimates.history import CYCLE_ROUND_COUNT, DEFAULT_SUCCESS_RATE
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.selection.options import Options
from joulefed.planner.types import Indexes

# Overdue sensors are spread over this many rounds. One that was served more recently is among the fastest.
CATCH_UP_ROUND_COUNT = 3
MAX_OBSERVATION_FRACTION = 0.04  # Of the sensors: at most so many go first for a new observation.
MAX_AIRTIME_S = 10.0  # A longer upload would stall the local jobs that share its channel.


def choose_overdue_sensors(state: RoundState, options: Options) -> Indexes:
    """Return the sensors that go first, at the lowest steady rate that serves all within a cycle.

    `options` are those that the last reports allow. A job must finish by the time that the last round closed.
    """
    table, statistics, reports = state.ledger.gateways, state.statistics, state.ledger.reports
    if (close_s := statistics.close_delay_s) is None:
        return options.sensors[:0]
    gateways = options.select_home(options.gateways)
    airtime_s = options.select_home(options.offload_airtime_s)
    offload_s = np.where(airtime_s < MAX_AIRTIME_S, airtime_s + table.job_cpu_s[gateways], np.inf)
    local_s = options.local_airtime_s + options.train_s
    slack_s = close_s - state.history.gateways.latency_s[gateways] - np.minimum(offload_s, local_s)
    waits = state.ledger.round_number - reports.served_round_number[options.sensors]
    is_new = reports.observation_tag[options.sensors] != reports.served_observation_tag[options.sensors]
    rows = ((slack_s > 0) & ~options.is_last_resort & (is_new | (waits >= CATCH_UP_ROUND_COUNT))).nonzero()[0]

    # Earliest deadline first: the k longest-waiting sensors need k updates before the k-th one's cycle ends.
    due_counts = np.bincount(np.maximum(CYCLE_ROUND_COUNT - waits[rows], CATCH_UP_ROUND_COUNT)).cumsum()
    update_count = (due_counts[1:] / np.arange(1, len(due_counts))).max(initial=0.0)
    job_count = update_count / DEFAULT_SUCCESS_RATE

    priorities = waits[rows] + hash_to_unit_interval(options.sensors[rows], state.salt + 3)
    rows = rows[(-priorities - CYCLE_ROUND_COUNT * is_new[rows]).argsort()]
    # A round that closes within the wake window reaches only the sensors that wake early enough.
    probabilities = np.minimum(slack_s[rows] / max(state.arrivals.window_s, 1e-9), 1.0)
    new_count = min((probabilities * is_new[rows]).sum(), 1 + MAX_OBSERVATION_FRACTION * len(options.sensors))
    dither = hash_to_unit_interval(np.zeros(1, np.int64), state.salt + 4)[0]
    count = np.count_nonzero(probabilities.cumsum() - dither * probabilities < max(job_count, new_count))

    order = gateways[rows[:count]].argsort(kind="stable")
    rows, offload_counts = rows[order], probabilities[order]
    offload_counts *= offload_s[rows] < local_s[rows]
    starts = find_group_starts(gateways[rows])
    airtime_s = offload_counts * np.minimum(airtime_s[rows], MAX_AIRTIME_S)
    fits = sum_preceding(airtime_s, starts) <= slack_s[rows]
    fits &= sum_preceding(offload_counts, starts) <= table.capacity[gateways[rows]]
    sensors: Indexes = options.sensors[rows[fits | (offload_counts == 0)]]
    return sensors

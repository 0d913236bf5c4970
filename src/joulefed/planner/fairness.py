"""Chooses the sensors that go first because they have waited longest."""

import numpy as np

from joulefed.planner.arrays import find_group_starts, hash_to_unit_interval, sum_preceding
from joulefed.planner.forecast.option_table import OptionTable
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Indexes, Mask

CYCLE_ROUND_COUNT = 90  # Every sensor should have an update applied within this many rounds.
MIN_WAIT_ROUND_COUNT = 3  # A sensor that was served more recently is probably among the fastest.
CATCH_UP_ROUND_COUNT = 3  # Overdue sensors are spread over this many rounds.
MAX_SHARE = 0.5  # Of a gateway's airtime and capacity.
MAX_AIRTIME_S = 10.0  # A longer upload would stall the local jobs that share its channel.


def choose_overdue_sensors(state: RoundState, options: OptionTable) -> Indexes:
    """Return each gateway's longest-waiting sensors, at the lowest steady rate that serves all in time."""
    table, statistics = state.fleet.gateways, state.statistics
    if statistics.close_delay_s is None:
        return np.empty(0, np.int64)
    horizon_s = statistics.close_delay_s - table.job_cpu_s - table.latency_s
    waits = statistics.round_number - state.history.served_round_number
    is_waiting = (waits >= MIN_WAIT_ROUND_COUNT) & (
        options.offload_airtime_s < np.minimum(horizon_s, MAX_AIRTIME_S)[options.gateway]
    )
    sensors = is_waiting.nonzero()[0]
    tie_breaks = hash_to_unit_interval(sensors, state.salt + 3)
    sensors = sensors[(options.gateway[sensors] + 1 / (waits[sensors] + tie_breaks)).argsort()]
    gateways, airtime_s = options.gateway[sensors], options.offload_airtime_s[sensors]
    starts = find_group_starts(gateways)

    # Earliest deadline first: the k longest-waiting sensors need k jobs before the k-th one's cycle ends.
    remaining_counts = np.maximum(CYCLE_ROUND_COUNT - waits[sensors], CATCH_UP_ROUND_COUNT)
    rates = np.zeros(table.row_count)
    np.maximum.at(rates, gateways, (np.arange(len(sensors)) - starts + 1) / remaining_counts)
    rates = np.minimum(rates / statistics.survival.upload, MAX_SHARE * table.capacity)

    # A round that closes within the wake window reaches only the sensors that wake early enough.
    window_s = max(state.arrivals.learned_window_s or 0.0, 1e-9)
    probabilities = np.minimum((horizon_s[gateways] - airtime_s) / window_s, 1.0)
    dither = hash_to_unit_interval(gateways, state.salt + 4) * probabilities
    is_due: Mask = sum_preceding(probabilities, starts) + dither < rates[gateways]
    is_due &= sum_preceding(probabilities * airtime_s, starts) < MAX_SHARE * horizon_s[gateways]
    return sensors[is_due]

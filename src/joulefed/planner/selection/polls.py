"""When a sensor without a job polls again.

A sensor polls shortly before its gateway would start its upload. The polls thus form a priority queue that
needs no way to wake a sensor: if the round lasts longer than predicted, the best sensors arrive as gateways
become idle.
"""

import numpy as np

from joulefed.planner.arrays import find_row_minimums, hash_to_unit_interval
from joulefed.planner.estimates.round_state import FORECAST_FRACTION, MIN_INTERVAL_S, RoundState
from joulefed.planner.selection.forecast import Forecast, Verdict
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.tally import compute_horizons
from joulefed.planner.types import Floats

OFFLOAD_WAIT_FRACTION = 0.7  # Of the time until the sensor's turn, which losses bring forward.
LOCAL_WAIT_FRACTION = 0.4  # Of the job's duration plus its lateness.


def estimate_waits(forecast: Forecast, verdict: Verdict, offload_s: Floats, now_s: float) -> Floats:
    """Return the time until each sensor would be worth a job. `offload_s` excludes queueing."""
    end_at_s = forecast.target.end_at_s
    # A job above the price is needed only if the round outlasts the target.
    local_at_s = np.maximum(verdict.local_at_s, np.where(verdict.is_local_cheap, now_s, end_at_s))
    offload_at_s = np.maximum(verdict.offload_at_s, np.where(verdict.is_offload_cheap, now_s, end_at_s))
    turn_s = find_row_minimums(offload_at_s - offload_s) - now_s
    local_wait_s = LOCAL_WAIT_FRACTION * (np.maximum(local_at_s - end_at_s, 0) + (local_at_s - now_s))
    wait_s: Floats = np.minimum(OFFLOAD_WAIT_FRACTION * turn_s - MIN_INTERVAL_S, local_wait_s)
    return wait_s


def schedule_polls(
    state: RoundState, options: Options, poll_at_s: Floats, latest_at_s: float, asked_at_s: Floats
) -> Floats:
    """Return each sensor's next poll time: infinity only if no job could start then and finish in time.

    The forecast asks for `poll_at_s`, and for a poll soon after `latest_at_s` in any case. Whatever those
    are, a sensor polls within two thirds of the time that it has left to start a job when it asks at
    `asked_at_s`.
    """
    opened_at_s, spreads = state.spec.opened_at_s, hash_to_unit_interval(options.sensors, state.salt + 5)
    poll_at_s = np.fmin(poll_at_s, opened_at_s + (latest_at_s - opened_at_s) * (1 + spreads / 2))
    horizon_s = opened_at_s + compute_horizons(state, options.duration_s) - asked_at_s
    poll_at_s = np.fmin(poll_at_s, asked_at_s + horizon_s * FORECAST_FRACTION * (1 + spreads))
    interval_s = state.compute_min_interval(float(asked_at_s.min(initial=state.limit_at_s)))
    poll_at_s = state.round_to_steps(np.maximum(poll_at_s, asked_at_s + interval_s))
    return np.where(poll_at_s + options.duration_s <= state.limit_at_s, poll_at_s, np.inf)

"""When a sensor without a job polls again."""

import numpy as np

from joulefed.planner.arrays import hash_to_unit_interval
from joulefed.planner.forecast.target import Target
from joulefed.planner.greedy import FinishTimes
from joulefed.planner.options import Options
from joulefed.planner.round_state import RoundState
from joulefed.planner.types import Floats

MIN_POLL_INTERVAL_S = 1.5
MIN_POLL_FRACTION = 0.08  # Of the elapsed time.
OFFLOAD_WAIT_FRACTION = 0.7  # Of the time until the sensor's turn, which losses bring forward.
OFFLOAD_LEAD_S = 1.5
LOCAL_DURATION_FRACTION = 0.3
LOCAL_LATENESS_FRACTION = 0.5
LAST_POLL_SLACK = 1.25  # The last poll leaves this multiple of the job's duration before the round closes.
UNREACHABLE_BACKOFF_FACTOR = 2.0


def schedule_polls(
    state: RoundState, options: Options, times: FinishTimes, target: Target, now_s: float
) -> Floats:
    """Return each sensor's next poll time; infinity if the round will not need it.

    A sensor polls just before its gateway would start its upload. The polls then form a priority queue: if
    the round lasts longer than predicted, the best remaining sensors arrive as the gateways become idle.
    """
    table, opened_at_s = state.fleet.gateways, state.spec.opened_at_s
    offload_s = (options.offload_airtime_s + (table.job_cpu_s + table.latency_s)[options.gateways]).min(
        axis=1
    )
    local_s = options.local_airtime_s + options.train_s
    elapsed_s = state.get_elapsed_time(now_s)
    spread = 1 + hash_to_unit_interval(options.sensors, state.salt + 5) / 2
    if target.is_reachable:
        turn_wait_s = times.offload_at_s - np.minimum(offload_s, state.spec.settings.period_s) - now_s
        lateness_s = np.maximum(times.local_at_s - target.at_s, 0)
        wait_s = np.minimum(
            OFFLOAD_WAIT_FRACTION * turn_wait_s - OFFLOAD_LEAD_S,
            LOCAL_DURATION_FRACTION * local_s + LOCAL_LATENESS_FRACTION * lateness_s,
        )
        # The forecast can be wrong about the sensors ahead, so every wait ends soon after the target.
        wait_s = np.minimum(wait_s, (target.at_s - opened_at_s) * (spread + 0.1) - elapsed_s)
    else:
        remaining_s = state.arrivals.estimate_remaining_window(elapsed_s)
        wait_s = max(remaining_s, UNREACHABLE_BACKOFF_FACTOR * elapsed_s) * spread

    shortest_s = np.minimum(offload_s, local_s)
    min_wait_s = max(MIN_POLL_INTERVAL_S, MIN_POLL_FRACTION * elapsed_s)
    remaining_s = state.limit_at_s - now_s
    wait_s = np.maximum(np.minimum(wait_s, (remaining_s - LAST_POLL_SLACK * shortest_s) / 2), min_wait_s)
    is_standby = (wait_s + shortest_s <= remaining_s) & (np.minimum(*times) <= target.standby_until_s)
    return np.where(is_standby, now_s + wait_s, np.inf)

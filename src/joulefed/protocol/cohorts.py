"""Which gateways take part in a round from its opening. Gateways, the planner and the simulator share this.

Each farm has a fixed *position* on a ring of length 1. A round's *cohort* is an arc of it, and the next
round's arc follows on. A gateway outside the arc is on *standby*: it sends nothing until the round has ended,
or until its time to join a round that has not. That needs no message, so it also works when the chosen
farms, or the owners, have failed. The functions take floats, or arrays of them.
"""

import math
from functools import lru_cache

import numpy as np
from blake3 import blake3
from numpy.typing import ArrayLike, NDArray

from joulefed.protocol.messages import Cohort

# After the round's end. The version goes out first, and most sensors have woken by then.
STANDBY_REPORT_DELAY_S = 30.0
STANDBY_REPORT_SPREAD_S = 60.0
STANDBY_REPORT_GROUP_COUNT = 10  # Reports that arrive together share a commit.
MAX_STANDBY_REPORT_FRACTION = 0.45  # Of the time until the next round, whose announcement may take half.
STANDBY_FETCH_SPREAD_S = 10.0  # After the opening, for the requests that wait for the round's version.


@lru_cache(maxsize=2**16)
def compute_farm_position(farm_id: str) -> float:
    """Return a number in [0, 1), from other bits of the id's digest than those that give its partition."""
    return int.from_bytes(blake3(farm_id.encode()).digest(12)[8:], "little") / 2**32


def find_standby(cohort: Cohort, positions: ArrayLike) -> NDArray[np.bool_]:
    """Return which of `positions` are outside `cohort`. NaN stands for a gateway that never stands by."""
    return np.asarray(_measure_distances(cohort, positions) >= cohort.fraction)


def find_next_start(cohort: Cohort) -> float:
    return (cohort.start + cohort.fraction) % 1.0


def compute_join_leads(cohort: Cohort, positions: ArrayLike) -> NDArray[np.float64]:
    """Return how long before the deadline each standby gateway joins. The arc grows exponentially."""
    progress = 1 - np.log(_measure_distances(cohort, positions)) / math.log(cohort.fraction)
    return np.asarray(
        cohort.first_join_lead_s + progress * (cohort.last_join_lead_s - cohort.first_join_lead_s)
    )


def compute_report_delays(positions: ArrayLike, idle_s: float) -> NDArray[np.float64]:
    """Return how long after a round's end each standby gateway reports. No round opens for `idle_s`."""
    longest_s = STANDBY_REPORT_DELAY_S + STANDBY_REPORT_SPREAD_S
    scale = min(MAX_STANDBY_REPORT_FRACTION * max(idle_s, 0.0) / longest_s, 1.0)
    fractions = np.floor(STANDBY_REPORT_GROUP_COUNT * np.asarray(positions)) / STANDBY_REPORT_GROUP_COUNT
    return np.asarray(scale * (STANDBY_REPORT_DELAY_S + STANDBY_REPORT_SPREAD_S * fractions))


def _measure_distances(cohort: Cohort, positions: ArrayLike) -> NDArray[np.float64]:
    return np.asarray((np.asarray(positions) - cohort.start) % 1.0)

"""When a sensor sends its next request. Gateways, the planner and the simulator share these rules.

A gateway never holds a check-in until the coordinator answers, since the sensor would listen meanwhile. It
names a time to poll. Each function takes floats, or arrays of them.
"""

from typing import TypeVar, cast

import numpy as np
from numpy.typing import NDArray

SecondsT = TypeVar("SecondsT", float, NDArray[np.float64])

INITIAL_LATENCY_S = 0.5
LATENCY_DECAY = 0.25  # The weight of a sample below the estimate.
LATENCY_MARGIN = 1.1
MIN_POLL_DELAY_S = 0.1
OVERDUE_POLL_FRACTION = 0.5  # Of the time for which a decision has been outstanding.
MIN_RETRY_DELAY_S = 5.0
MAX_RETRY_DELAY_S = 120.0
MIN_RETRY_CHARGE = 0.25  # A lower charge lengthens the delay no further.
# RFC 7252 retransmits a lost datagram after 2 to 3 s. Each block of an upload restarts this timeout.
UPLOAD_IDLE_TIMEOUT_S = 4.0
# A sensor requests airtime this long, plus this fraction of its wait, before its booked turn. The channel
# then stays busy when earlier uploads end early, and local jobs can pass the offloads that still sleep.
REQUEST_LEAD_S = 2.0
REQUEST_LEAD_FRACTION = 0.15
MAX_DOWNLOAD_WAIT_S = 2 * REQUEST_LEAD_S  # Of a local job, behind the uploads that have reserved the channel.
# Airtime on an idle channel is otherwise lost, so there an upload ranks as this fraction of its airtime.
# The fraction rises to 1 at a backlog of REQUEST_LEAD_S.
IDLE_PRIORITY_SCALE = 0.65
MIN_HOLD_CHECK_INTERVAL_S = 4.5
DURATION_MARGIN = 1.25  # A job should start this multiple of its duration before the round closes.


def update_latency(latency_s: SecondsT, sample_s: SecondsT) -> SecondsT:
    """Return the new estimate of the time from sending check-ins to receiving their decisions.

    It follows the peaks, since an early poll costs a message and delays the job until the next poll. One
    sample, such as that of a failover, can only double it.
    """
    decayed_s = (1 - LATENCY_DECAY) * latency_s + LATENCY_DECAY * sample_s
    return cast(SecondsT, np.minimum(np.maximum(sample_s, decayed_s), 2 * latency_s + MIN_POLL_DELAY_S))


def choose_poll_time(send_at_s: SecondsT, latency_s: SecondsT, now_s: SecondsT) -> SecondsT:
    """Return when to poll for the decision on a report that the gateway sends by `send_at_s`."""
    overdue_delay_s = np.maximum(OVERDUE_POLL_FRACTION * (now_s - send_at_s), MIN_POLL_DELAY_S)
    return cast(SecondsT, np.maximum(send_at_s + LATENCY_MARGIN * latency_s, now_s + overdue_delay_s))


def increase_retry_delay(delay_s: SecondsT, charge: SecondsT | float = 1.0) -> SecondsT:
    """Return the delay before repeating a request that failed. `delay_s` is the last delay, or 0.

    After an unanswered check-in, whose listening is costly, `charge` is the stored fraction of `storage_j`.
    """
    limit_s = MAX_RETRY_DELAY_S / np.clip(charge, MIN_RETRY_CHARGE, 1) ** 2
    return cast(SecondsT, np.clip(2 * delay_s, MIN_RETRY_DELAY_S, limit_s))


def compute_upload_timeout(airtime_s: SecondsT) -> SecondsT:
    """Return the time from the start of a reservation until its upload, if silent, counts as lost."""
    return 1.5 * airtime_s + UPLOAD_IDLE_TIMEOUT_S


def compute_hold_check_interval(elapsed_s: SecondsT) -> SecondsT:
    """Return how soon a gateway reports again, so that a wrong forecast holds its batch at most that long."""
    return cast(SecondsT, np.maximum(elapsed_s / 2, MIN_HOLD_CHECK_INTERVAL_S))

"""What each generated gateway observes. Times are on the monotonic clock, which all processes share."""

import math
from array import array
from dataclasses import dataclass, field
from functools import partial

import numpy as np


@dataclass(slots=True)
class RoundRecord:
    """From the round's preparation until the gateway holds the version."""

    # Flat rows of (sent, answered, item count): of each report with check-ins, and of each saved batch.
    report_rows: array = field(default_factory=partial(array, "d"))
    batch_rows: array = field(default_factory=partial(array, "d"))
    link_busy_times_s: array = field(default_factory=partial(array, "d"))  # Flat rows of (start, end).
    version_fetched_at_s: float = math.nan  # It stays NaN if the gateway was off.
    version_bytes: int = 0  # Of the replies to its fetches, without headers.
    late_update_count: int = 0
    report_count: int = 0
    batch_count: int = 0
    job_count: int = 0
    offer_count: int = 0
    early_offer_count: int = 0  # Received before the opening.
    hand_over_count: int = 0
    connection_attempt_count: int = 0  # Of streams.
    handshake_count: int = 0  # Those attempts that succeeded.
    connected_at_s: float = math.nan  # The first of them.
    is_announced: bool = False  # Whether the gateway knew of the round before its opening.
    lag_s: float = 0.0  # The longest delay of a timer.
    backhaul_bps: float = 0.0
    sensor_count: int = 0

    @property
    def update_count(self) -> int:
        return int(sum(self.batch_rows[2::3]))

    def shift_times(self, offset_s: float) -> None:
        self.version_fetched_at_s += offset_s
        self.connected_at_s += offset_s
        np.asarray(self.link_busy_times_s)[:] += offset_s
        for rows in (self.report_rows, self.batch_rows):
            np.asarray(rows).reshape(-1, 3)[:, :2] += offset_s


@dataclass(slots=True)
class PeriodTraffic:
    """With the requests that follow the round. Bytes include headers and handshakes."""

    sent_bytes: int = 0
    received_bytes: int = 0
    repeated_bytes: int = 0  # Of further attempts, before compression and without headers.
    report_count: int = 0
    batch_count: int = 0

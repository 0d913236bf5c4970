"""The cluster clock: scaled seconds since the cluster was created, continuous across failovers."""

import math
import time

from joulefed.clock import Clock
from joulefed.coordinator.log.records import RoundEntry

MAX_SWAP_LATENCY_S = 1.0


class ClusterClock(Clock):
    """Runs on the local monotonic clock from the newest value of `round`.

    That value's age, when it is first seen, is estimated by the wall clock and by this clock's previous time.
    The lower estimate counts, because a watch normally delivers the value at once. An estimate that the last
    linearizable operation contradicts is ignored, so skew between replicas barely affects a running worker.
    """

    stepped_at_s = math.inf  # Its start or last step. An interval that begins earlier may be misstated.

    def synchronize_with(self, entry: RoundEntry, max_age_s: float = math.inf) -> None:
        """Adopt the time of `entry`, which did not yet exist `max_age_s` real seconds ago."""
        ages_s = [time.time() - entry.written_unix_s]
        if max_age_s < math.inf:
            ages_s.append((self.get_time() - entry.written_at_s) / self.time_scale)
        limit_s = max_age_s + MAX_SWAP_LATENCY_S
        age_s = min(
            (max(age_s, 0.0) for age_s in ages_s if -MAX_SWAP_LATENCY_S <= age_s <= limit_s), default=0.0
        )
        offset_s = entry.written_at_s + (age_s - time.monotonic()) * self.time_scale
        step_s, self._offset_s = abs(offset_s - self._offset_s) / self.time_scale, offset_s
        if max_age_s == math.inf or step_s > MAX_SWAP_LATENCY_S:
            self.stepped_at_s = self.get_time()

"""The cluster clock: scaled seconds since the cluster was created, continuous across failovers."""

import math
import time

import msgspec

from joulefed.clock import Clock
from joulefed.coordinator.log.records import RoundEntry
from joulefed.coordinator.state.takeover import LIVENESS_KEY_PREFIX

MAX_SWAP_LATENCY_S = 1.0
MAX_SLOW_SWAP_S = 10.0  # If both estimates of an age agree. A wrong one ends with the leader's next time.
# The leader's time in milliseconds. It has the form of a liveness record of no replica, which readers ignore.
LEADER_TIME_KEY = f"{LIVENESS_KEY_PREFIX}leader-time/"


class ClusterClock(Clock):
    """Runs on the local monotonic clock from the newest value of `round`.

    That value's age, when it is first seen, is estimated by the wall clock and by this clock's previous time.
    The lower estimate counts, because a watch normally delivers the value at once. An estimate that the last
    linearizable operation contradicts is ignored, so skew between replicas barely affects a running worker.

    A worker that has just started or reconnected has no such bound. Until `round` next changes, it follows
    the time that the leader writes with each liveness record.
    """

    stepped_at_s = math.inf  # Its start or last step. An interval that begins earlier may be misstated.
    is_estimated = True  # Its error may exceed that of a few swaps.

    def synchronize_with(self, entry: RoundEntry, max_age_s: float = math.inf) -> None:
        """Adopt the time of `entry`, which did not yet exist `max_age_s` real seconds ago."""
        ages_s = [time.time() - entry.written_unix_s]
        if max_age_s < math.inf:
            ages_s.append((self.get_time() - entry.written_at_s) / self.time_scale)
        limit_s = max_age_s + MAX_SWAP_LATENCY_S
        # A swap that takes seconds to commit makes the value older than any read can show.
        if len(ages_s) > 1 and abs(ages_s[0] - ages_s[1]) <= MAX_SWAP_LATENCY_S:
            limit_s = max_age_s + MAX_SLOW_SWAP_S
        age_s = min(
            (max(age_s, 0.0) for age_s in ages_s if -MAX_SWAP_LATENCY_S <= age_s <= limit_s), default=0.0
        )
        offset_s = entry.written_at_s + (age_s - time.monotonic()) * self.time_scale
        step_s, self._offset_s = abs(offset_s - self._offset_s) / self.time_scale, offset_s
        if max_age_s == math.inf or step_s > MAX_SWAP_LATENCY_S:
            self.stepped_at_s = self.get_time()
        self.is_estimated = max_age_s == math.inf or age_s > MAX_SWAP_LATENCY_S

    def build_time_record(self) -> dict[str, bytes]:
        return {LEADER_TIME_KEY: msgspec.msgpack.encode([round(1000 * self.get_time())])}

    def follow_leader(self, record: bytes, max_age_s: float) -> None:
        """Adopt the time in `record`, which is at most `max_age_s` real seconds old, if this clock is off."""
        leader_s = msgspec.msgpack.decode(record, type=tuple[int])[0] / 1000
        ahead_s = self.get_time() - leader_s
        if not -MAX_SWAP_LATENCY_S <= ahead_s / self.time_scale <= max_age_s + MAX_SWAP_LATENCY_S:
            self._offset_s -= ahead_s
            self.stepped_at_s = leader_s

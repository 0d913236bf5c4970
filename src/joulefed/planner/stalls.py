"""Detects a stall of the partition itself, such as a failover, in which silence is no evidence of loss."""

import math

from joulefed.protocol.settings import RoundSettings

MIN_STALL_S = 1.0
MIN_MISSED_MESSAGE_COUNT = 20
RATE_AVERAGING_S = 3.0
RECOVERY_S = 6.0  # Gateways reconnect and resend their backlog within this time.
MAX_RECOVERY_FRACTION = 0.1  # Of a round, which must leave time to replace jobs that were really lost.


class StallDetector:
    def __init__(self, opened_at_s: float, settings: RoundSettings) -> None:
        self._contact_at_s = self._stalled_at_s = opened_at_s
        self._recovered_at_s = -math.inf
        self._min_stall_s = MIN_STALL_S + settings.batch_interval_s
        self._recovery_s = min(RECOVERY_S, MAX_RECOVERY_FRACTION * settings.close_after_s)
        self._recent_count = 0.0  # Messages, decayed exponentially to the last contact.

    def record_messages(self, message_count: int, now_s: float) -> None:
        if now_s >= self._recovered_at_s and self._is_stalled(now_s):
            self._stalled_at_s, self._recovered_at_s = self._contact_at_s, now_s + self._recovery_s
        self._recent_count *= math.exp(min(self._contact_at_s - now_s, 0.0) / RATE_AVERAGING_S)
        self._recent_count += message_count
        self._contact_at_s = now_s

    def is_recovering(self, now_s: float) -> bool:
        return self._stalled_at_s <= now_s < self._recovered_at_s

    def get_evidence_time(self, now_s: float) -> float:
        """Return the time up to which a message that has not arrived counts as missing."""
        if self.is_recovering(now_s):
            return self._stalled_at_s
        if self._is_stalled(now_s) and now_s < self._contact_at_s + 2 * self._recovery_s:
            return self._contact_at_s
        return now_s

    def _is_stalled(self, now_s: float) -> bool:
        silence_s = now_s - self._contact_at_s
        missed_count = self._recent_count * min(silence_s / RATE_AVERAGING_S, 1.0)
        return silence_s > self._min_stall_s and missed_count >= MIN_MISSED_MESSAGE_COUNT

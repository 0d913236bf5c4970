"""How much longer a standby waits for an owner because it is overloaded itself. No I/O.

A takeover costs a replay and moves thousands of gateways. If the standby's own event loop is late, the owner
is probably as busy, and the takeover would only add to the load (journal/upload-admission.md). The same
holds if its link is full, where one dropped packet delays a heartbeat or a probe.
"""

import math

HARMLESS_LAG_S = 0.25
HALF_LIFE_S = 10.0
DELAY_FACTOR = 20.0  # About the iterations of the event loop in one commit.
MAX_DELAY_S = 60.0
FULL_LINK_DELAY_S = 6.0
FULL_LINK_MEMORY_S = 120.0  # The version follows the uploads on the same link.


class LoopLag:
    """The peak of the event loop's recent delays. Times are monotonic real seconds."""

    def __init__(self) -> None:
        self._peak_s = 0.0
        self._peak_at_s = -math.inf
        self._link_full_at_s = -math.inf

    def record_full_link(self, now_s: float) -> None:
        self._link_full_at_s = now_s

    def record_lag(self, lag_s: float, now_s: float) -> None:
        """One long pause, as of a suspended machine, can at most triple the peak."""
        peak_s = self._get_peak(now_s)
        self._peak_s = max(peak_s, min(lag_s, max(3 * peak_s, HARMLESS_LAG_S)))
        self._peak_at_s = now_s

    def compute_takeover_delay(self, now_s: float) -> float:
        delay_s = min(DELAY_FACTOR * max(self._get_peak(now_s) - HARMLESS_LAG_S, 0.0), MAX_DELAY_S)
        return max(delay_s, FULL_LINK_DELAY_S * (now_s < self._link_full_at_s + FULL_LINK_MEMORY_S))

    def _get_peak(self, now_s: float) -> float:
        return self._peak_s * math.exp2((self._peak_at_s - now_s) / HALF_LIFE_S)

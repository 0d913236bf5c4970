"""How rarely gateways report while large batches wait for admission (journal/late-dense-rounds.md). No I/O.

Spare sensors poll once a round is late, and a gateway relays each poll at once. Those reports cost more CPU
than the batches that would end the round, and a further job's update would only queue behind them.

Times are monotonic real seconds.
"""

import math

MIN_BACKLOG_S = 1.0  # A shorter one is a burst.
MAX_REPORT_GAP_S = 5.0  # Below the time after which the planner takes a missed report for an outage.
MAX_RECORD_INTERVAL_S = 1.5  # A backlog that no partition has recorded for this long has ended.


class UploadBacklog:
    """Of all partitions in one process, which share its event loop."""

    def __init__(self) -> None:
        self._started_at_s = math.inf
        self._recorded_at_s = -math.inf

    def record_backlog(self, now_s: float) -> None:
        if now_s > self._recorded_at_s + MAX_RECORD_INTERVAL_S:
            self._started_at_s = now_s
        self._recorded_at_s = now_s

    def choose_report_gap(self, now_s: float) -> float:
        """A backlog is expected to last as long again."""
        duration_s = self._recorded_at_s - self._started_at_s
        if duration_s < MIN_BACKLOG_S or now_s > self._recorded_at_s + MAX_RECORD_INTERVAL_S:
            return 0.0
        return min(duration_s, MAX_REPORT_GAP_S)

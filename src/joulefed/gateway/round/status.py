"""The newest round that a gateway has heard of, with its durations as times on the gateway's clock."""

import math

from joulefed.protocol.messages import RoundStatus
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.settings import CLOSE_FRACTION

UNKNOWN_STATUS = RoundStatus(-1, RoundPhase.ABANDONED, 0, 0, 0.0, 0.0, 0.0, 0.0, 0.0)


class RoundView:
    """It is never stored, so a restarted gateway must ask again. An announced round counts as open."""

    def __init__(self) -> None:
        self.status = UNKNOWN_STATUS
        self.min_version = 0  # The highest version seen.
        self.opens_at_s = self.deadline_at_s = self.next_round_at_s = -math.inf

    def record_status(self, status: RoundStatus, now_s: float) -> None:
        """Keep `status` unless a newer one arrived first."""
        order, previous_order = ((item.round_id, item.revision) for item in (status, self.status))
        if order < previous_order:
            return
        if order > previous_order:
            self.opens_at_s = self.deadline_at_s = math.inf
        self.status = status
        self.min_version = max(self.min_version, status.version)
        # A message's delay only makes these times later, so the earliest is the most accurate.
        self.opens_at_s = min(self.opens_at_s, now_s + status.opening_after_s)
        self.deadline_at_s = min(self.deadline_at_s, now_s + status.deadline_after_s)
        self.next_round_at_s = now_s + status.next_round_after_s

    @property
    def close_at_s(self) -> float:
        """When a round that lacks its quorum closes."""
        return self.opens_at_s + CLOSE_FRACTION * (self.deadline_at_s - self.opens_at_s)

    def has_closed(self, round_id: int) -> bool:
        """Return whether the coordinator has stated that the round accepts no further update."""
        return round_id < self.status.round_id + (self.status.phase is not RoundPhase.OPEN)

    def is_open(self, round_id: int, now_s: float) -> bool:
        status = self.status
        return status.round_id == round_id and status.phase is RoundPhase.OPEN and now_s < self.deadline_at_s

"""When a standby worker takes over a partition. No I/O; times are monotonic real seconds."""

import math
from collections.abc import Sequence

from joulefed.coordinator.log.records import View, get_head_key
from joulefed.protocol.codec import rank_replicas

RANK_DELAY_FRACTION = 0.5  # Of the failover timeout: the second standby's additional wait.
RECOVERY_GRACE_FRACTION = 0.4  # Of the failover timeout: the owner's head start after a store outage.
REBALANCE_DELAY_S = 5.0
MID_ROUND_REBALANCE_DELAY_S = 120.0


class TakeoverPolicy:
    def __init__(self, name: str, replica_names: Sequence[str], partition: int, timeout_s: float) -> None:
        self._name = name
        self._ranking = rank_replicas(replica_names, partition)
        self._partition = partition
        self._timeout_s = timeout_s
        self._head_revision = -1
        self._unchanged_since_s = math.inf
        self._reachable_since_s = math.inf

    def record_failure(self) -> None:
        """Note that a store was unavailable, possibly to the owner too."""
        self._reachable_since_s = math.inf

    def schedule_takeover(self, view: View, time_s: float) -> float:
        """Return when to take over, if later reads show the same as the one that just returned `view`."""
        self._reachable_since_s = min(self._reachable_since_s, time_s)
        revision = view.revisions.get(get_head_key(self._partition), 0)
        if revision != self._head_revision:
            self._head_revision, self._unchanged_since_s = revision, time_s
        owner = view.heads[self._partition].owner or self._ranking[0]
        if owner == self._name:
            return time_s
        rank = [name for name in self._ranking if name != owner].index(self._name)
        due_s = rank * RANK_DELAY_FRACTION * self._timeout_s + max(
            self._unchanged_since_s + self._timeout_s,
            self._reachable_since_s + RECOVERY_GRACE_FRACTION * self._timeout_s,
        )
        if self._ranking[0] != self._name:
            return due_s
        rebalance_delay_s = REBALANCE_DELAY_S if view.round.has_ended else MID_ROUND_REBALANCE_DELAY_S
        return min(due_s, self._reachable_since_s + rebalance_delay_s)

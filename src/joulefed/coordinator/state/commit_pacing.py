"""The pace of a partition's commits. No I/O; times are monotonic real seconds."""

import math

MAX_CLUSTER_COMMITS_PER_S = 40  # A commit has a fixed CPU cost on every replica (journal/batching.md).
MIN_COMMIT_INTERVAL_S = 0.02
BURST_COMMIT_COUNT = 10


class CommitPacer:
    """A token bucket: one commit per interval on average, and a burst of commits after an idle period.

    Tokens arrive at whole intervals after `origin_s`. Pacers with the same origin are due together, so
    their swaps share a transaction.
    """

    def __init__(self, interval_s: float, partition_count: int, origin_s: float = 0.0) -> None:
        self._interval_s = max(interval_s, partition_count / MAX_CLUSTER_COMMITS_PER_S)
        self._origin_s = origin_s
        self._next_token_at_s = -math.inf
        self.due_at_s = -math.inf

    def record_commit(self, time_s: float) -> None:
        newest_token_at_s = time_s - (time_s - self._origin_s) % self._interval_s
        oldest_token_at_s = newest_token_at_s - (BURST_COMMIT_COUNT - 1) * self._interval_s
        self._next_token_at_s = max(self._next_token_at_s, oldest_token_at_s) + self._interval_s
        self.due_at_s = max(self._next_token_at_s, time_s + MIN_COMMIT_INTERVAL_S)

"""What a partition's owner does next, and the pace of its commits. No I/O.

`now_s` is on the cluster clock. Every other time is in monotonic real seconds.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

from joulefed.coordinator.log.records import View
from joulefed.coordinator.state import checkpoints
from joulefed.coordinator.state.partition import Partition
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.streams import GATHERING_S

MAX_OPENING_WAIT_S = 1.0
MAX_CLUSTER_COMMITS_PER_S = 40  # A commit has a fixed CPU cost on every replica (journal/batching.md).
MIN_COMMIT_INTERVAL_S = 0.02
BURST_COMMIT_COUNT = 10  # Of the whole cluster.
# After the close and after the publication, a queue of this many items waits while the version goes out.
MIN_POSTPONED_ITEM_COUNT = 2000
POSTPONEMENT_S = 2.0  # On the cluster clock.


class Action(Enum):
    END_ROUND = auto()
    ARCHIVE_ROUND = auto()
    CHECKPOINT = auto()
    IDLE_CHECKPOINT = auto()  # Nothing waits for it, so it may fail.
    OPEN_ROUND = auto()
    COMMIT_REQUESTS = auto()
    REFRESH_HEAD = auto()


class Wait(NamedTuple):
    """Nothing is due before `until_s`, unless the view or the queue changes."""

    until_s: float


class QueueLoad(NamedTuple):
    item_count: int = 0
    update_count: int = 0
    fills_segment: bool = False


class OwnerState(NamedTuple):
    partition: Partition
    view: View
    queue: QueueLoad
    commit_allowed_at_s: float
    refresh_due_at_s: float
    time_scale: float = 1.0
    exceeds_quota: bool = False
    checkpoint_allowed_at_s: float = -math.inf


class CommitPacer:
    """A token bucket: one commit per interval on average, and a burst of commits after an idle period.

    Tokens arrive at whole intervals after `origin_s`. Pacers with the same origin are due together, so
    their swaps share a transaction.
    """

    def __init__(self, interval_s: float, partition_count: int, origin_s: float = 0.0) -> None:
        self.interval_s = max(interval_s, partition_count / MAX_CLUSTER_COMMITS_PER_S)
        self._burst_count = max(BURST_COMMIT_COUNT // partition_count, 2)
        self._origin_s = origin_s
        self._next_token_at_s = -math.inf
        self.due_at_s = -math.inf

    def record_commit(self, time_s: float) -> None:
        newest_token_at_s = time_s - (time_s - self._origin_s) % self.interval_s
        oldest_token_at_s = newest_token_at_s - (self._burst_count - 1) * self.interval_s
        self._next_token_at_s = max(self._next_token_at_s, oldest_token_at_s) + self.interval_s
        self.due_at_s = max(self._next_token_at_s, time_s + MIN_COMMIT_INTERVAL_S)


def choose_commit_interval(partition_count: int) -> float:
    """Return an interval that leaves two replicas CPU for the third's load (journal/failover.md)."""
    return min(max(partition_count / 12, 0.3), 0.5)


def choose_next_action(state: OwnerState, now_s: float, time_s: float) -> Action | Wait:
    partition, view = state.partition, state.view
    is_behind = view.round.round_id > partition.position.round_id
    must_open = is_behind and view.round.phase is RoundPhase.OPEN
    if partition.is_round_active and (is_behind or view.round.has_ended):
        return Action.END_ROUND
    if partition.position.is_split_due(view.control):
        return Action.CHECKPOINT
    checkpoint_action, checkpoint_s = _schedule_checkpoint(state, must_open, now_s, time_s)
    if checkpoint_s <= time_s:
        return checkpoint_action
    if must_open:
        return Action.OPEN_ROUND
    opening_s = math.inf
    if view.round.has_ended and not view.is_suspended:
        opening_s = time_s + (view.round.next_open_at_s - now_s) / state.time_scale
    commit_s = _schedule_commit(state, opening_s, time_s)
    if now_s < view.round.opened_at_s - 2 * GATHERING_S:
        commit_s = max(commit_s, time_s + (view.round.written_at_s + GATHERING_S - now_s) / state.time_scale)
    if view.round.phase is not RoundPhase.OPEN and state.queue.item_count >= MIN_POSTPONED_ITEM_COUNT:
        commit_s = max(
            commit_s, time_s + (view.round.written_at_s + POSTPONEMENT_S - now_s) / state.time_scale
        )
    if commit_s <= time_s:
        return Action.COMMIT_REQUESTS
    if state.refresh_due_at_s <= time_s:
        return Action.REFRESH_HEAD
    return Wait(min(checkpoint_s, commit_s, state.refresh_due_at_s))


def count_missing_updates(view: View) -> float:
    """Return one partition's share of the updates that the quorum lacks; infinity if no round is open."""
    if view.round.phase is not RoundPhase.OPEN:
        return math.inf
    return sum(view.count_missing_updates().values()) / len(view.heads)


def is_commit_urgent(queue: QueueLoad, missing_update_count: float) -> bool:
    return queue.fills_segment or queue.update_count >= max(missing_update_count, 1)


def _schedule_checkpoint(
    state: OwnerState, must_open: bool, now_s: float, time_s: float
) -> tuple[Action, float]:
    partition = state.partition
    if partition.spec is None:
        due_s = checkpoints.schedule_idle_checkpoint(partition, state.view, state.exceeds_quota, now_s)
        delay_s = (due_s - now_s) / state.time_scale
        return Action.IDLE_CHECKPOINT, max(time_s + delay_s, state.checkpoint_allowed_at_s)
    action = Action.ARCHIVE_ROUND if checkpoints.can_defer_checkpoint(partition) else Action.CHECKPOINT
    if partition.is_round_active:
        return action, math.inf
    due_s = now_s if must_open else state.view.round.written_at_s + checkpoints.CHECKPOINT_DELAY_S
    return action, time_s + (due_s - now_s) / state.time_scale


def _schedule_commit(state: OwnerState, opening_s: float, time_s: float) -> float:
    if state.queue.item_count == 0:
        return math.inf
    is_urgent = is_commit_urgent(state.queue, count_missing_updates(state.view))
    due_s = time_s if is_urgent else state.commit_allowed_at_s
    # Check-ins that race with the opening wait for it, which saves each sensor a poll.
    return max(due_s, opening_s + MAX_OPENING_WAIT_S) if opening_s <= time_s else due_s

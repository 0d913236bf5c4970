"""What a partition's owner does next. No I/O.

`now_s` is on the cluster clock. Every other time is in monotonic real seconds.
"""

import math
from enum import Enum, auto
from typing import NamedTuple

from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.partition import Partition
from joulefed.protocol.outcomes import RoundPhase

# Between reads of the view while the round is about to open, close or publish.
LEADER_POLL_INTERVAL_S = 0.03
FOLLOWER_POLL_INTERVAL_S = 0.08
LEADER_POLL_FRACTION = 0.1  # Of the round's age: a short round can pass its quorum between two heartbeats.
NEAR_QUORUM_FRACTION = 0.03
NEAR_QUORUM_COUNT = 100
MAX_OPENING_WAIT_S = 1.0
CHECKPOINT_DELAY_S = 20.0  # On the cluster clock; the gateways fetch the new version first.
MAX_IDLE_SEGMENT_COUNT = 2000


class Action(Enum):
    END_ROUND = auto()
    CHECKPOINT = auto()
    OPEN_ROUND = auto()
    COMMIT_REQUESTS = auto()
    SEND_HEARTBEAT = auto()
    READ_VIEW = auto()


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
    view_read_at_s: float
    queue: QueueLoad
    commit_allowed_at_s: float
    heartbeat_due_at_s: float
    time_scale: float = 1.0


def choose_next_action(state: OwnerState, now_s: float, time_s: float) -> Action | Wait:
    partition, view = state.partition, state.view
    is_behind = view.round.round_id > partition.position.round_id
    must_open = is_behind and view.round.phase is RoundPhase.OPEN
    if partition.is_round_active and (is_behind or view.round.has_ended):
        return Action.END_ROUND
    if _is_checkpoint_due(partition, must_open or now_s >= view.round.written_at_s + CHECKPOINT_DELAY_S):
        return Action.CHECKPOINT
    if must_open:
        return Action.OPEN_ROUND
    opening_s = math.inf
    if view.round.has_ended and not view.control.is_paused:
        opening_s = time_s + (view.round.next_open_at_s - now_s) / state.time_scale
    missing_count = count_missing_updates(view)
    due_times_s = {
        Action.COMMIT_REQUESTS: _schedule_commit(state, missing_count, opening_s, time_s),
        Action.SEND_HEARTBEAT: state.heartbeat_due_at_s,
        Action.READ_VIEW: _schedule_read(state, missing_count, opening_s, now_s),
    }
    due_actions = (action for action, due_s in due_times_s.items() if due_s <= time_s)
    return next(due_actions, None) or Wait(min(due_times_s.values()))


def count_missing_updates(view: View) -> float:
    """Return how many updates the open round lacks for its quorum; infinity if no round is open."""
    is_open = view.round.phase is RoundPhase.OPEN
    return view.round.quorum - view.sum_counts().update_count if is_open else math.inf


def is_commit_urgent(queue: QueueLoad, missing_update_count: float) -> bool:
    return queue.fills_segment or queue.update_count >= max(missing_update_count, 1)


def _is_checkpoint_due(partition: Partition, has_delay_ended: bool) -> bool:
    if partition.spec is None:
        return partition.segment_count >= MAX_IDLE_SEGMENT_COUNT
    return not partition.is_round_active and has_delay_ended


def _schedule_commit(state: OwnerState, missing_count: float, opening_s: float, time_s: float) -> float:
    if state.queue.item_count == 0:
        return math.inf
    due_s = time_s if is_commit_urgent(state.queue, missing_count) else state.commit_allowed_at_s
    # Check-ins that race with the opening wait for it, which saves each sensor a poll.
    return max(due_s, opening_s + MAX_OPENING_WAIT_S) if opening_s <= time_s else due_s


def _schedule_read(state: OwnerState, missing_count: float, opening_s: float, now_s: float) -> float:
    """Heartbeats refresh the view often enough, except around a change of the round's phase."""
    entry, is_leader = state.view.round, state.partition.index == 0
    poll_s = state.view_read_at_s + (LEADER_POLL_INTERVAL_S if is_leader else FOLLOWER_POLL_INTERVAL_S)
    if len(state.view.heads) > 1:
        near_count = min(NEAR_QUORUM_FRACTION * entry.quorum + NEAR_QUORUM_COUNT, entry.quorum - 1)
        if missing_count <= near_count or entry.phase is RoundPhase.CLOSED:
            return poll_s
        if is_leader and entry.phase is RoundPhase.OPEN:
            return poll_s + LEADER_POLL_FRACTION * max(now_s - entry.opened_at_s, 0.0) / state.time_scale
    return max(poll_s, opening_s)

"""When a partition's owner writes a checkpoint (journal/checkpoints.md). Times are on the cluster clock.

A checkpoint only shortens a replay: the segments hold the same facts in half the bytes. A small partition
writes one after each round. A large one *archives* the round with a segment, and writes a checkpoint every
few rounds. The partitions take turns, over the rounds and over the idle time after each.
"""

import math

from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.partition import Partition
from joulefed.coordinator.state.rounds import ANNOUNCEMENT_LEAD_S

MIN_LARGE_SENSOR_COUNT = 10_000  # A checkpoint then takes about 1.6 MB and 20 ms.
# The length of a replay, in rounds.
CHECKPOINT_ROUND_COUNT = 4
MAX_REPLAY_ROUND_COUNT = 6  # Reached only if the rounds leave no idle time.
DECLARATION_ROUND_COUNT = 4  # Of one declaration by every sensor.
MAX_IDLE_SEGMENT_COUNT = 2000
CHECKPOINT_DELAY_S = 20.0  # The gateways fetch the new version first.
ANNOUNCEMENT_MARGIN_S = 10.0  # No checkpoint starts later than this before an announcement.
PARTITION_SPACING_BITS = 1e9  # Of the link's time. Checkpoints of 170,000 sensors then take a fifth of it.


def compute_partition_spacing(view: View) -> float:
    return PARTITION_SPACING_BITS / view.round.settings.link_bps


def can_defer_checkpoint(partition: Partition) -> bool:
    """Return whether the ended round gets an archive instead of a checkpoint."""
    return _is_large(partition) and _measure_replay(partition) + 1 < MAX_REPLAY_ROUND_COUNT


def schedule_idle_checkpoint(partition: Partition, view: View, exceeds_quota: bool, now_s: float) -> float:
    """Return when a partition whose round is archived writes a checkpoint; infinity if it writes none."""
    has_many_segments = partition.segment_count >= MAX_IDLE_SEGMENT_COUNT
    if not _is_large(partition):
        return -math.inf if has_many_segments else math.inf
    is_turn = (partition.position.round_id + partition.index) % CHECKPOINT_ROUND_COUNT == 0
    # No floor can pass the newest checkpoint, so a log above its quota needs one after each round.
    round_limit = 1 if is_turn or exceeds_quota else CHECKPOINT_ROUND_COUNT
    has_many_rounds = partition.archive_count > 0 and _measure_replay(partition) >= round_limit
    if not view.round.has_ended or not (has_many_segments or has_many_rounds):
        return math.inf
    start_s = view.round.written_at_s + CHECKPOINT_DELAY_S
    end_s = view.round.next_open_at_s - ANNOUNCEMENT_LEAD_S - ANNOUNCEMENT_MARGIN_S
    spacing_s = min(compute_partition_spacing(view), max(end_s - start_s, 0.0) / len(view.heads))
    due_s = start_s + partition.index * spacing_s
    # Long after its time, something else holds up the opening.
    is_opening_near = end_s < max(due_s, now_s) < view.round.next_open_at_s + ANNOUNCEMENT_LEAD_S
    return math.inf if is_opening_near and not view.is_suspended else due_s


def _measure_replay(partition: Partition) -> int:
    """Return the cost of replaying the archived rounds since the last checkpoint, in rounds."""
    sensor_count = max(partition.registry.sensor_count, 1)
    return partition.archive_count + DECLARATION_ROUND_COUNT * partition.declaration_count // sensor_count


def _is_large(partition: Partition) -> bool:
    return partition.registry.sensor_count >= MIN_LARGE_SENSOR_COUNT

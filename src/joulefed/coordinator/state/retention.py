"""The rounds whose log a partition keeps (journal/payload-retention.md).

The log has three tiers, each with a *floor*: the blobs of earlier rounds are deleted. Payloads let an audit
recompute a version, decisions explain a round, and receipts answer a gateway's retry.
"""

import math
from collections.abc import Mapping, Sequence
from typing import NamedTuple

from joulefed.coordinator.log.records import Floors, Head, View
from joulefed.coordinator.state.partition import Partition
from joulefed.storage.disk_space import DiskSpace

# Up to this share of the quota, the newest ended round keeps its payloads at the cost of old decisions.
# Otherwise a fleet whose decisions fill the quota could never recompute any version.
NEWEST_PAYLOAD_FRACTION = 0.25

_PAYLOADS, _DECISIONS, _RECEIPTS = range(3)

TierSizes = Sequence[Mapping[int, int]]  # For each of `LOG_TIERS`: the bytes by round id.


class Quotas(NamedTuple):
    """For each tier: the size of a partition's whole log above which that tier expires."""

    payloads: float
    decisions: float = math.inf
    receipts: float = math.inf


def compute_group_quotas(
    view: View, index: int, own_bytes: int, quota_bytes: int, spaces: Sequence[DiskSpace | None]
) -> Quotas:
    """Like `compute_quotas`, where only the partitions of one group share `quota_bytes` and the disks.

    Most voters also belong to a group, so each partition of the voters gets only as much as one of a group.
    """
    membership = view.membership
    if membership is None or not membership.groups:
        return compute_quotas(view.heads, index, own_bytes, quota_bytes, spaces)
    partitions = membership.list_colocated_partitions(index)
    if membership.find_group(index) is None:
        max_count = max(len(partitions), *(len(group.partitions) for group in membership.groups))
        quota_bytes = quota_bytes * len(partitions) // max_count
    heads = [view.heads[partition] for partition in partitions]
    return compute_quotas(heads, partitions.index(index), own_bytes, quota_bytes, spaces)


def compute_quotas(
    heads: Sequence[Head], index: int, own_bytes: int, quota_bytes: int, spaces: Sequence[DiskSpace | None]
) -> Quotas:
    """Return the share of partition `index` in `quota_bytes`, or in the replicas' `spaces` if they are less.

    Receipts expire only for the sake of a majority of the disks, and nothing expires for a minority that
    other files have filled: one faulty machine must not erase the history of the others.
    """
    other_bytes = sum(head.log_size_bytes for head in heads) - heads[index].log_size_bytes
    capacities = []
    usable_capacity = math.inf
    for space in spaces:
        capacity = math.inf
        if space is not None and space.log_bytes is not None:
            # A replica that lacks some blobs of this partition lacks as many of the others.
            stored_fraction = min(space.log_bytes / own_bytes, 1.0) if own_bytes else 1.0
            capacity = space.compute_capacity(space.log_bytes + stored_fraction * other_bytes)
            if capacity > space.margin_bytes:
                usable_capacity = min(usable_capacity, capacity)
        capacities.append(capacity)
    receipt_bytes = min(quota_bytes, sorted(capacities)[(len(capacities) - 1) // 2])
    log_bytes = min(receipt_bytes, usable_capacity)
    # After a growth, the parents hold all earlier rounds, and so far more than an equal share.
    return Quotas._make(
        max(size_bytes / len(heads), size_bytes - other_bytes)
        for size_bytes in (log_bytes, log_bytes, receipt_bytes)
    )


def choose_age_floor(partition: Partition, retention_s: float) -> int:
    """Return the round after the newest one that is older than `retention_s`, or 0.

    A round expires only if the clock and the count of later rounds agree, so a clock that jumps ahead
    deletes nothing.
    """
    newest = partition.spec
    floor = 0
    if newest is not None:
        for round_id in sorted(partition.retained_rounds)[:-1]:
            age_s = min(
                newest.opened_at_s - partition.retained_rounds[round_id].opened_at_s,
                (newest.round_id - round_id) * newest.settings.period_s,
            )
            if age_s <= retention_s:
                break
            floor = round_id + 1
    return find_replay_start(partition, floor)


def find_replay_start(partition: Partition, round_id: int) -> int:
    """Return the highest floor with which the state after round `round_id` can still be computed."""
    rounds = partition.retained_rounds
    first_id = min((key for key in rounds if key >= round_id), default=None)
    if first_id is None or not rounds[first_id].needs_replay:
        return round_id
    return max((key for key, item in rounds.items() if key < first_id and not item.needs_replay), default=0)


def choose_floors(partition: Partition, floors: Floors, sizes: TierSizes, quotas: Quotas) -> Floors:
    """Raise `floors` until the log fits `quotas`. No tier of a round expires before the round has ended.

    The decisions and receipts of the last checkpoint's round stay, because a replay starts there.
    """
    checkpoint_round_id = find_replay_start(partition, max(partition.retained_rounds, default=0))
    ended_round_id = partition.position.round_id - partition.is_round_active
    keeps_newest = sizes[_PAYLOADS].get(ended_round_id, 0) <= NEWEST_PAYLOAD_FRACTION * quotas.payloads
    steps = (
        (_PAYLOADS, ended_round_id if keeps_newest else ended_round_id + 1, quotas.payloads),
        (_DECISIONS, checkpoint_round_id, quotas.decisions),
        (_PAYLOADS, ended_round_id + 1, quotas.receipts),
        (_RECEIPTS, checkpoint_round_id, quotas.receipts),
    )
    total_bytes = measure_retained_bytes(floors, sizes)
    new_floors = list(floors)
    for tier, max_floor, quota_bytes in steps:
        for round_id in sorted(sizes[tier]):
            if total_bytes > quota_bytes and new_floors[tier] <= round_id < max_floor:
                total_bytes -= sizes[tier][round_id]
                new_floors[tier] = round_id + 1
    return Floors._make(max(new_floors[tier:]) for tier in range(len(floors)))


def measure_retained_bytes(floors: Floors, sizes: TierSizes) -> int:
    return sum(
        size_bytes
        for floor, round_sizes in zip(floors, sizes, strict=True)
        for round_id, size_bytes in round_sizes.items()
        if round_id >= floor
    )

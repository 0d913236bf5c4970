"""Changes of the groups, and when a move of partitions takes its next step. This module performs no I/O.

A group's replicas never change. Adding a group, draining one and replacing a replica are all *moves*: the
last adds a group with the new replica, and moves every partition there. An operator's command only queues the
moves. Any voter then takes the next step with a swap, so they go on after an interruption:

1. The target's replicas start workers, which catch up, but count in no majority.
2. Each new blob needs a majority of the source and one of the target, which copies the earlier blobs.
3. The target has the partitions. The source's replicas delete their copies.

Each step waits for the reports of *all* replicas of the target, and its swap compares the target's epoch from
before those reports. So none of them is still deleting the partition after an earlier move, and none is
catching up from a source that is about to delete it. The copy is repeated if a replica of the source has
restarted meanwhile, perhaps with another disk.

A silent replica of the source may have the only intact copy of a blob. So before it deletes a partition, a
replica *hands over* the blobs that lack a majority of the new list. One that is about to be removed cannot do
that later, so the move waits for it, unless the operator has named it.
"""

import itertools
from collections.abc import Sequence

from msgspec.structs import replace

from joulefed.errors import InputError, translate_errors
from joulefed.protocol.membership import (
    GROUP_SIZE,
    MAX_MACHINE_COUNT,
    Group,
    Membership,
    Move,
    ReplicaAddress,
    check_groups,
    is_majority,
)
from joulefed.supervisor.members.steps import Reports, select_copied

Shares = dict[str | None, list[int]]  # The partitions of each group by its name, and of the voters by None.


def add_group(
    membership: Membership, replicas: Sequence[ReplicaAddress], loads: Sequence[float]
) -> Membership:
    """Return the list that moves a share of `loads` to `replicas`, or `membership` if it has that group."""
    if _has_group(membership, replicas):
        return membership
    if len(replicas) != GROUP_SIZE:
        raise InputError(f"a group has {GROUP_SIZE} replicas, not {len(replicas)}")
    if len(membership.all_members) + GROUP_SIZE > MAX_MACHINE_COUNT:
        raise InputError(f"a cluster has at most {MAX_MACHINE_COUNT} replicas")
    if len(membership.members) < GROUP_SIZE or len(membership.owner_names) < len(membership.members):
        raise InputError(
            f"a cluster needs {GROUP_SIZE} or more replicas, all active, before it can add a group"
        )
    if membership.moves:
        raise InputError("partitions are still moving: wait until `joulefed status` shows no move")
    group = _create_group(membership, replicas, new_replicas=replicas)
    shares = _list_shares(membership)
    moved: list[int] = []
    while shares:
        source = max(shares.values(), key=lambda share: _sum_loads(share, loads))
        partition = min(
            (index for index in source if index != 0),
            key=lambda index: _count_same_owner(moved, index) - _count_same_owner(source, index),
            default=None,
        )
        if partition is None or _sum_loads([*moved, partition], loads) >= _sum_loads(source, loads):
            break
        source.remove(partition)
        moved.append(partition)
    if not moved:
        raise InputError("no group has a partition to spare: first run `joulefed cluster grow`")
    move = Move(tuple(sorted(moved)), group.name)
    return membership.build_successor(groups=(*membership.groups, group), moves=(move,))


def drain_group(
    membership: Membership, name: str, loads: Sequence[float], lost_name: str | None = None
) -> Membership:
    """Return the list whose only moves empty the group `name`; `membership` itself if they are queued."""
    group = membership.get_group(name)
    if group is None:
        raise InputError(
            f"name={name!r} is not one of the groups {[item.name for item in membership.groups]}"
        )
    if lost_name not in (None, *group.replica_names):
        raise InputError(f"lost_name={lost_name!r} is not one of {sorted(group.replica_names)}")
    matching_moves = (move for move in membership.moves if lost_name in (None, move.lost_name))
    queued = {partition for move in matching_moves for partition in move.partitions}
    if queued.issuperset(group.partitions) and all(move.target != name for move in membership.moves):
        return membership
    shares = _list_shares(membership)
    shares.pop(name, None)
    shares = shares or {None: []}
    moved: Shares = {target: [] for target in shares}
    for partition in sorted(group.partitions, key=lambda index: -loads[index]):
        target = min(
            shares,
            key=lambda key: (_sum_loads(shares[key], loads), _count_same_owner(shares[key], partition)),
        )
        shares[target].append(partition)
        moved[target].append(partition)
    moves = (
        Move(tuple(sorted(partitions)), target, lost_name=lost_name)
        for target, partitions in moved.items()
        if partitions
    )
    return membership.build_successor(moves=tuple(moves))


def replace_replica(membership: Membership, name: str, address: ReplicaAddress) -> Membership:
    """Return the list whose only move takes the partitions of `name` to a group with `address` instead."""
    if any(address in group.replicas for group in membership.groups):
        return membership
    source = next(
        (item for item in membership.groups if item.partitions and name in item.replica_names), None
    )
    if source is None:
        raise InputError(f"name={name!r} is not a replica of a group that has partitions")
    replicas = [address if item.name == name else item for item in source.replicas]
    group = _create_group(membership, replicas, new_replicas=[address])
    move = Move(source.partitions, group.name, lost_name=name)
    return membership.build_successor(groups=(*membership.groups, group), moves=(move,))


def choose_next_step(
    membership: Membership, reports: Reports, may_change_owners: bool, has_source_restarted: bool = False
) -> Membership | None:
    """Return the next generation, if it is due. Its swap must compare the target's and the sources' epochs.

    `has_source_restarted` tells whether the epoch of a source has changed since `membership` was stored.
    """
    if not membership.moves:
        return _delete_empty_groups(membership) if may_change_owners else None
    move, *later_moves = membership.moves
    names = {address.name for address in membership.list_target_replicas(move)}
    if move.is_copying and not is_majority(select_copied(reports, 0), names):  # It would stop the commits.
        return membership.build_successor(moves=(replace(move, is_copying=False), *later_moves))
    if not _have_all_copied(names, reports, membership.generation):
        return None
    if not move.is_copying or has_source_restarted:
        return membership.build_successor(moves=(replace(move, is_copying=True), *later_moves))
    if not (may_change_owners and _have_sources_handed_over(membership, reports)):
        return None
    groups = []
    for group in membership.groups:
        partitions = set(group.partitions) - set(move.partitions)
        partitions.update(move.partitions if group.name == move.target else ())
        groups.append(replace(group, partitions=tuple(sorted(partitions))))
    return membership.build_successor(groups=tuple(groups), moves=tuple(later_moves))


def _have_all_copied(names: set[str], reports: Reports, generation: int) -> bool:
    return names <= select_copied(reports, generation)


def _have_sources_handed_over(membership: Membership, reports: Reports) -> bool:
    """Those of earlier moves. Beside a lost replica, the others may be unable to start their workers."""
    move = membership.moves[0]
    names = frozenset().union(*map(membership.list_awaited_sources, move.partitions))
    return move.lost_name is not None or names <= select_copied(reports, membership.generation)


def _delete_empty_groups(membership: Membership) -> Membership | None:
    groups = tuple(group for group in membership.groups if group.partitions)
    if groups == membership.groups:
        return None
    remaining_names = {member.name for member in replace(membership, groups=groups).all_members}
    removed_names = {member.name for member in membership.all_members} - remaining_names
    return membership.build_successor(groups=groups, removed_names=membership.removed_names | removed_names)


def _has_group(membership: Membership, replicas: Sequence[ReplicaAddress]) -> bool:
    return any(set(group.replicas) == set(replicas) for group in membership.groups)


def _create_group(
    membership: Membership, replicas: Sequence[ReplicaAddress], new_replicas: Sequence[ReplicaAddress]
) -> Group:
    used_names = membership.removed_names | {member.name for member in membership.all_members}
    for address in new_replicas:
        if address.name in used_names:
            raise InputError(f"name={address.name!r} belongs, or belonged, to another replica")
    names = (f"group-{number}" for number in itertools.count(len(membership.groups) + 1))
    group = Group(next(name for name in names if membership.get_group(name) is None), tuple(replicas), ())
    with translate_errors(ValueError, "cannot add the replicas"):
        check_groups([*membership.groups, group], membership.addresses, membership.partition_count)
    return group


def _list_shares(membership: Membership) -> Shares:
    """The voters take a share only if none of them also has that of a group."""
    shares: Shares = {group.name: list(group.partitions) for group in membership.groups if group.partitions}
    if all(group.replica_names.isdisjoint(membership.owner_names) for group in membership.groups):
        shares[None] = membership.list_colocated_partitions(0)
    return shares


def _sum_loads(partitions: Sequence[int], loads: Sequence[float]) -> float:
    return sum(loads[partition] for partition in partitions)


def _count_same_owner(partitions: Sequence[int], partition: int) -> int:
    """Count those of `partitions` that `rank_replicas` gives the same replica of a group as `partition`."""
    return sum((index - partition) % GROUP_SIZE == 0 for index in partitions)

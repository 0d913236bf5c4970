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
from joulefed.supervisor.members.steps import Reports, register_member, select_copied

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
    moved = _choose_moved_partitions(membership, loads)
    if not moved:
        raise InputError("no group has a partition to spare: first run `joulefed cluster grow`")
    is_triple = not membership.groups and len(membership.members) == GROUP_SIZE
    if is_triple and len(moved) + 1 < membership.partition_count:
        # The voters become a group, or the new voters would store their share too. No blob changes its list.
        first_group = Group("group-1", membership.addresses, tuple(range(1, membership.partition_count)))
        membership = replace(membership, groups=(first_group,))
    group = _create_group(membership, replicas, new_replicas=replicas)
    move = Move(tuple(sorted(moved)), group.name)
    return membership.build_successor(groups=(*membership.groups, group), moves=(move,))


def _choose_moved_partitions(membership: Membership, loads: Sequence[float]) -> list[int]:
    """Return the partitions of a new group: each from those whose owners then have the most load."""
    shares = _list_shares(membership)
    moved: list[int] = []

    def compute_owner_load(name: str | None) -> float:
        return _sum_loads(shares[name], loads) / _count_owners(membership, name)

    while source_names := [name for name, share in shares.items() if set(share) - {0}]:
        source_name = max(source_names, key=compute_owner_load)
        source = shares[source_name]
        partition = min(
            (index for index in source if index != 0),
            key=lambda index: _count_same_owner(moved, index) - _count_same_owner(source, index),
        )
        if _sum_loads([*moved, partition], loads) / GROUP_SIZE >= compute_owner_load(source_name):
            break
        source.remove(partition)
        moved.append(partition)
    return moved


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
    if len(shares) > 1 and len(membership.spare_names) < GROUP_SIZE:  # Every voter would store their share.
        del shares[None]
    moved: Shares = {target: [] for target in shares}
    for partition in sorted(group.partitions, key=lambda index: -loads[index]):
        target = min(
            shares,
            key=lambda key: (
                _sum_loads(shares[key], loads) / _count_owners(membership, key),
                _count_same_owner(shares[key], partition),
            ),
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
    """Return the list in which `address`, a new replica or a spare, takes the place of `name`.

    That is `membership` itself if it already does. `voters.plan_voters` must follow.
    """
    lasting_groups = membership.lasting_groups
    is_spare = address.name in membership.spare_names and address in membership.addresses
    is_placed = any(address in group.replicas for group in lasting_groups)
    is_known = is_placed or any(member.address == address for member in membership.members)
    if is_known and membership.is_leaving(name):
        return membership
    sources = [group for group in membership.groups if name in group.replica_names]
    source = next((item for item in sources if item.partitions), None)
    source = source or next((item for item in sources if item in lasting_groups), None)
    if source is None and not (membership.groups and membership.find_member(name)):
        raise InputError(
            f"name={name!r} is not a replica of a cluster with groups: "
            "in any other, use `joulefed replica add` and `replica remove`"
        )
    if is_known and (source is None or is_placed or not is_spare):
        raise InputError(f"{address.name} is already a replica, and cannot take the place of {name}")
    if source is None:
        return register_member(membership, address)
    replicas = [address if item.name == name else item for item in source.replicas]
    group = _create_group(membership, replicas, new_replicas=[] if is_spare else [address])
    queue = _queue_replacement(membership, source, group.name, name)
    return membership.build_successor(groups=(*membership.groups, group), moves=queue)


def remove_spare(membership: Membership, name: str) -> Membership:
    """Return `membership` itself if `name` is leaving; otherwise the list for `voters.plan_voters`."""
    if membership.is_leaving(name):
        return membership
    for group in membership.lasting_groups:
        if name in group.replica_names:
            raise InputError(
                f"{name} belongs to {group.name}: use `joulefed replica replace` or `group drain`"
            )
    if membership.find_member(name) is None:
        names = [member.name for member in membership.all_members]
        raise InputError(f"name={name!r} is not one of the replicas {names}")
    return membership.build_successor()


def _queue_replacement(membership: Membership, source: Group, target: str, name: str) -> tuple[Move, ...]:
    """Cancel an earlier replacement in `source`. Only a copy that does not involve it stays ahead."""
    copying_moves = []
    later_moves = []
    for move in membership.moves:
        group = membership.get_group(move.target)
        names = {address.name for address in membership.list_target_replicas(move)}
        if group == source:
            later_moves.append(replace(move, target=target, is_copying=False))
        elif group is not None and not source.replica_names.isdisjoint(names):
            continue
        elif move.is_copying and name not in names and set(source.partitions).isdisjoint(move.partitions):
            copying_moves.append(move)
        else:
            later_moves.append(replace(move, is_copying=False))
    own_moves = [Move(source.partitions, target, lost_name=name)] if source.partitions else []
    return (*copying_moves, *own_moves, *later_moves)


def choose_next_step(
    membership: Membership, reports: Reports, may_change_owners: bool, has_source_restarted: bool = False
) -> Membership | None:
    """Return the next generation, if it is due. Its swap must compare the target's and the sources' epochs.

    `has_source_restarted` tells whether the epoch of a source has changed since `membership` was stored.
    """
    if membership.changing_member is not None:
        return None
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
    return membership.build_successor(
        groups=groups,
        removed_names=membership.removed_names | removed_names,
        planned_voters=membership.planned_voters if groups else frozenset(),
    )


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
    shares: Shares = {group.name: list(group.partitions) for group in membership.groups if group.partitions}
    return shares | {None: membership.list_colocated_partitions(0)}


def _count_owners(membership: Membership, group_name: str | None) -> int:
    """Without a spare, the voters' share comes on top of that of their groups."""
    if group_name is not None:
        return GROUP_SIZE
    return max(len(membership.spare_names), 1) if membership.groups else len(membership.members)


def _sum_loads(partitions: Sequence[int], loads: Sequence[float]) -> float:
    return sum(loads[partition] for partition in partitions)


def _count_same_owner(partitions: Sequence[int], partition: int) -> int:
    """Count those of `partitions` that `rank_replicas` gives the same replica of a group as `partition`."""
    return sum((index - partition) % GROUP_SIZE == 0 for index in partitions)

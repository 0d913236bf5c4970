"""The groups and the voters of a new cluster (journal/groups.md). This module performs no I/O."""

from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

from joulefed.errors import InputError, translate_errors
from joulefed.protocol.membership import (
    GROUP_SIZE,
    MAX_MACHINE_COUNT,
    Group,
    Member,
    Membership,
    ReplicaAddress,
    check_addresses,
)
from joulefed.supervisor.members.voters import choose_voters

MIN_GROUPED_REPLICA_COUNT = 2 * GROUP_SIZE


def count_groups(replica_count: int) -> int:
    """Return 0 if every replica stores every partition."""
    return replica_count // GROUP_SIZE if replica_count >= MIN_GROUPED_REPLICA_COUNT else 0


def place_replicas(
    replicas: Sequence[ReplicaAddress], partition_count: int, zones: Mapping[str, str] | None = None
) -> Membership:
    """Return generation 0 of a cluster of `replicas`. `zones` has the zone of each by name, or is empty."""
    with translate_errors(ValueError, "cannot place the replicas"):
        check_addresses(replicas, partition_count, MAX_MACHINE_COUNT)
    zones = zones or {}
    unzoned_names = [address.name for address in replicas if address.name not in zones]
    if zones and unzoned_names:
        raise InputError(f"{unzoned_names[0]} has no zone: give one to every replica, or to none")
    group_count = count_groups(len(replicas))
    if not group_count:
        return Membership(partition_count=partition_count, members=tuple(map(Member, replicas)))
    if partition_count <= group_count:
        raise InputError(
            f"{group_count} groups need at least {group_count + 1} partitions, not {partition_count}"
        )
    # Without zones, each replica counts as a zone of its own.
    zone_by_replica = {address: zones.get(address.name, address.name) for address in replicas}
    spare_count = len(replicas) - GROUP_SIZE * group_count
    # The spares own the partitions before these, which the voters store.
    partitions = range(max(partition_count * spare_count // len(replicas), 1), partition_count)
    groups = tuple(
        Group(f"group-{index + 1}", addresses, _select_partitions(partitions, index, group_count))
        for index, addresses in enumerate(_form_groups(zone_by_replica, group_count))
    )
    spare_names = {address.name for address in replicas}.difference(*(item.replica_names for item in groups))
    voter_names = choose_voters(spare_names, groups, zones)
    members = tuple(Member(address) for address in replicas if address.name in voter_names)
    return Membership(partition_count=partition_count, members=members, groups=groups)


def _select_partitions(partitions: range, index: int, group_count: int) -> tuple[int, ...]:
    """A group's partitions are consecutive, so that `rank_replicas` spreads their owners evenly."""
    start, stop = (number * len(partitions) // group_count for number in (index, index + 1))
    return tuple(partitions[start:stop])


def _form_groups(zones: Mapping[ReplicaAddress, str], group_count: int) -> list[tuple[ReplicaAddress, ...]]:
    """Each group takes a replica from each of the zones that have the most left."""
    remaining: defaultdict[str, list[ReplicaAddress]] = defaultdict(list)
    for address, zone in zones.items():
        remaining[zone].append(address)
    groups = []
    for _ in range(group_count):
        group: list[ReplicaAddress] = []
        while len(group) < GROUP_SIZE:
            used_counts = Counter(zones[address] for address in group)
            candidates = [zone for zone, addresses in remaining.items() if addresses]
            zone = min(candidates, key=lambda item: (used_counts[item], -len(remaining[item])))
            if used_counts[zone] and len(remaining) >= GROUP_SIZE:
                zone_counts = ", ".join(
                    f"{count} in {name!r}" for name, count in Counter(zones.values()).items()
                )
                raise InputError(
                    f"{group_count} groups cannot each have {GROUP_SIZE} zones, with {zone_counts}: "
                    "spread the replicas more evenly"
                )
            group.append(remaining[zone].pop(0))
        groups.append(tuple(group))
    return groups

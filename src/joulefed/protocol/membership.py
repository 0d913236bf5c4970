"""The member list, and the steps by which it changes. This module performs no I/O.

A replica counts in two kinds of majority: etcd's, and that of the blobs. The two cannot change at one
instant, so a member passes through states, and only one member at a time is between REGISTERED and ACTIVE, or
past ACTIVE. While it is COPYING or DRAINING, a blob needs a majority of the list without that member and of
the list with it. Meanwhile the replicas copy the earlier blobs to a majority of the new list.

Every step is a new generation. Generation 0 is never stored: it is the list in the configuration files of a
cluster that has not changed.

The members run etcd, and are therefore also called the *voters*. They store partition 0, with the models, and
every partition that no *group* lists. A large cluster has groups of three replicas, of which few are voters.
`select_partition` gives each partition a list of its own replicas, so that the rules for majorities, owners
and routing are the same with and without groups. A cluster with groups also stores generation 0.
"""

from collections.abc import Collection, Sequence
from enum import StrEnum
from functools import lru_cache
from itertools import combinations, starmap
from typing import Annotated, Self

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from joulefed.protocol.fields import Counter, Name
from joulefed.protocol.settings import Settings

MAX_REPLICA_COUNT = 7  # Of the voters, and of one group.
MAX_MACHINE_COUNT = 30
GROUP_SIZE = 3
MAX_PARTITION_COUNT = 64
MAX_PORT = 65535
REPLICA_NAME_PATTERN = r"^[A-Za-z0-9][A-Za-z0-9_-]{0,63}\Z"
PartitionCount = Annotated[int, Meta(ge=1, le=MAX_PARTITION_COUNT)]


class ReplicaAddress(Settings, frozen=True):
    """The advertised address of a replica, which uses `3 + partition_count` ports from `port` up."""

    name: Name
    host: str
    port: Annotated[int, Meta(ge=1, le=MAX_PORT)]

    @property
    def supervisor_url(self) -> str:
        return self._format_url(0)

    @property
    def etcd_peer_url(self) -> str:
        return self._format_url(1)

    @property
    def etcd_client_url(self) -> str:
        return self._format_url(2)

    def get_worker_port(self, partition: int) -> int:
        return self.port + 3 + partition

    def get_worker_url(self, partition: int) -> str:
        return self._format_url(self.get_worker_port(partition) - self.port)

    def _format_url(self, port_offset: int) -> str:
        return format_url("https", self.host, self.port + port_offset)


class MemberState(StrEnum):
    REGISTERED = "registered"  # It has not started yet, and counts in no majority.
    ADDING = "adding"  # It becomes an etcd learner, then a voter.
    COPYING = "copying"  # It is in the new list of the blobs.
    ACTIVE = "active"  # It is in every list, and owns partitions.
    DRAINING = "draining"  # It is in the old list of the blobs.
    REMOVING = "removing"  # Only its etcd member is left.
    HANDING_OVER = "handing_over"  # Only for a moving partition: it is in the old list, and still an owner.


class Member(msgspec.Struct, frozen=True):
    address: ReplicaAddress
    state: MemberState = MemberState.ACTIVE

    @property
    def name(self) -> str:
        return self.address.name


class Group(Settings, frozen=True):
    """The replicas that store and own `partitions`."""

    name: Name
    replicas: Annotated[tuple[ReplicaAddress, ...], Meta(min_length=1, max_length=MAX_REPLICA_COUNT)]
    partitions: tuple[Annotated[int, Meta(ge=1, lt=MAX_PARTITION_COUNT)], ...]

    @property
    def replica_names(self) -> frozenset[str]:
        return frozenset(address.name for address in self.replicas)


class Move(msgspec.Struct, frozen=True):
    """See `supervisor/members/moves.py`."""

    partitions: tuple[int, ...]
    target: Name | None  # A group, or else the voters.
    is_copying: bool = False
    lost_name: Name | None = None  # The only replica of an emptied source that need not answer.

    @property
    def description(self) -> str:
        step = "copying" if self.is_copying else "preparing"
        return (
            f"partitions {' '.join(map(str, self.partitions))} move to {self.target or 'the voters'} ({step})"
        )


class Membership(msgspec.Struct, frozen=True, kw_only=True, cache_hash=True):
    """The value of the metadata key `members`: where the replicas are, and how many partitions they have."""

    generation: Counter = 0
    partition_count: PartitionCount
    members: Annotated[tuple[Member, ...], Meta(min_length=1, max_length=MAX_REPLICA_COUNT)]
    removed_names: frozenset[Name] = frozenset()  # A name is never used again.
    certificates: frozenset[tuple[Name, Name]] = frozenset()  # (name, serial), from the requests for removal.
    revision_offset: Counter = 0  # The last revision of the SQLite store from which etcd was filled.
    groups: tuple[Group, ...] = ()
    moves: tuple[Move, ...] = ()  # Only the first is in progress.
    planned_voters: frozenset[Name] = frozenset()  # While they differ. See `supervisor/members/voters.py`.
    preferred_names: tuple[Name, ...] = ()  # Only in the list of a partition of the voters: the spares.

    @property
    def all_members(self) -> tuple[Member, ...]:
        """The replicas of the groups, in their order, and the voters."""
        members: dict[str, Member] = {}
        for group in self.groups:
            is_target = any(move.target == group.name for move in self.moves)
            state = MemberState.ADDING if is_target else MemberState.REMOVING
            for address in group.replicas:
                if group.partitions or address.name not in members:
                    members[address.name] = Member(address, MemberState.ACTIVE if group.partitions else state)
        members.update((member.name, member) for member in self.members)
        return tuple(members.values())

    @property
    def addresses(self) -> tuple[ReplicaAddress, ...]:
        """Of the members that may run etcd and workers."""
        return tuple(member.address for member in self.members if member.state is not MemberState.REGISTERED)

    @property
    def owner_names(self) -> list[str]:
        """Of the members that may take a partition. There is at least one."""
        return sorted(self.select_names(MemberState.ACTIVE, MemberState.HANDING_OVER))

    @property
    def spare_names(self) -> tuple[str, ...]:
        """Of the active voters that have no partition of a group. They own the voters' partitions."""
        grouped_names = {name for group in self.groups if group.partitions for name in group.replica_names}
        return tuple(name for name in self.owner_names if name not in grouped_names) if grouped_names else ()

    @property
    def storage_lists(self) -> tuple[frozenset[str], frozenset[str]]:
        """The old and the new list, which are equal between changes. A blob needs a majority of each."""
        return (
            self.select_names(MemberState.ACTIVE, MemberState.DRAINING, MemberState.HANDING_OVER),
            self.select_names(MemberState.ACTIVE, MemberState.COPYING),
        )

    @property
    def revoked_serials(self) -> frozenset[str]:
        return frozenset(serial for name, serial in self.certificates if name in self.removed_names)

    @property
    def changing_member(self) -> Member | None:
        settled_states = (MemberState.REGISTERED, MemberState.ACTIVE)
        return next((member for member in self.members if member.state not in settled_states), None)

    @property
    def is_changing_groups(self) -> bool:
        return bool(self.moves or self.planned_voters) or not all(group.partitions for group in self.groups)

    @property
    def lasting_groups(self) -> tuple[Group, ...]:
        """Those that will have partitions after the last of `moves`."""
        names: dict[int, str | None] = {index: item.name for item in self.groups for index in item.partitions}
        names.update((index, move.target) for move in self.moves for index in move.partitions)
        return tuple(group for group in self.groups if group.name in names.values())

    @property
    def can_be_outgrown(self) -> bool:
        """Whether all active members could have an old disk, once the others have joined."""
        return len(self.owner_names) < count_required_witnesses(len(self.members))

    def select_names(self, *states: MemberState) -> frozenset[str]:
        return frozenset(member.name for member in self.members if member.state in states)

    def find_member(self, name: str | None) -> Member | None:
        return next((member for member in self.members if member.name == name), None)

    def find_group(self, partition: int) -> Group | None:
        """Return None if the voters store `partition`."""
        return next((group for group in self.groups if partition in group.partitions), None)

    def get_group(self, name: str | None) -> Group | None:
        return next((group for group in self.groups if group.name == name), None)

    def find_move(self, partition: int) -> Move | None:
        """Return the move that is in progress, if it includes `partition`."""
        return self.moves[0] if self.moves and partition in self.moves[0].partitions else None

    def list_target_replicas(self, move: Move) -> tuple[ReplicaAddress, ...]:
        group = self.get_group(move.target)
        return self.addresses if group is None else group.replicas

    def list_awaited_sources(self, partition: int) -> frozenset[str]:
        """Return who must answer while `partition` is copied: a silent one may have the only intact copy.

        The replicas of a source that lasts need not, because they hand over such a copy when they return.
        """
        move = self.find_move(partition)
        group = self.find_group(partition)
        if move is None or group is None or group in self.lasting_groups:
            return frozenset()
        return group.replica_names - {move.lost_name}

    def select_partition(self, partition: int) -> "Membership":
        """Return the list whose members are the replicas of `partition`, and which has no groups."""
        return _select_partition(self, partition) if self.groups else self

    def list_partitions(self, name: str) -> list[int]:
        """Return the partitions that the replica `name` stores, or that are moving to it."""
        return [
            partition
            for partition in range(self.partition_count)
            if not self.groups or self.select_partition(partition).find_member(name)
        ]

    def list_colocated_partitions(self, partition: int) -> list[int]:
        """Return the partitions that have the same group as `partition`, which is one of them."""
        group = self.find_group(partition)
        return [index for index in range(self.partition_count) if self.find_group(index) is group]

    def list_group_peers(self, name: str) -> frozenset[str]:
        """Return the other replicas of the groups of `name`."""
        lists = (group.replica_names for group in self.groups if name in group.replica_names)
        return frozenset().union(*lists) - {name}

    def is_leaving(self, name: str) -> bool:
        """Return whether `name` has been removed, or will be after `moves` and `planned_voters`."""
        if all(member.name != name for member in self.all_members):
            return name in self.removed_names
        voter_names = self.planned_voters or {member.name for member in self.members}
        return name not in voter_names and all(name not in item.replica_names for item in self.lasting_groups)

    def is_storage_only(self, name: str) -> bool:
        """Return whether `name` belongs to a group, and runs no etcd member."""
        return self.find_member(name) is None and any(name in group.replica_names for group in self.groups)

    def has_storage_majority(self, names: Collection[str]) -> bool:
        return all(is_majority(names, storage_list) for storage_list in self.storage_lists)

    def count_tolerated_failures(self, ready_names: Collection[str]) -> int:
        """Return how many more of `ready_names` can fail. It is negative if they are no majority."""
        etcd_names = frozenset(address.name for address in self.addresses)
        group_lists = (group.replica_names for group in self.groups if group.partitions)
        lists = (*self.storage_lists, etcd_names, *group_lists)
        return min(len(names.intersection(ready_names)) - len(names) // 2 - 1 for names in lists)

    def build_split(self, partition_count: int) -> Self:
        """Return the next list, in which each new partition has the group of the one that had its farms."""
        groups = []
        for group in self.groups:
            partitions = (
                index for index in range(partition_count) if index % self.partition_count in group.partitions
            )
            groups.append(replace(group, partitions=tuple(partitions)))
        return self.build_successor(partition_count=partition_count, groups=tuple(groups))

    def build_successor(self, **changes: object) -> Self:
        return replace(self, generation=self.generation + 1, **changes)


@lru_cache(maxsize=2 * MAX_PARTITION_COUNT)
def _select_partition(membership: Membership, partition: int) -> Membership:
    group = membership.find_group(partition)
    source = membership.addresses if group is None else group.replicas
    states = dict.fromkeys(source, MemberState.ACTIVE)
    if group is None:  # No move copies while a voter changes.
        states |= {item.address: item.state for item in membership.members if item.address in states}
    move = membership.find_move(partition)
    if move is not None:
        target = membership.list_target_replicas(move)
        joining_state = MemberState.COPYING if move.is_copying else MemberState.ADDING
        states |= {address: joining_state for address in target if address not in source}
        if move.is_copying:
            states |= {address: MemberState.HANDING_OVER for address in source if address not in target}
    members = tuple(starmap(Member, states.items()))
    preferred_names = membership.spare_names if group is None else ()
    return replace(
        membership,
        members=members,
        groups=(),
        moves=(),
        planned_voters=frozenset(),
        preferred_names=preferred_names,
    )


def check_groups(groups: Sequence[Group], voters: Sequence[ReplicaAddress], partition_count: int) -> None:
    """Raise ValueError unless each partition has at most one of `groups`, and each name one address."""
    partitions = [partition for group in groups for partition in group.partitions]
    if len(set(partitions)) < len(partitions) or max(partitions, default=0) >= partition_count:
        raise ValueError(f"groups must list distinct partitions below partition_count={partition_count}")
    if len({group.name for group in groups}) < len(groups):
        raise ValueError("two groups have the same name")
    for group in groups:
        if len(group.replica_names) < len(group.replicas):
            raise ValueError(f"group {group.name} lists a replica twice")
    addresses = dict.fromkeys([*voters, *(address for group in groups for address in group.replicas)])
    # A replacement briefly exceeds the limit, and an abandoned one is removed only after the next.
    check_addresses(list(addresses), partition_count, MAX_MACHINE_COUNT + GROUP_SIZE)


def check_addresses(
    replicas: Sequence[ReplicaAddress], partition_count: int, max_count: int = MAX_REPLICA_COUNT
) -> None:
    """Raise ValueError unless `replicas` can form a cluster."""
    if not 1 <= len(replicas) <= max_count:
        raise ValueError(f"a cluster has 1 to {max_count} replicas, not {len(replicas)}")
    last_ports = {replica: replica.get_worker_port(partition_count - 1) for replica in replicas}
    for replica, last_port in last_ports.items():
        if last_port > MAX_PORT:
            raise ValueError(f"replica {replica.name} needs ports up to {last_port}, beyond {MAX_PORT}")
    for lower, upper in combinations(sorted(replicas, key=lambda replica: replica.port), 2):
        if lower.name == upper.name:
            raise ValueError(f"two replicas have the name {lower.name!r}")
        if lower.host == upper.host and upper.port <= last_ports[lower]:
            raise ValueError(
                f"replica {lower.name} uses ports {lower.port} to {last_ports[lower]} on {lower.host}, "
                f"which include port={upper.port} of replica {upper.name}"
            )


def count_required_witnesses(member_count: int) -> int:
    """Return how many members must not all have an old disk: half of them, and both of two."""
    return max(min(member_count, 2), (member_count + 1) // 2)


def is_majority(names: Collection[str], all_names: Collection[str]) -> bool:
    return 2 * sum(name in names for name in all_names) > len(all_names)


def format_url(scheme: str, host: str, port: int) -> str:
    """Return the URL of `host`, which is a name, an IPv4 address or an IPv6 address."""
    return f"{scheme}://[{host}]:{port}" if ":" in host else f"{scheme}://{host}:{port}"

"""The member list, and the steps by which it changes. This module performs no I/O.

A replica counts in two kinds of majority: etcd's, and that of the blobs. The two cannot change at one
instant, so a member passes through states, and only one member at a time is between REGISTERED and ACTIVE, or
past ACTIVE. While it is COPYING or DRAINING, a blob needs a majority of the list without that member and of
the list with it. Meanwhile the replicas copy the earlier blobs to a majority of the new list.

Every step is a new generation. Generation 0 is never stored: it is the list in the configuration files of a
cluster that has not changed.
"""

from collections.abc import Collection, Sequence
from enum import StrEnum
from itertools import combinations
from typing import Annotated, Self

import msgspec
from msgspec import Meta
from msgspec.structs import replace

from joulefed.protocol.fields import Counter, Name
from joulefed.protocol.settings import Settings

MAX_REPLICA_COUNT = 7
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


class Member(msgspec.Struct, frozen=True):
    address: ReplicaAddress
    state: MemberState = MemberState.ACTIVE

    @property
    def name(self) -> str:
        return self.address.name


class Membership(msgspec.Struct, frozen=True, kw_only=True, cache_hash=True):
    """The value of the metadata key `members`: where the replicas are, and how many partitions they have."""

    generation: Counter = 0
    partition_count: PartitionCount
    members: Annotated[tuple[Member, ...], Meta(min_length=1, max_length=MAX_REPLICA_COUNT)]
    removed_names: frozenset[Name] = frozenset()  # A name is never used again.
    certificates: frozenset[tuple[Name, Name]] = frozenset()  # (name, serial), from the requests for removal.
    revision_offset: Counter = 0  # The last revision of the SQLite store from which etcd was filled.

    @property
    def addresses(self) -> tuple[ReplicaAddress, ...]:
        """Of the members that may run etcd and workers."""
        return tuple(member.address for member in self.members if member.state is not MemberState.REGISTERED)

    @property
    def owner_names(self) -> list[str]:
        """Of the members that may take a partition. There is at least one."""
        return sorted(self.select_names(MemberState.ACTIVE))

    @property
    def storage_lists(self) -> tuple[frozenset[str], frozenset[str]]:
        """The old and the new list, which are equal between changes. A blob needs a majority of each."""
        return (
            self.select_names(MemberState.ACTIVE, MemberState.DRAINING),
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
    def can_be_outgrown(self) -> bool:
        """Whether all active members could have an old disk, once the others have joined."""
        return len(self.owner_names) < count_required_witnesses(len(self.members))

    def select_names(self, *states: MemberState) -> frozenset[str]:
        return frozenset(member.name for member in self.members if member.state in states)

    def find_member(self, name: str | None) -> Member | None:
        return next((member for member in self.members if member.name == name), None)

    def has_storage_majority(self, names: Collection[str]) -> bool:
        return all(is_majority(names, storage_list) for storage_list in self.storage_lists)

    def count_tolerated_failures(self, ready_names: Collection[str]) -> int:
        """Return how many more of `ready_names` can fail. It is negative if they are no majority."""
        lists = (*self.storage_lists, frozenset(address.name for address in self.addresses))  # And etcd's.
        return min(len(names.intersection(ready_names)) - len(names) // 2 - 1 for names in lists)

    def build_successor(self, **changes: object) -> Self:
        return replace(self, generation=self.generation + 1, **changes)


def check_addresses(replicas: Sequence[ReplicaAddress], partition_count: int) -> None:
    """Raise ValueError unless `replicas` can form a cluster."""
    if not 1 <= len(replicas) <= MAX_REPLICA_COUNT:
        raise ValueError(f"a cluster has 1 to {MAX_REPLICA_COUNT} replicas, not {len(replicas)}")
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

"""The description of a cluster that `cluster init` stores, and its validation."""

import ipaddress
import math
import re
from collections.abc import Sequence
from urllib.parse import urlsplit

from joulefed.config import ReplicaAddress, build_seed_membership
from joulefed.deployment.placement import count_groups
from joulefed.errors import InputError, translate_errors
from joulefed.protocol.membership import (
    MAX_PARTITION_COUNT,
    REPLICA_NAME_PATTERN,
    Group,
    Membership,
    PartitionCount,
    check_addresses,
    check_groups,
)
from joulefed.protocol.settings import ModelSettings, RoundSettings, Settings, check_cluster_policy

DEFAULT_PORT = 7400
MIN_SHARED_VALUE_COUNT = 10**8  # In all sensors' updates: about 0.3 s of one owner's CPU.
SENSORS_PER_PARTITION = 170_000  # A million get 6: one per worker process of three 2-core replicas.
MIN_PARTITIONS_PER_REPLICA = 2  # In groups. Partition 0 then adds at most a sixth to a voter's writes.
MAX_ADDRESS_LENGTH = 324  # Of NAME=HOST:PORT.
LOCATION_PATTERN = re.compile(r"(\[[0-9A-Fa-f:.]{2,45}\]|[A-Za-z0-9_.-]{1,253})(:[0-9]{1,5})?")
DNS_NAME_PATTERN = re.compile(r"(?=.{1,253}$)([a-z0-9][a-z0-9_-]{0,62}\.)*[a-z][a-z0-9_-]{0,62}")


class ClusterSpecification(Settings, frozen=True, kw_only=True):
    partition_count: PartitionCount
    replicas: tuple[ReplicaAddress, ...]  # With `groups`, only the voters.
    round: RoundSettings
    model: ModelSettings
    groups: tuple[Group, ...] | None = None
    zones: dict[str, str] | None = None  # By replica name.

    def __post_init__(self) -> None:
        check_cluster_policy(self.round)
        check_addresses(self.replicas, self.partition_count)
        check_groups(self.groups or (), self.replicas, self.partition_count)

    @property
    def membership(self) -> Membership:
        return build_seed_membership(self.partition_count, self.replicas, self.groups)

    @property
    def all_replicas(self) -> list[ReplicaAddress]:
        return [member.address for member in self.membership.all_members]


def choose_partition_count(sensor_count: int, replica_count: int = 3, dense_parameter_count: int = 0) -> int:
    """With over three replicas, the partitions divide evenly among the survivors of one failure.

    One process decodes a partition's batches, so a dense model gets several (journal/dense-coding.md).
    """
    count = math.ceil(sensor_count / SENSORS_PER_PARTITION)
    if count_groups(replica_count):
        # Each replica owns the same power of two, which divides evenly among its cores' processes.
        owned_count = MIN_PARTITIONS_PER_REPLICA
        while replica_count * owned_count < count and 2 * replica_count * owned_count <= MAX_PARTITION_COUNT:
            owned_count *= 2
        return replica_count * owned_count
    if sensor_count * dense_parameter_count >= MIN_SHARED_VALUE_COUNT:
        count = max(count, min(replica_count, 3))
    if replica_count > 3 and count > 1:
        count += -count % (replica_count - 1)
    return min(count, MAX_PARTITION_COUNT)


def choose_batch_interval(sensor_count: int) -> float:
    """Return the gateways' batch interval. A longer one saves a large fleet's CPU (journal/batching.md)."""
    return min(max(sensor_count / 1_000_000, 0.25), 1.0)


def parse_replicas(texts: Sequence[str]) -> tuple[list[ReplicaAddress], dict[str, str]]:
    """Return the addresses of a new cluster, and the zones by replica name."""
    locations = [parse_location(text, f"replica-{number}") for number, text in enumerate(texts, start=1)]
    return [address for address, _ in locations], {address.name: zone for address, zone in locations if zone}


def parse_location(text: str, default_name: str) -> tuple[ReplicaAddress, str | None]:
    """Parse `[NAME=]HOST[:PORT][@ZONE]`."""
    address_text, has_zone, zone = text.partition("@")
    address = parse_replica_address(address_text, default_name)
    if has_zone and not re.match(REPLICA_NAME_PATTERN, zone):
        raise InputError(
            f"the zone of {address.host} must have 1 to 64 letters, digits, hyphens and underscores"
        )
    return address, zone or None


def parse_replica_address(text: str, default_name: str) -> ReplicaAddress:
    """Parse `[NAME=]HOST[:PORT]`. An IPv6 host is in brackets."""
    name, _, location = text.rpartition("=")
    with translate_errors(ValueError, f"replica {text[:MAX_ADDRESS_LENGTH]!r}"):
        if name and not re.match(REPLICA_NAME_PATTERN, name):
            raise ValueError("the name must have at most 64 letters, digits, hyphens and underscores")
        parts = urlsplit(f"//{location}") if LOCATION_PATTERN.fullmatch(location) else None
        if not parts or not parts.hostname or parts.port == 0:
            raise ValueError("expected [NAME=]HOST[:PORT], with an IPv6 host in brackets")
        host = parts.hostname
        if not DNS_NAME_PATTERN.fullmatch(host) and ipaddress.ip_address(host).is_unspecified:
            raise ValueError("the host must be an address that gateways and other replicas can connect to")
        return ReplicaAddress(name or default_name, host, parts.port or DEFAULT_PORT)

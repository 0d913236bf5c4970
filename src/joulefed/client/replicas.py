"""The state of each replica, from its supervisor and its workers."""

import asyncio
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence

import aiohttp
import msgspec
from msgspec.structs import replace

from joulefed import __version__
from joulefed.client.calls import call_endpoint, describe_error_reply
from joulefed.config import ReplicaAddress
from joulefed.errors import UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.endpoints import GATE_STATUS_PATH, HEALTH, RELEASE_HEADER
from joulefed.protocol.membership import Member, Membership, MemberState
from joulefed.protocol.operator import Health, Parameters, ReplicaStatus
from joulefed.runtime.http import send_http_request

TIMEOUT_S = 1.5


class _GateReply(msgspec.Struct):
    state: str
    detail: str = ""
    membership: Membership | None = None
    pending_serials: frozenset[str] = frozenset()
    disk_error: str = ""
    etcd_error: str = ""
    zones: dict[str, str] | None = None


async def inspect_replicas(session: aiohttp.ClientSession, cache: MembershipCache) -> list[ReplicaStatus]:
    """Return the state of each member of the newest list that any of them has."""
    zones: dict[str, str] = {}
    while True:
        membership = cache.membership
        replicas = await asyncio.gather(
            *(_inspect_replica(session, item, cache, zones) for item in membership.all_members)
        )
        if cache.membership is membership:
            return mark_lost_majority([_add_placement(replica, membership, zones) for replica in replicas])


async def list_lagging_replicas(session: aiohttp.ClientSession, membership: Membership) -> list[str]:
    """Return the reachable members that may still serve a replica that `membership` has removed."""
    replies = await asyncio.gather(
        *(_fetch_gate_status(session, address) for address in membership.addresses), return_exceptions=True
    )
    return [
        address.name
        for address, reply in zip(membership.addresses, replies, strict=True)
        if isinstance(reply, _GateReply)
        and (reply.pending_serials or (reply.membership or membership).generation < membership.generation)
    ]


async def is_replica_failing(session: aiohttp.ClientSession, address: ReplicaAddress) -> bool:
    """Return whether its supervisor, disk or etcd member fails. Its workers may still answer."""
    try:
        gate = await _fetch_gate_status(session, address)
    except (UnavailableError, msgspec.DecodeError):
        return True
    return bool(gate.disk_error or gate.etcd_error)


async def _fetch_gate_status(session: aiohttp.ClientSession, address: ReplicaAddress) -> _GateReply:
    status, content = await send_http_request(
        session, address.supervisor_url + GATE_STATUS_PATH, TIMEOUT_S, headers={RELEASE_HEADER: __version__}
    )
    if status != 200:
        raise UnavailableError(describe_error_reply(status, content))
    return msgspec.json.decode(content, type=_GateReply)


async def _inspect_replica(
    session: aiohttp.ClientSession, member: Member, cache: MembershipCache, zones: dict[str, str]
) -> ReplicaStatus:
    """Add what the replica knows to `cache` and `zones`."""
    address = member.address
    try:
        gate = await _fetch_gate_status(session, address)
    except (UnavailableError, msgspec.DecodeError) as error:
        return ReplicaStatus(address.name, False, "unreachable", str(error), (), member.state)
    cache.adopt_membership(gate.membership)
    zones.update(gate.zones or {})
    membership = cache.membership
    partitions = [  # Not those that are still moving to it.
        partition
        for partition in membership.list_partitions(address.name)
        if not membership.find_move(partition)
        or address.name in membership.select_partition(partition).owner_names
    ]
    results = await fetch_worker_health(session, address, partitions)
    errors = [error for error in (gate.disk_error, gate.etcd_error) if error]
    errors += [str(result) for result in results if not isinstance(result, Health)]
    owned = tuple(result.partition for result in results if isinstance(result, Health) and result.is_owner)
    is_ready = not errors and (bool(partitions) or gate.state == "serving")
    return ReplicaStatus(
        address.name, is_ready, gate.state, gate.detail or "".join(errors[:1]), owned, member.state
    )


def _add_placement(replica: ReplicaStatus, membership: Membership, zones: Mapping[str, str]) -> ReplicaStatus:
    groups = (item for item in membership.groups if item.partitions)
    group = next((item.name for item in groups if replica.name in item.replica_names), None)
    is_voter = not membership.is_storage_only(replica.name)
    return replace(replica, group=group, is_voter=is_voter, zone=zones.get(replica.name))


def list_critical_zones(replicas: Sequence[ReplicaStatus], membership: Membership) -> tuple[str, ...]:
    """Return the zones whose loss would leave the voters, or a group that has one now, without a majority."""
    lost_groups = describe_lost_groups(replicas)
    groups = tuple(group for group in membership.groups if group.name not in lost_groups)
    working = replace(membership, groups=groups)
    ready = [item for item in replicas if item.is_ready or item.state == "no_majority"]
    return tuple(
        zone
        for zone in sorted({item.zone for item in ready if item.zone})
        if working.count_tolerated_failures([item.name for item in ready if item.zone != zone]) < 0
    )


def describe_lost_groups(replicas: Sequence[ReplicaStatus]) -> dict[str, str]:
    """Return a description of each group that has no majority of ready replicas, by its name."""
    sizes = Counter(item.group for item in replicas if item.group)
    ready_counts = Counter(item.group for item in replicas if item.is_ready)
    return {
        name: f"{name} has lost its majority: {ready_counts[name]} of its {size} replicas are ready, "
        "so its farms take no part in rounds"
        for name, size in sizes.items()
        if 2 * ready_counts[name] <= size
    }


def describe_missing_partitions(partitions: Sequence[int]) -> list[str]:
    """Return a note for a result that omits `partitions`, if there are any."""
    numbers = " ".join(map(str, partitions))
    note = f"a group has lost its majority, so the farms of partitions {numbers} are left out"
    return [note] if partitions else []


def mark_lost_majority(replicas: list[ReplicaStatus]) -> list[ReplicaStatus]:
    """Give the state `no_majority` to each of `replicas` that runs, but cannot serve without the others."""
    voters = [item for item in replicas if item.is_voter and item.member_state is not MemberState.REGISTERED]
    running_count, required_count = sum(item.state == "serving" for item in voters), len(voters) // 2 + 1
    subject = "replicas with etcd" if any(item.group for item in replicas) else "replicas"
    detail = (
        f"the majority is lost: {running_count} of {len(voters)} {subject} run, and {required_count} must"
    )
    lost_groups = describe_lost_groups(replicas)

    def mark_replica(item: ReplicaStatus) -> ReplicaStatus:
        if item.state == "serving" and not item.is_ready and running_count < required_count:
            return replace(item, state="no_majority", detail=detail)
        if item.is_ready and item.group in lost_groups:
            return replace(item, state="no_majority", detail=lost_groups[item.group])
        return item

    return list(map(mark_replica, replicas))


async def fetch_worker_health(
    session: aiohttp.ClientSession, address: ReplicaAddress, partitions: Iterable[int]
) -> list[Health | BaseException]:
    """Return each worker's health, or the error if it has not caught up or is unreachable."""
    urls = map(address.get_worker_url, partitions)
    return await asyncio.gather(
        *(call_endpoint(session, url, HEALTH, Parameters(), TIMEOUT_S) for url in urls),
        return_exceptions=True,
    )

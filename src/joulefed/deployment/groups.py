"""Changing the replicas of a cluster with groups, on the cluster and in its directory."""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import send_replica_expiries
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.members import POLL_INTERVAL_S, check_gateways, choose_replica_name
from joulefed.errors import InputError
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import GROUP_SIZE, Membership, ReplicaAddress
from joulefed.protocol.operator import ReplicaStatus
from joulefed.supervisor.members.mover import list_awaited_names

Location = tuple[ReplicaAddress, str | None]  # With its zone. An empty name selects one.


async def add_group(
    deployment: Deployment, client: OperatorClient, locations: Sequence[Location]
) -> list[str]:
    """Queue the moves to a new group, write its replicas' bundles, and return their names."""
    await client.get_status(include_replicas=False)  # Brings the client's member list up to date.
    addresses, zones = _name_replicas(deployment, client.membership, locations)
    _check_zones(zones, [address.name for address in addresses])
    await _record_replicas(deployment, client, await client.add_group(addresses, zones), addresses, zones)
    return [address.name for address in addresses]


async def add_spare(deployment: Deployment, client: OperatorClient, location: Location) -> str:
    """Register a voter in no group, write its bundle, and return its name."""
    (address,), zones = _name_replicas(deployment, client.membership, [location])
    _check_zones(zones, [address.name])
    membership = await client.add_replica(address, zones.get(address.name))
    await _record_replicas(deployment, client, membership, [address], zones)
    return address.name


async def remove_spare(deployment: Deployment, client: OperatorClient, name: str) -> None:
    if name in client.membership.spare_names:
        await check_gateways(deployment, client, name, await client.get_replicas())
    await client.remove_replica(name, [serial for _, serial in _list_certificates(deployment, [name])])


async def replace_replica(
    deployment: Deployment, client: OperatorClient, name: str, location: Location | None
) -> list[str]:
    """Queue the replacement of `name` by `location`, or else by a spare, and write the successor's bundle.

    Return the successor's name, unless an earlier command has chosen the spare.
    """
    replicas = await client.get_replicas()
    membership = client.membership
    known_zones = deployment.specification.zones or {}
    if location is None:
        if membership.is_leaving(name):
            return []
        location = (_choose_spare(membership, name, replicas, known_zones), None)
    (address,), zones = _name_replicas(deployment, membership, [location])
    if name in known_zones:
        zones.setdefault(address.name, known_zones[name])
    for group in membership.lasting_groups:
        if name in group.replica_names:
            _check_zones(zones, group.replica_names - {name} | {address.name})
    if membership.find_member(name) and not membership.is_leaving(name):
        await check_gateways(deployment, client, name, replicas)
    certificates = _list_certificates(deployment, [name])
    membership = await client.replace_replica(name, address, certificates, zones.get(address.name))
    await _record_replicas(deployment, client, membership, [address], zones)
    return [address.name]


def _choose_spare(
    membership: Membership, name: str, replicas: Sequence[ReplicaStatus], zones: Mapping[str, str]
) -> ReplicaAddress:
    """Return a ready spare, if possible of a zone that the other replicas of the group of `name` lack."""
    peer_names = membership.list_group_peers(name)
    if not peer_names:
        raise InputError(
            f"name={name!r} is no replica of a group, so no spare can take its place: name a HOST"
        )
    placed_names = frozenset().union(*(group.replica_names for group in membership.lasting_groups))
    names = {item.name for item in replicas if item.is_ready}.intersection(
        membership.spare_names
    ) - placed_names
    spares = [
        item for item in membership.addresses if item.name in names and not membership.is_leaving(item.name)
    ]
    if not spares:
        raise InputError(f"the cluster has no ready spare: name the HOST that replaces {name}")
    peer_zones = {zones.get(peer_name) for peer_name in peer_names}
    return min(spares, key=lambda address: zones.get(address.name) in peer_zones)


async def drain_group(
    deployment: Deployment, client: OperatorClient, name: str, lost_name: str | None = None
) -> None:
    """Queue the moves that empty the group `name`, unless an interrupted command has already emptied it."""
    await client.get_status(include_replicas=False)
    group = client.membership.get_group(name)
    if group is not None or deployment.specification.membership.get_group(name) is None:
        certificates = _list_certificates(deployment, group.replica_names if group else ())
        await client.drain_group(name, certificates, lost_name)


async def follow_moves(
    deployment: Deployment, client: OperatorClient, report_progress: Callable[[str], None]
) -> None:
    """Return once no move is left, the voters have changed, and the removed replicas are refused."""
    reported_line = ""
    while True:
        replicas = await client.get_replicas()
        membership = client.membership
        if not membership.is_changing_groups:
            break
        line = _describe_step(membership, replicas)
        if line != reported_line:
            reported_line = line
            report_progress(line)
        await asyncio.sleep(POLL_INTERVAL_S)
    deployment.record_membership(membership)
    serials = [serial for _, serial in _list_certificates(deployment, membership.removed_names)]
    for serial in serials:
        deployment.authority.record_revocation(serial)
    while await client.list_lagging_replicas():
        await asyncio.sleep(POLL_INTERVAL_S)
    await client.revoke_certificates(serials)


def _describe_step(membership: Membership, replicas: Sequence[ReplicaStatus]) -> str:
    member = membership.changing_member
    if member is not None:
        return f"the voter {member.name} is {member.state}"
    line = "removing the replicas that have no partition left"
    if membership.moves:
        line = membership.moves[0].description
    elif membership.planned_voters:
        line = f"the voters will be {', '.join(sorted(membership.planned_voters))}"
    names = list_awaited_names(membership)
    causes = [
        f"{item.name} ({item.detail})" if item.is_ready else item.name
        for item in replicas
        if item.name in names and (not item.is_ready or item.detail)
    ]
    return line + (f"; waiting for {', '.join(causes)}" if causes else "")


def _name_replicas(
    deployment: Deployment, membership: Membership, locations: Sequence[Location]
) -> tuple[list[ReplicaAddress], dict[str, str]]:
    """Return the named addresses, and the zones of all replicas."""
    used_names = {
        identity.name
        for identity in deployment.authority.list_certificates()
        if identity.role is Role.REPLICA
    }
    zones = dict(deployment.specification.zones or {})
    addresses = []
    for address, zone in locations:
        name = address.name or choose_replica_name(membership, address, used_names)
        if name in used_names and all(member.name != name for member in membership.all_members):
            raise InputError(f"name={name!r} belongs, or belonged, to another replica")
        used_names.add(name)
        addresses.append(replace(address, name=name))
        if zone is not None:
            zones[name] = zone
    return addresses, zones


def _check_zones(zones: Mapping[str, str], names: Collection[str]) -> None:
    unzoned_names = sorted(set(names) - zones.keys())
    if zones and unzoned_names:
        raise InputError(
            f"{unzoned_names[0]} has no zone, but other replicas have: append @ZONE to its address"
        )
    group_zones = {zones[name] for name in names if name in zones}
    if len(set(zones.values())) >= GROUP_SIZE and len(group_zones) < len(names):
        raise InputError(f"the group would have two replicas in one zone: it has only {sorted(group_zones)}")


def _list_certificates(deployment: Deployment, names: Collection[str]) -> list[tuple[str, str]]:
    """Return the name and the serial number of each certificate of the replicas `names`."""
    identities = deployment.authority.list_certificates()
    return [
        (item.name, item.serial) for item in identities if item.role is Role.REPLICA and item.name in names
    ]


async def _record_replicas(
    deployment: Deployment,
    client: OperatorClient,
    membership: Membership,
    addresses: Sequence[ReplicaAddress],
    zones: dict[str, str],
) -> None:
    deployment.record_membership(membership, zones)
    for address in addresses:
        deployment.write_added_replica_bundle(address, membership)
    await send_replica_expiries(deployment.authority, client)

"""Adding and draining groups, and replacing their replicas, on the cluster and in its directory."""

import asyncio
from collections.abc import Callable, Collection, Mapping, Sequence

from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import send_replica_expiries
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.members import POLL_INTERVAL_S, choose_replica_name
from joulefed.errors import InputError
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import GROUP_SIZE, Membership, ReplicaAddress

Location = tuple[ReplicaAddress, str | None]  # With its zone. An empty name selects one.


async def add_group(
    deployment: Deployment, client: OperatorClient, locations: Sequence[Location]
) -> list[str]:
    """Queue the moves to a new group, write its replicas' bundles, and return their names."""
    await client.get_status(include_replicas=False)  # Brings the client's member list up to date.
    addresses, zones = _name_replicas(deployment, client.membership, locations)
    _check_zones(zones, [address.name for address in addresses])
    await _record_replicas(deployment, client, await client.add_group(addresses), addresses, zones)
    return [address.name for address in addresses]


async def replace_replica(
    deployment: Deployment, client: OperatorClient, name: str, location: Location
) -> str:
    """Queue the move from `name` to a new replica, write its bundle, and return its name."""
    await client.get_status(include_replicas=False)
    zone = location[1] or (deployment.specification.zones or {}).get(name)
    (address,), zones = _name_replicas(deployment, client.membership, [(location[0], zone)])
    for group in client.membership.groups:
        if group.partitions and name in group.replica_names:
            _check_zones(zones, group.replica_names - {name} | {address.name})
    membership = await client.replace_replica(name, address, _list_certificates(deployment, [name]))
    await _record_replicas(deployment, client, membership, [address], zones)
    return address.name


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
    """Return once no move is left, and the replicas without a partition are removed and refused."""
    reported_line = ""
    while True:
        replicas = await client.get_replicas()
        membership = client.membership
        if not membership.is_changing_groups:
            break
        line = "removing the replicas that have no partition left"
        for move in membership.moves[:1]:
            names = {address.name for address in membership.list_target_replicas(move)}
            names.update(*map(membership.list_awaited_sources, move.partitions))
            absent_names = [item.name for item in replicas if item.name in names and not item.is_ready]
            line = move.description + (f"; waiting for {', '.join(absent_names)}" if absent_names else "")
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

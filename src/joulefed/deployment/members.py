"""Adding and removing replicas, on the cluster and in the operator's cluster directory."""

import asyncio
import itertools
from collections.abc import Callable

from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import get_identity
from joulefed.errors import InputError, JoulefedError
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Membership, MemberState, ReplicaAddress
from joulefed.protocol.operator import ReplicaStatus

POLL_INTERVAL_S = 0.3
MAX_LISTED_GATEWAY_COUNT = 5
STEP_DESCRIPTIONS = {
    MemberState.REGISTERED: "waiting for `joulefed coordinator run` on its machine",
    MemberState.ADDING: "joining etcd, and fetching the newest rounds",
    MemberState.COPYING: "copying the retained rounds",
    MemberState.ACTIVE: "it counts in every majority",
    MemberState.DRAINING: "the others take its partitions, and copy the rounds that they lack",
    MemberState.REMOVING: "leaving etcd",
}


async def add_replica(deployment: Deployment, client: OperatorClient, address: ReplicaAddress) -> str:
    """Register `address`, write its bundle, and return its name. An empty `address.name` selects one."""
    await client.get_status(include_replicas=False)  # Brings the client's member list up to date.
    address = replace(address, name=address.name or _choose_name(client.membership, address))
    membership = await client.add_replica(address)
    deployment.record_membership(membership)
    deployment.write_added_replica_bundle(address, membership)
    return address.name


async def remove_replica(
    deployment: Deployment, client: OperatorClient, name: str, report_progress: Callable[[str], None]
) -> None:
    """Return once the cluster has removed `name` and refuses its certificates."""
    replicas = {replica.name: replica for replica in await client.get_replicas()}
    # A gateway that knows only a dead replica is stranded already.
    if name in replicas and replicas[name].is_ready:
        remaining_names = {item.name for item in replicas.values() if item.is_ready} - {name}
        if remaining_names:  # Otherwise the cluster has a better reason to refuse.
            await _check_gateways(deployment, client, name, remaining_names)
    identities = map(get_identity, deployment.authority.list_certificates())
    serials = [item.serial for item in identities if (item.role, item.name) == (Role.REPLICA, name)]
    await client.remove_replica(name, serials)
    if await follow_change(client, name, report_progress) is not None:
        raise JoulefedError(f"the removal of {name} was undone, because too few of the others stayed ready")
    for serial in serials:
        deployment.authority.record_revocation(serial)
    deployment.record_membership(client.membership)
    if names := await client.list_lagging_replicas():
        report_progress(f"waiting for {' and '.join(names)} to close the connections of {name}")
        while await client.list_lagging_replicas():
            await asyncio.sleep(POLL_INTERVAL_S)
    await client.revoke_certificates(serials)


async def follow_change(
    client: OperatorClient, name: str, report_progress: Callable[[str], None]
) -> ReplicaStatus | None:
    """Report each step until `name` is active, and return its status; or until it is gone."""
    reported_line = ""
    while replica := next((item for item in await client.get_replicas() if item.name == name), None):
        line = f"{name} is {replica.member_state}: {STEP_DESCRIPTIONS[replica.member_state]}"
        if replica.member_state is MemberState.ADDING and replica.state != "serving" and replica.detail:
            line += f" ({replica.detail})"
        if replica.member_state is MemberState.ACTIVE and not replica.is_ready:
            line += f", but is not ready ({replica.state})"
        if line != reported_line:
            report_progress(reported_line := line)
        if replica.member_state is MemberState.ACTIVE:
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    return replica


def _choose_name(membership: Membership, address: ReplicaAddress) -> str:
    for member in membership.members:
        if (member.address.host, member.address.port) == (address.host, address.port):
            return member.name
    used_names = membership.removed_names | {member.name for member in membership.members}
    names = (f"replica-{number}" for number in itertools.count(len(used_names) + 1))
    return next(name for name in names if name not in used_names)


async def _check_gateways(
    deployment: Deployment, client: OperatorClient, name: str, remaining_names: set[str]
) -> None:
    stranded = [
        f"{gateway.gateway_id!r} of farm {farm.farm_id!r}"
        for farm in (await client.get_fleet()).farms
        for gateway in farm.gateways
        if not gateway.is_revoked
        # A gateway of release 0.2.0 knows only the replicas of its configuration file.
        and (
            known_names := gateway.replica_names
            or deployment.read_gateway_seeds(farm.farm_id, gateway.gateway_id)
        )
        and remaining_names.isdisjoint(known_names)
    ]
    if stranded:
        raise InputError(
            f"removing {name} would strand {len(stranded)} gateway(s) that know no other ready replica, "
            f"such as {', '.join(stranded[:MAX_LISTED_GATEWAY_COUNT])}. Let each connect with "
            "release 0.3.0 or later, or revoke it"
        )

"""Adding and removing replicas, on the cluster and in the operator's cluster directory."""

import asyncio
import itertools
import time
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from joulefed.client.operator import OperatorClient
from joulefed.deployment.access import read_serials_before_restore
from joulefed.deployment.bundles import Deployment
from joulefed.deployment.certificates import Authority
from joulefed.deployment.fleet_checks import list_gateways
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import (
    Membership,
    MemberState,
    ReplicaAddress,
    count_required_witnesses,
)
from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM, MIN_PROTOCOL_VERSION, PROTOCOL_VERSION
from joulefed.protocol.operator import MAX_GATEWAY_SILENCE_S, Fleet, GatewayLoad, ReplicaStatus
from joulefed.supervisor.members.steps import LEAVING_STATES

POLL_INTERVAL_S = 0.3
GATEWAY_TIMEOUT_S = 60.0
MAX_LISTED_GATEWAY_COUNT = 5
CHECKED_REMOVAL_STATES = (MemberState.ADDING, MemberState.COPYING, MemberState.ACTIVE)
STEP_DESCRIPTIONS = {
    MemberState.REGISTERED: "waiting for `joulefed coordinator run` on its machine",
    MemberState.ADDING: "joining etcd, and fetching the newest rounds",
    MemberState.COPYING: "copying the retained rounds",
    MemberState.ACTIVE: "it counts in every majority",
    MemberState.DRAINING: "the others take its partitions, and copy the rounds that they lack",
    MemberState.REMOVING: "leaving etcd",
}


async def add_replica(
    deployment: Deployment, client: OperatorClient, address: ReplicaAddress, zone: str | None = None
) -> str:
    """Register `address`, write its bundle, and return its name. An empty `address.name` selects one."""
    await client.get_status(include_replicas=False)  # Brings the client's member list up to date.
    revoked_serials = deployment.authority.list_revoked_serials()
    identities = deployment.authority.list_certificates()
    revoked_names = {
        item.name for item in identities if item.role is Role.REPLICA and item.serial in revoked_serials
    }
    if address.name in revoked_names - client.membership.removed_names:  # A restore has forgotten it.
        raise InputError(f"{address.name} was removed from the cluster: choose another name")
    address = replace(
        address, name=address.name or choose_replica_name(client.membership, address, revoked_names)
    )
    names = {address.name, *(member.name for member in client.membership.members)}
    bundle_names = {item.name for item in client.membership.addresses}
    bundle_names.update(name for name in names if deployment.get_replica_config_path(name).exists())
    bundle_count = len(bundle_names - client.membership.select_names(*LEAVING_STATES))
    needs_gateways = address.name not in bundle_names and needs_informed_gateways(
        len(names), bundle_count, len(client.membership.owner_names)
    )
    if needs_gateways:
        await _require_contact(deployment, client, address.name, names)
    membership = await client.add_replica(address)
    zones = (deployment.specification.zones or {}) | {address.name: zone} if zone else None
    deployment.record_membership(membership, zones)
    if needs_gateways:  # Without its bundle, the replica cannot join.
        await _wait_for_gateways(deployment, client, address.name, membership)
        for config in deployment.list_gateways():
            MembershipCache(config).adopt_membership(membership)
    deployment.write_added_replica_bundle(address, membership)
    return address.name


def needs_informed_gateways(member_count: int, bundle_count: int, active_count: int) -> bool:
    """Return whether one more bundle could let the cluster outgrow a list that a gateway accepts."""
    return count_required_witnesses(member_count) > min(count_required_witnesses(bundle_count), active_count)


async def remove_replica(
    deployment: Deployment, client: OperatorClient, name: str, report_progress: Callable[[str], None]
) -> None:
    """Return once the cluster has removed `name` and refuses its certificates."""
    replicas = {replica.name: replica for replica in await client.get_replicas()}
    await check_gateways(deployment, client, name, replicas.values())
    if name in replicas and replicas[name].member_state in CHECKED_REMOVAL_STATES:
        await _require_known_members(deployment, client, name, replicas.keys() - {name})
    elif name in client.membership.select_names(MemberState.REGISTERED):
        await _require_connected_gateways(deployment, client, name, replicas.keys() - {name})
    identities = deployment.authority.list_certificates()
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
    while True:
        replicas = await client.get_replicas()
        if (replica := next((item for item in replicas if item.name == name), None)) is None:
            return None
        line = f"{name} is {replica.member_state}: {STEP_DESCRIPTIONS[replica.member_state]}"
        if replica.member_state is MemberState.ADDING and replica.state != "serving" and replica.detail:
            line += f" ({replica.detail})"
        if replica.member_state is MemberState.ACTIVE and not replica.is_ready:
            line += f", but is not ready ({replica.state})"
        if not any(item.is_ready for item in replicas):
            line += "; no replica is ready, see `joulefed status`"
        if line != reported_line:
            report_progress(reported_line := line)
        if replica.member_state is MemberState.ACTIVE:
            return replica
        await asyncio.sleep(POLL_INTERVAL_S)


def choose_replica_name(membership: Membership, address: ReplicaAddress, revoked_names: set[str]) -> str:
    for member in membership.all_members:
        if (member.address.host, member.address.port) == (address.host, address.port):
            return member.name
    used_names = membership.removed_names | revoked_names | {member.name for member in membership.all_members}
    names = (f"replica-{number}" for number in itertools.count(len(used_names) + 1))
    return next(name for name in names if name not in used_names)


async def _list_exposed_gateways(
    deployment: Deployment, client: OperatorClient, names: set[str]
) -> dict[str, GatewayLoad]:
    """Return, by description, the gateways that know so few of `names` that all could be old machines.

    Those would serve without the others. A gateway refuses them only if it has a newer member list.
    `storage/pilot_marker.py` protects the gateways that have never connected, but only from a pilot.
    """
    fleet, generations = await client.get_fleet(), await client.fetch_gateway_generations()
    keys = _list_possibly_connected_gateways(deployment.authority, fleet)
    exposed, staying_names = {}, names - client.membership.select_names(*LEAVING_STATES)
    for farm_id, item in list_gateways(fleet, deployment.get_client_config_path()):
        key = (farm_id, item.gateway_id)
        if not item.is_revoked and (key in keys or _can_outgrow_two_members(client.membership, names)):
            generation = item.member_generation
            if key in generations:
                generation = max(generation or 0, generations[key])
            known_names = _read_known_names(deployment, farm_id, item)
            if generation == client.membership.generation:
                known_names = {address.name for address in client.membership.addresses}
            if len(staying_names & known_names) < count_required_witnesses(len(names)):
                exposed[f"{item.gateway_id!r} of farm {farm_id!r}"] = replace(
                    item, member_generation=generation
                )
    return exposed


def _can_outgrow_two_members(membership: Membership, names: set[str]) -> bool:
    """Return whether a list of two or more can have under half of `names`.

    Every removed replica counts: it can join a snapshot of the pilot, and a copy of a gateway's bundle may
    not know of its removal.
    """
    leaving_names = ({item.name for item in membership.members} - names) | membership.select_names(
        *LEAVING_STATES
    )
    return 2 - len(membership.removed_names | leaving_names) < count_required_witnesses(len(names))


def _list_possibly_connected_gateways(authority: Authority, fleet: Fleet) -> set[tuple[str, str]]:
    """Return the farm and id of each unrevoked gateway, unless `fleet` proves that it has never connected.

    A restore forgets every gateway, and a full farm the one whose slot another has taken.
    """
    keys = {
        (farm.farm_id, item.gateway_id)
        for farm in fleet.farms
        for item in farm.gateways
        if not item.is_revoked
    }
    full_farm_ids = {farm.farm_id for farm in fleet.farms if len(farm.gateways) >= MAX_GATEWAYS_PER_FARM}
    serials = read_serials_before_restore(authority, fleet.restored_round_id) if fleet.is_restored else set()
    for certificates in authority.group_unrevoked_by_key(Role.GATEWAY):
        identity = certificates[0]
        if identity.farm_id in full_farm_ids or any(item.serial in serials for item in certificates):
            keys.add((identity.farm_id, identity.name))
    return keys


def _read_known_names(deployment: Deployment, farm_id: str, gateway: GatewayLoad) -> set[str]:
    """Return the members that `gateway` has declared, or else those that had joined at its enrollment."""
    if gateway.replica_names or not (config := deployment.read_gateway_config(farm_id, gateway.gateway_id)):
        return set(gateway.replica_names)
    return {item.name for item in MembershipCache(config).membership.addresses if item in config.replicas}


async def _require_contact(
    deployment: Deployment, client: OperatorClient, name: str, names: set[str]
) -> None:
    """Raise InputError, before `name` is registered, if a gateway is not expected to store the new list."""
    deadline_s = time.monotonic() + GATEWAY_TIMEOUT_S
    while True:
        gateways = await _list_exposed_gateways(deployment, client, names)
        unable = [key for key, item in gateways.items() if _is_silent_or_too_old(item)]
        absent = [  # Just after a restore, these may still be reconnecting.
            key for key, item in gateways.items() if _has_never_connected(item) and key not in unable
        ]
        if unable or (absent and time.monotonic() >= deadline_s):
            raise InputError(f"cannot add {name}: {_describe_uninformed_gateways(unable + absent)}")
        if not absent:
            return
        await asyncio.sleep(POLL_INTERVAL_S)


def _is_silent_or_too_old(gateway: GatewayLoad) -> bool:
    is_too_old = gateway.is_outdated or (gateway.protocol_version or PROTOCOL_VERSION) < MIN_PROTOCOL_VERSION
    return is_too_old or (gateway.last_contact_s or 0.0) > MAX_GATEWAY_SILENCE_S


async def _wait_for_gateways(
    deployment: Deployment, client: OperatorClient, name: str, membership: Membership
) -> None:
    names, deadline_s = {member.name for member in membership.members}, time.monotonic() + GATEWAY_TIMEOUT_S
    while pending := _select_outdated(await _list_exposed_gateways(deployment, client, names), membership):
        if time.monotonic() >= deadline_s:
            raise UnavailableError(
                f"{name} is registered, but gets no bundle yet: {_describe_uninformed_gateways(pending)}. "
                f"Until {name} runs or is removed, a restart of the cluster needs `joulefed cluster vouch`"
            )
        await asyncio.sleep(POLL_INTERVAL_S)


async def _require_known_members(
    deployment: Deployment, client: OperatorClient, name: str, remaining_names: set[str]
) -> None:
    exposed = await _list_exposed_gateways(deployment, client, remaining_names)
    if outdated := _select_outdated(exposed, client.membership):
        deployment.record_membership(client.membership)  # An uninstalled bundle may list only `name`.
        raise InputError(f"cannot remove {name}: {_describe_uninformed_gateways(outdated)}")


async def _require_connected_gateways(
    deployment: Deployment, client: OperatorClient, name: str, remaining_names: set[str]
) -> None:
    """With its bundle, the registered replica `name` can join a snapshot of the pilot after its removal."""
    if deployment.get_replica_config_path(name).exists():
        exposed = await _list_exposed_gateways(deployment, client, remaining_names)
        if absent := [
            key for key, item in exposed.items() if _has_never_connected(item) or _is_silent_or_too_old(item)
        ]:
            deployment.record_membership(client.membership)
            raise InputError(f"cannot remove {name}: {_describe_uninformed_gateways(absent)}")


def _has_never_connected(gateway: GatewayLoad) -> bool:
    return gateway.last_contact_s is None and gateway.member_generation is None


def _select_outdated(gateways: dict[str, GatewayLoad], membership: Membership) -> list[str]:
    return [key for key, item in gateways.items() if (item.member_generation or 0) < membership.generation]


def _describe_uninformed_gateways(descriptions: list[str]) -> str:
    return (
        f"{len(descriptions)} gateway(s) must first store the new member list, or they would trust a "
        f"snapshot of earlier members: {', '.join(descriptions[:MAX_LISTED_GATEWAY_COUNT])}. "
        "Let each connect with release 0.4.0 or later, or revoke it and enroll it again after the change. "
        "Then repeat this command"
    )


async def check_gateways(
    deployment: Deployment, client: OperatorClient, name: str, replicas: Iterable[ReplicaStatus]
) -> None:
    """Raise InputError if `name` is the last ready replica that a gateway knows."""
    ready_names = {item.name for item in replicas if item.is_ready}
    remaining_names = ready_names - {name}
    if name not in ready_names or not remaining_names:  # In the second case, the cluster refuses.
        return
    fleet = await client.get_available_fleet()
    stranded = [
        f"{gateway.gateway_id!r} of farm {farm_id!r}"
        for farm_id, gateway in list_gateways(fleet, deployment.get_client_config_path())
        if not gateway.is_revoked
        # A gateway that has declared no list knows only the replicas of its configuration file.
        and (
            known_names := gateway.replica_names or deployment.read_gateway_seeds(farm_id, gateway.gateway_id)
        )
        and remaining_names.isdisjoint(known_names)
        # With groups, a gateway also knows some voters, which it does not declare.
        and (name in known_names or not client.membership.groups)
    ]
    if stranded:
        raise InputError(
            f"removing {name} would strand {len(stranded)} gateway(s) that know no other ready replica, "
            f"such as {', '.join(stranded[:MAX_LISTED_GATEWAY_COUNT])}. Let each connect with "
            "release 0.4.0 or later, or revoke it"
        )

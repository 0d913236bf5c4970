"""The member lists in the bundles of a growing pilot, and the checks of its gateways."""

from unittest.mock import AsyncMock

import pytest

from joulefed.cli.connection import load_client_config
from joulefed.client import operator
from joulefed.deployment import access, members
from joulefed.deployment.bundles import Deployment
from joulefed.errors import InputError, JoulefedError, UnavailableError
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Member, Membership, MemberState, ReplicaAddress
from joulefed.protocol.operator import FarmStatus, Fleet, GatewayLoad, ReplicaStatus, RoundHistory
from joulefed.supervisor.members.steps import begin_removal
from tests.support.in_process_cli import run_for_json

GATEWAY_ROW = {"farm_id": "farm", "gateway_id": "g"}


def build_address(number):
    return ReplicaAddress(f"replica-{number}", "127.0.0.1", 1000 * number)


def build_membership(generation, states):
    items = (Member(build_address(number), MemberState(state)) for number, state in states.items())
    return Membership(generation=generation, partition_count=1, members=tuple(items))


def build_active_membership(count):
    return build_membership(count, dict.fromkeys(range(1, count + 1), "active"))


def read_membership(config_path):
    return MembershipCache(load_client_config(config_path)).membership


@pytest.fixture
def deployment(tmp_path):
    run_for_json("cluster", "init", tmp_path, "--replica=127.0.0.1:1000", "--sensors=4")
    return Deployment(tmp_path)


def test_client_that_is_issued_after_a_growth_has_its_member_list(deployment):
    deployment.record_membership(grown := build_membership(9, dict.fromkeys((1, 2, 3), "active")))
    assert read_membership(deployment.write_client_bundle(Role.OPERATOR, "anna")) == grown


def test_gateway_bundle_from_a_growth_gets_the_list_in_which_the_replicas_have_joined(deployment):
    deployment.record_membership(build_membership(2, {1: "active", 2: "registered", 3: "registered"}))
    (bundle,) = deployment.enroll_gateways([GATEWAY_ROW])
    deployment.record_membership(grown := build_membership(9, dict.fromkeys((1, 2, 3), "active")))
    assert read_membership(bundle.config) == grown


async def test_client_gets_the_list_from_a_replica_that_it_knows_as_registered(deployment, monkeypatch):
    async def call_endpoint(_, url, *__):
        if url != build_address(2).get_worker_url(0):
            raise UnavailableError("refused")
        return RoundHistory([])

    async def inspect_replicas(_, cache):
        cache.adopt_membership(build_membership(9, {2: "active"}))

    monkeypatch.setattr(operator, "call_endpoint", call_endpoint)
    monkeypatch.setattr(operator, "inspect_replicas", inspect_replicas)
    deployment.record_membership(build_membership(1, {1: "active", 2: "registered"}))
    config = load_client_config(deployment.write_client_bundle(Role.OPERATOR, "anna"))
    async with operator.OperatorClient(config) as client:
        assert await client.list_rounds() == []


@pytest.mark.parametrize(("generation", "message"), [(4, "requested"), (3, "must first store")])
async def test_only_an_outdated_gateway_holds_up_the_removal_of_a_joining_replica(
    deployment, generation, message
):
    client = AsyncMock(**{"remove_replica.side_effect": InputError("requested")})
    client.membership = build_membership(4, {1: "active", 2: "adding", 3: "registered"})
    client.get_replicas.return_value = [
        ReplicaStatus(item.name, item.name == "replica-1", "", "", (), item.state)
        for item in client.membership.members
    ]
    gateway = GatewayLoad("g", 1, 0, replica_names=("replica-1",))
    client.get_fleet.return_value = Fleet([AsyncMock(farm_id="farm", gateways=[gateway])], [])
    client.fetch_gateway_generations.return_value = {("farm", "g"): generation}
    with pytest.raises(InputError, match=message):
        await members.remove_replica(deployment, client, "replica-2", print)


async def test_growth_waits_for_a_gateway_that_a_restore_has_forgotten(deployment, monkeypatch):
    monkeypatch.setattr(members, "GATEWAY_TIMEOUT_S", 0.0)
    deployment.enroll_gateways([GATEWAY_ROW])
    client = AsyncMock(membership=build_membership(0, {1: "active"}))
    client.get_fleet.return_value = Fleet([], [], is_restored=True)
    client.fetch_gateway_generations.return_value = {}
    client.add_replica.return_value = build_membership(1, {1: "active", 2: "registered"})
    with pytest.raises(JoulefedError, match="must first store"):
        await members.add_replica(deployment, client, build_address(2))


def build_pilot_client(gateways=(), **fleet_fields):
    client = AsyncMock(membership=build_membership(0, {1: "active"}))
    farm = FarmStatus("farm", 0, 0, None, True, list(gateways))
    client.get_fleet.return_value = Fleet([farm], [], **fleet_fields)
    client.get_available_fleet = client.get_fleet
    client.fetch_gateway_generations.return_value = {}
    client.add_replica.return_value = build_membership(1, {1: "active", 2: "registered"})
    return client


@pytest.mark.parametrize(
    ("gateways", "is_restored"),
    [
        pytest.param([], True, id="restore"),
        pytest.param([GatewayLoad(str(n), 1, 0, is_revoked=True) for n in range(16)], False, id="full farm"),
        pytest.param([GatewayLoad("g", 1, 0)], False, id="entry without time or serial"),
        pytest.param([GatewayLoad("g", 1, 0, last_contact_s=1.0, protocol_version=2)], False, id="0.3.0"),
    ],
)
async def test_growth_registers_nothing_until_the_gateway_is_revoked(
    deployment, monkeypatch, gateways, is_restored
):
    monkeypatch.setattr(members, "GATEWAY_TIMEOUT_S", 0.0)
    deployment.enroll_gateways([GATEWAY_ROW])
    client = build_pilot_client(gateways, is_restored=is_restored)
    with pytest.raises(InputError, match=r"1 gateway.*'g' of farm 'farm'"):
        await members.add_replica(deployment, client, build_address(2))
    client.add_replica.assert_not_called()
    deployment.authority.record_revocation(*access.find_gateway_serials(deployment.authority, "farm", "g"))
    assert await members.add_replica(deployment, client, build_address(2)) == "replica-2"


async def test_growth_skips_an_uninstalled_gateway_only_if_enrolled_after_the_last_restore(
    deployment, monkeypatch
):
    monkeypatch.setattr(members, "GATEWAY_TIMEOUT_S", 0.0)
    access._get_restore_record_path(deployment.authority, 7).touch()
    deployment.enroll_gateways([GATEWAY_ROW])
    first, second = (build_pilot_client(is_restored=True, restored_round_id=n) for n in (7, 8))
    with pytest.raises(InputError, match="must first store"):
        await members.add_replica(deployment, second, build_address(2))
    assert await members.add_replica(deployment, first, build_address(2)) == "replica-2"


@pytest.mark.parametrize(
    ("enrolled_count", "count", "is_refused"),
    [(1, 1, False), (1, 2, False), (1, 3, False), (1, 4, True), (3, 4, False), (3, 6, True), (4, 6, False)],
)
async def test_growth_waits_for_an_uninstalled_gateway_that_could_trust_two_or_more_snapshots(
    deployment, monkeypatch, enrolled_count, count, is_refused
):
    monkeypatch.setattr(members, "GATEWAY_TIMEOUT_S", 0.0)
    deployment.record_membership(build_active_membership(enrolled_count))
    deployment.enroll_gateways([GATEWAY_ROW])
    client = build_pilot_client()
    client.membership = build_active_membership(count)
    client.add_replica.side_effect = InputError("requested")
    with pytest.raises(InputError, match="must first store" if is_refused else "requested"):
        await members.add_replica(deployment, client, build_address(count + 1))


@pytest.mark.parametrize(("enrolled_count", "message"), [(1, "must first store"), (3, "requested")])
async def test_replacement_waits_for_an_uninstalled_gateway_that_could_trust_the_removed_replica(
    deployment, enrolled_count, message
):
    deployment.record_membership(build_active_membership(enrolled_count))
    deployment.enroll_gateways([GATEWAY_ROW])
    client = build_pilot_client()
    client.membership, client.remove_replica.side_effect = build_active_membership(4), InputError("requested")
    client.get_replicas.return_value = [
        ReplicaStatus(item.name, True, "", "", (), item.state) for item in client.membership.members
    ]
    with pytest.raises(InputError, match=message):
        await members.remove_replica(deployment, client, "replica-2", print)


async def test_growth_waits_for_an_uninstalled_gateway_that_was_enrolled_before_a_removal(
    deployment, monkeypatch
):
    monkeypatch.setattr(members, "GATEWAY_TIMEOUT_S", 0.0)
    deployment.enroll_gateways([GATEWAY_ROW])
    await members.add_replica(deployment, client := build_pilot_client(), build_address(2))
    client.membership = client.add_replica.return_value.build_successor(
        members=client.membership.members, removed_names=frozenset({"replica-2"})
    )
    deployment.record_membership(client.membership)
    client.add_replica.return_value = build_membership(3, {1: "active", 3: "registered"})
    with pytest.raises(InputError, match="must first store"):
        await members.add_replica(deployment, client, build_address(3))
    deployment.authority.record_revocation(*access.find_gateway_serials(deployment.authority, "farm", "g"))
    assert await members.add_replica(deployment, client, build_address(3)) == "replica-3"


@pytest.mark.parametrize(
    ("count", "has_bundle", "message"),
    [(2, True, "requested"), (3, False, "requested"), (3, True, "must first store")],
)
async def test_uninstalled_gateway_holds_up_the_removal_of_a_registered_replica_if_another_stays(
    deployment, count, has_bundle, message
):
    deployment.enroll_gateways([GATEWAY_ROW])
    client = build_pilot_client()
    client.membership = build_membership(2, {1: "active"} | dict.fromkeys(range(2, count + 1), "registered"))
    deployment.record_membership(client.membership)
    if has_bundle:
        deployment.write_added_replica_bundle(build_address(2), client.membership)
    client.remove_replica.side_effect = InputError("requested")
    client.get_replicas.return_value = [
        ReplicaStatus(item.name, False, "", "", (), item.state) for item in client.membership.members
    ]
    with pytest.raises(InputError, match=message):
        await members.remove_replica(deployment, client, "replica-2", print)


def test_list_after_a_removal_is_newer_than_that_of_a_snapshot_that_the_replica_has_joined():
    snapshot = build_membership(1, {1: "active", 2: "registered"})
    joined_generation = snapshot.generation + len(["etcd", "adding", "copying", "active"])
    assert begin_removal(snapshot, "replica-2", {}).generation > joined_generation


@pytest.mark.parametrize(("silence_s", "message"), [(1e6, "must first store"), (20.0, "requested")])
async def test_removal_of_one_of_two_registered_replicas_waits_for_an_offline_gateway(
    deployment, silence_s, message
):
    client = build_pilot_client([GatewayLoad("g", 1, 0, last_contact_s=silence_s, member_generation=2)])
    client.membership = build_membership(2, {1: "active", 2: "registered", 3: "registered"})
    deployment.record_membership(client.membership)
    deployment.write_added_replica_bundle(build_address(2), client.membership)
    client.remove_replica.side_effect = InputError("requested")
    client.get_replicas.return_value = [
        ReplicaStatus(item.name, False, "", "", (), item.state) for item in client.membership.members
    ]
    with pytest.raises(InputError, match=message):
        await members.remove_replica(deployment, client, "replica-2", print)


def test_change_of_members_adds_no_setting_that_an_earlier_release_would_refuse(deployment):
    path = deployment.directory / "cluster.toml"
    path.write_text(path.read_text().replace("precision_bits", "# precision_bits"), "utf-8-sig")
    Deployment(deployment.directory).record_membership(build_membership(9, {2: "active"}))
    assert "precision_bits" not in path.read_text()
    assert Deployment(deployment.directory).specification.replicas == (build_address(2),)


async def test_refused_removal_of_the_lost_pilot_gives_an_uninstalled_gateway_the_other_replicas(deployment):
    (bundle,) = deployment.enroll_gateways([GATEWAY_ROW])
    growing = build_membership(2, {1: "active", 2: "registered", 3: "registered"})
    MembershipCache(load_client_config(bundle.config)).adopt_membership(growing)  # As `replica add` does.
    client = build_pilot_client()
    client.membership = build_active_membership(3)
    client.get_replicas.return_value = [
        ReplicaStatus(item.name, item.name != "replica-1", "", "", (), item.state)
        for item in client.membership.members
    ]
    with pytest.raises(InputError, match="must first store"):
        await members.remove_replica(deployment, client, "replica-1", print)
    assert read_membership(bundle.config).addresses == client.membership.addresses

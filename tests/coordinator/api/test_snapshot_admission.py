"""Each gateway must either hold up a growth, or be held back by a snapshot from before that growth."""

import asyncio
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.api.renewals import RenewalPage, RenewalSender
from joulefed.coordinator.log.records import encode_stored
from joulefed.coordinator.state.inspection import summarize_fleet
from joulefed.deployment import members
from joulefed.protocol.codec import encode_message
from joulefed.protocol.membership import Member, ReplicaAddress
from joulefed.protocol.messages import Connected
from joulefed.protocol.operator import Renewal
from joulefed.storage import pilot_marker
from joulefed.storage.pilot_marker import get_pilot_marker_path
from joulefed.supervisor.start_gate.driver import SqliteGateDriver
from joulefed.supervisor.start_gate.gate import Phase
from tests.support.live_cluster import create_cluster
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT

NEW_GATEWAY = replace(GATEWAY, name="new", serial="2")
HAS_NO_FIX = pytest.mark.xfail(strict=True, raises=AssertionError, reason="pilot-snapshot-serves-old-client")
IS_OPEN = pytest.mark.xfail(strict=True, raises=AssertionError, reason="snapshot-admits-new-gateway")


async def is_admitted(worker, sender, *service_arguments):
    reply = asyncio.Future()
    service = GatewayService(worker, *service_arguments)
    service.submit_message(sender, encode_message(CONNECT), reply.set_result)
    return isinstance(await reply, Connected)


def is_awaited_by_growth(partition, view, sender):
    authority = Mock(**{"group_unrevoked_by_key.return_value": []})
    keys = members._list_possibly_connected_gateways(authority, summarize_fleet(partition, view, 0.0))
    return (sender.farm_id, sender.name) in keys


async def start_supervisor(config, peer_count=0):
    """Return a driver that has ended its catch-up, without child processes."""
    driver = SqliteGateDriver(config, SimpleNamespace(copied_generation=0))
    peers = (Member(ReplicaAddress(f"peer-{index}", "127.0.0.1", 1)) for index in range(peer_count))
    driver.adopt_membership(driver.membership.build_successor(members=(*driver.membership.members, *peers)))
    await driver._confirm_members()
    await driver.close()
    driver.state = replace(driver.state, phase=Phase.SERVING)
    return driver


@pytest.mark.parametrize("peer_count", [0, 1, pytest.param(2, marks=IS_OPEN)])
async def test_restart_holds_back_only_the_gateways_that_have_never_connected(running, peer_count):
    worker = running[0]
    assert await is_admitted(worker, GATEWAY)
    await start_supervisor(worker.config, peer_count)
    assert not await is_admitted(worker, NEW_GATEWAY)
    assert await is_admitted(worker, GATEWAY)
    assert not await is_admitted(worker, NEW_GATEWAY)
    get_pilot_marker_path(worker.config).unlink()  # As an operator's request does.
    assert await is_admitted(worker, NEW_GATEWAY)
    assert is_awaited_by_growth(worker.owner.partition, worker.tracker.view, GATEWAY)


@pytest.mark.parametrize("boot_id", ["first", "second"])
async def test_first_start_is_unconfirmed_only_after_a_reboot(tmp_path, monkeypatch, boot_id):
    monkeypatch.setattr(pilot_marker, "BOOT_ID_PATH", path := tmp_path / "boot_id", raising=False)
    path.write_text("first")
    with await asyncio.to_thread(create_cluster, tmp_path / "cluster", replica_count=1) as cluster:
        path.write_text(boot_id)
        await start_supervisor(config := cluster.replica_configs["replica-1"])
        assert get_pilot_marker_path(config).exists() == (boot_id == "second")


async def test_replica_adopts_only_the_confirmation_of_a_peer_with_its_member_list(running):
    driver = await start_supervisor((worker := running[0]).config, 1)
    confirmed = replace(unconfirmed := driver.build_status(), admits_new_gateways=True)
    for status in (unconfirmed, replace(confirmed, membership=worker.membership), confirmed):
        driver.client = AsyncMock(**{"fetch_statuses.return_value.replies": {driver.peers[0]: status}})
        task = asyncio.create_task(driver._adopt_confirmation())
        await asyncio.sleep(0)
        task.cancel()
        assert driver.build_status().admits_new_gateways == (status is confirmed)
        assert await is_admitted(worker, NEW_GATEWAY) == (status is confirmed)


@HAS_NO_FIX
async def test_snapshot_does_not_admit_a_gateway_that_is_revoked_later(running):
    await is_admitted(worker := running[0], GATEWAY)
    view = worker.tracker.view
    later_view = replace(view, control=replace(view.control, revoked_serials=frozenset([GATEWAY.serial])))
    is_awaited = is_awaited_by_growth(worker.owner.partition, later_view, GATEWAY)
    await start_supervisor(worker.config)
    assert is_awaited or not await is_admitted(worker, GATEWAY)


async def test_restart_admits_a_gateway_whose_renewal_the_registry_lacks(running):
    worker = running[0]
    assert await is_admitted(worker, GATEWAY)
    await start_supervisor(worker.config)
    page = encode_stored(RenewalPage(renewals=[Renewal("b", b"certificate", [GATEWAY.serial, "a"])]))
    await (renewals := RenewalSender())._load_renewals((Mock(),), AsyncMock(return_value=page))
    assert not await is_admitted(worker, replace(GATEWAY, serial="c"), renewals.have_same_key)
    for serial in ("b", "a"):  # The second is on an old disk.
        assert await is_admitted(worker, replace(GATEWAY, serial=serial), renewals.have_same_key)


async def test_gateway_that_is_revoked_later_does_not_confirm_a_snapshot(running):
    await is_admitted(worker := running[0], GATEWAY)
    is_awaited = is_awaited_by_growth(worker.owner.partition, worker.tracker.view, NEW_GATEWAY)
    await start_supervisor(worker.config)
    await is_admitted(worker, GATEWAY)  # The snapshot lacks its revocation.
    assert is_awaited or not await is_admitted(worker, NEW_GATEWAY)


@IS_OPEN
async def test_snapshot_with_the_memory_does_not_admit_a_new_gateway(running):
    worker = running[0]
    is_awaited = is_awaited_by_growth(worker.owner.partition, worker.tracker.view, NEW_GATEWAY)
    assert is_awaited or not await is_admitted(worker, NEW_GATEWAY)

"""Each gateway must either hold up a growth, or be held back by a snapshot from before that growth."""

import asyncio
import struct
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from joulefed.coordinator.api.gateway.service import GatewayService
from joulefed.coordinator.api.gateway.stream import GatewayStream
from joulefed.coordinator.api.renewals import RenewalPage, RenewalSender
from joulefed.coordinator.log.records import encode_stored
from joulefed.coordinator.state.inspection import summarize_farms
from joulefed.deployment import members
from joulefed.protocol.codec import encode_message
from joulefed.protocol.membership import Member, MemberState, ReplicaAddress
from joulefed.protocol.messages import Connected, Declare, Declared, GatewayHealth, Retry
from joulefed.protocol.operator import Fleet, Renewal
from joulefed.protocol.streams import MEMBERS_ID
from joulefed.storage import pilot_marker
from joulefed.storage.pilot_marker import get_pilot_marker_path, record_confirmation
from joulefed.supervisor.start_gate.driver import SqliteGateDriver
from joulefed.supervisor.start_gate.gate import Phase
from tests.support.live_cluster import create_cluster
from tests.support.memory_log import GATEWAY
from tests.support.messages import CONNECT, GATEWAY_PROFILE, build_check_ins, build_constant_batch

NEW_GATEWAY = replace(GATEWAY, name="new", serial="2")
HAS_NO_FIX = pytest.mark.xfail(strict=True, raises=AssertionError, reason="pilot-snapshot-serves-old-client")
HIDES_GAP = pytest.mark.xfail(strict=True, raises=AssertionError, reason="resumed-pilot-shows-no-clock-gap")


async def is_admitted(worker, sender, *service_arguments):
    reply = asyncio.Future()
    service = GatewayService(worker, *service_arguments)
    service.submit_message(sender, encode_message(CONNECT), reply.set_result)
    return isinstance(await reply, Connected)


def is_awaited_by_growth(partition, view, sender):
    authority = Mock(**{"group_unrevoked_by_key.return_value": []})
    keys = members._list_possibly_connected_gateways(
        authority, Fleet(summarize_farms(partition, view, 0.0), [])
    )
    return (sender.farm_id, sender.name) in keys


async def start_supervisor(config, peer_count=0):
    """Return a driver that has ended its catch-up, without child processes."""
    driver = SqliteGateDriver(config, SimpleNamespace(copied_generation=0, adopt_membership=Mock()))
    peers = (Member(ReplicaAddress(f"peer-{index}", "127.0.0.1", 1)) for index in range(peer_count))
    driver.adopt_membership(driver.membership.build_successor(members=(*driver.membership.members, *peers)))
    await driver._confirm_members()
    await driver.close()
    driver.state = replace(driver.state, phase=Phase.SERVING)
    return driver


@pytest.mark.parametrize("peer_count", [0, 1])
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


@pytest.mark.parametrize(("boot_id", "delay_s"), [("first", 9), ("second", 9), ("first", 11)])
async def test_first_start_is_unconfirmed_only_after_a_reboot_or_a_delay(
    tmp_path, monkeypatch, clock, boot_id, delay_s
):
    monkeypatch.setattr(pilot_marker, "BOOT_ID_PATH", path := tmp_path / "boot_id", raising=False)
    path.write_text("first")
    with await asyncio.to_thread(create_cluster, tmp_path / "cluster", replica_count=1) as cluster:
        path.write_text(boot_id)
        clock.unix_time_s += delay_s
        await start_supervisor(config := cluster.replica_configs["replica-1"])
        assert get_pilot_marker_path(config).exists() == (boot_id == "second" or delay_s == 11)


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


@pytest.fixture
def clock(monkeypatch):
    """The replica's wall clock."""
    clock = SimpleNamespace(unix_time_s=1000)
    monkeypatch.setattr(pilot_marker, "time", SimpleNamespace(time=lambda: clock.unix_time_s))
    return clock


async def is_connected(service, sender, unix_time_s=0):
    reply, request = asyncio.Future(), replace(CONNECT, unix_time_s=unix_time_s)
    service.submit_message(sender, encode_message(request), reply.set_result)
    return isinstance(await reply, Connected)


@pytest.mark.parametrize(
    ("replica_s", "gateway_s"),
    [
        pytest.param(1600, 1600, id="right clocks"),
        pytest.param(1600, 0, id="gateway states no time"),
        pytest.param(1000, 1000, id="no clock shows the gap", marks=HIDES_GAP),
    ],
)
async def test_snapshot_with_the_memory_does_not_admit_a_new_gateway(running, clock, replica_s, gateway_s):
    service = GatewayService(worker := running[0])
    assert await is_connected(service, GATEWAY, 1000)
    assert not is_awaited_by_growth(worker.owner.partition, worker.tracker.view, NEW_GATEWAY)
    clock.unix_time_s = replica_s
    for _ in range(2):
        assert not await is_connected(service, NEW_GATEWAY, gateway_s)
        assert await is_connected(service, GATEWAY, 1000)
    record_confirmation(worker.config)
    assert await is_connected(service, NEW_GATEWAY, gateway_s)


async def test_snapshot_whose_clock_is_behind_takes_no_work_of_a_new_gateway(running, clock):
    async def is_deferred(sender, request):
        reply = asyncio.Future()
        service.submit_message(sender, encode_message(request), reply.set_result)
        return isinstance(await reply, Retry)

    service, requests = (
        GatewayService(worker := running[0]),
        (build_check_ins(["s"]), build_constant_batch(1, 0, ["s"])),
    )
    assert await is_connected(service, GATEWAY, 1000)
    for sender in (GATEWAY, NEW_GATEWAY):  # Its own clock may be the wrong one, which a reply corrects.
        assert await is_connected(service, sender, 1600)
    for _ in range(2):
        assert [await is_deferred(NEW_GATEWAY, request) for request in requests] == [True, True]
        assert [await is_deferred(GATEWAY, request) for request in requests] == [False, False]
        service = GatewayService(worker)  # After a restart.
    record_confirmation(worker.config)
    assert await is_connected(service, NEW_GATEWAY, 1600)
    assert [await is_deferred(NEW_GATEWAY, request) for request in requests] == [False, False]


async def test_running_pilot_admits_a_new_gateway_without_an_operator(running, clock, monkeypatch):
    monkeypatch.setattr(pilot_marker, "wait_for_tick", lambda _: asyncio.sleep(0))
    service = GatewayService(running[0])
    task = asyncio.create_task(service.gap_detector.monitor_clock())
    for clock.unix_time_s in range(1000, 1100, 5):
        await asyncio.sleep(0)
    task.cancel()
    assert await is_connected(service, NEW_GATEWAY, 1100)


@pytest.mark.parametrize("is_clock_behind", [False, True])
async def test_gap_during_a_growth_blocks_a_known_gateway_until_it_ends(
    running, clock, monkeypatch, is_clock_behind
):
    service, pilot = GatewayService(worker := running[0]), worker.membership
    assert await is_connected(service, GATEWAY)
    peer = Member(ReplicaAddress("peer", "127.0.0.1", 1), MemberState.REGISTERED)
    monkeypatch.setattr(worker, "_seed_membership", replace(pilot, members=(*pilot.members, peer)))
    assert await is_connected(service, GATEWAY)
    if is_clock_behind:
        stream = GatewayStream(Mock(), Mock())
        stream.handle_message(MEMBERS_ID, memoryview(struct.pack("<QQQ", 1, 1, 1600)))
        service.record_clock_offset(GATEWAY, stream.clock_offset_s)
    else:
        clock.unix_time_s = 1600
    assert not await is_connected(service, GATEWAY)
    record_confirmation(worker.config)  # The operator's list is no newer than the snapshot's.
    if not is_clock_behind:
        service = GatewayService(worker)  # The workers restart when a pilot moves to etcd.
    assert not await is_connected(service, GATEWAY)
    monkeypatch.setattr(worker, "_seed_membership", pilot)
    assert await is_connected(service, GATEWAY)


async def send_request(service, sender, request):
    service.submit_message(sender, encode_message(request), (reply := asyncio.Future()).set_result)
    return await reply


async def declare_offset(service, sender, sequence, offset_s):
    request = Declare(1, sequence, GATEWAY_PROFILE, health=GatewayHealth("0.4.0", offset_s, 0, 0.0))
    assert isinstance(await send_request(service, sender, request), Declared)


async def is_batch_deferred(service, sender):
    return isinstance(await send_request(service, sender, build_constant_batch(1, 0, ["s"])), Retry)


def add_peer(worker, monkeypatch, state):
    members = (*worker.membership.members, Member(ReplicaAddress("peer", "127.0.0.1", 1), state))
    monkeypatch.setattr(worker, "_seed_membership", replace(worker.membership, members=members))


async def test_only_an_offset_above_the_declared_one_blocks_a_gateway_during_a_growth(running, monkeypatch):
    service = GatewayService(worker := running[0])
    assert await is_connected(service, GATEWAY)
    await declare_offset(service, GATEWAY, 1, 60.0)
    record_confirmation(worker.config)
    add_peer(worker, monkeypatch, MemberState.REGISTERED)
    service = GatewayService(worker)  # After a restart.
    with monkeypatch.context() as context:  # The gateway can arrive before the takeover.
        context.setattr(worker, "owner", None)
        service.record_clock_offset(GATEWAY, 61.0)
    for offset_s, is_blocked in ((61.0, False), (600.0, True), (61.0, True)):
        service.record_clock_offset(GATEWAY, offset_s)
        assert await is_batch_deferred(service, GATEWAY) == is_blocked

"""The gateway's client against scripted replicas on loopback."""

import asyncio
import time
from types import SimpleNamespace

import msgspec
import pytest

from joulefed.client import gateway
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.routing import Probe
from joulefed.config import ClientConfig, ReplicaAddress
from joulefed.coordinator.api.gateway.stream import GatewayStream
from joulefed.deployment.certificates import Authority, get_tls_files
from joulefed.deployment.ports import reserve_ports
from joulefed.gateway.connection_faults import find_backhaul_fault
from joulefed.membership_cache import MembershipCache
from joulefed.protocol.codec import decode_request
from joulefed.protocol.endpoints import STREAM_PROTOCOL_NAME
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import Member, Membership, MemberState
from joulefed.protocol.messages import Expired, Rejected, Retry, RoundChanged, RoundStatus, WatchRound
from joulefed.protocol.outcomes import ErrorCode, RetryCause, RoundPhase
from joulefed.protocol.streams import OwnerNotice
from joulefed.tls import create_server_context
from tests.support.messages import CONNECT, build_check_ins
from tests.support.waiting import TIMEOUT_S, wait_until

HOST = "127.0.0.1"
WORKER_PORT_OFFSET = ReplicaAddress("a", HOST, 0).get_worker_port(0)
CHECK_INS = build_check_ins("a")
FINAL_REPLY = Expired()


class ScriptedReplica:
    """Answers each request with `reply`. With None, it answers neither requests nor probes."""

    def __init__(self):
        self.reply, self.requests, self.streams, self.subscribers = FINAL_REPLY, [], [], []

    def create_stream(self):
        self.streams.append(GatewayStream(self._handle_request, None, self._handle_probe))
        return self.streams[-1]

    def _handle_request(self, message, send_reply, _):
        self.send_reply = send_reply
        self.requests.append(decode_request(message))
        if self.reply is not None:
            send_reply(self.reply)

    def _handle_probe(self, stream):
        self.subscribers.append(stream)
        if self.reply is not None:
            stream.send_notice(msgspec.msgpack.encode(OwnerNotice("a", 1, 1, True)))


@pytest.fixture
async def connected(tmp_path):
    """A client with open streams to the owner and its successor, and those two replicas."""
    files = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.REPLICA, "r", host=HOST)
    context, loop = create_server_context(files, [STREAM_PROTOCOL_NAME]), asyncio.get_running_loop()
    owner, successor, _ = replicas = [ScriptedReplica() for _ in "abc"]
    servers = [await loop.create_server(item.create_stream, HOST, 0, ssl=context) for item in replicas]
    ports = (server.sockets[0].getsockname()[1] - WORKER_PORT_OFFSET for server in servers)
    addresses = tuple(ReplicaAddress(name, HOST, port) for name, port in zip("abc", ports, strict=True))
    async with GatewayClient(ClientConfig(partition_count=1, replicas=addresses, tls=files), "f") as client:
        await client.send_request(CHECK_INS)
        await wait_until(lambda: successor.subscribers)
        yield client, owner, successor
    for server, replica in zip(servers, replicas, strict=True):
        server.close()
        for stream in replica.streams:
            stream.abort_connection()


@pytest.mark.parametrize("reply", [None, Retry(RetryCause.UNAVAILABLE, 0.01)])
async def test_requests_are_resent_once_to_the_backup_with_older_reports(connected, reply):
    client, owner, successor = connected
    owner.reply = reply
    assert await asyncio.gather(*(client.send_request(CHECK_INS) for _ in range(5))) == [FINAL_REPLY] * 5
    assert [request.check_ins[0].age_s > CHECK_INS.check_ins[0].age_s for request in successor.requests] == [
        True
    ] * 5
    assert all(request.check_ins[0].waited_s > 0 for request in successor.requests)
    assert len(successor.streams) == 1


async def test_overloaded_owner_keeps_the_request_until_a_notice_names_its_successor(connected):
    client, owner, successor = connected
    owner.reply = Retry(RetryCause.OVERLOADED, 0.01)
    task = asyncio.create_task(client.send_request(CHECK_INS))
    await wait_until(lambda: len(owner.requests) > 3)
    assert successor.requests == []
    successor.subscribers[0].send_notice(msgspec.msgpack.encode(OwnerNotice("b", 2, 1)))
    assert await task == FINAL_REPLY


async def test_rejection_after_a_lost_connection_is_raised(connected):
    client, owner, successor = connected
    successor.reply, owner.reply = Rejected(ErrorCode.FORBIDDEN, "revoked"), None
    owner.streams[0].abort_connection()
    with pytest.raises(RequestRejectedError, match="revoked"):
        await client.send_request(CHECK_INS)


def build_change(revision, version=0):
    return RoundChanged(RoundStatus(1, RoundPhase.OPEN, version, revision, 0.0, 0.0, 0.0, 0.0, 0.0))


async def start_watch(client, revision, min_version=0):
    task = asyncio.create_task(client.send_request(WatchRound(min_version, revision, is_subscription=True)))
    await asyncio.sleep(0)
    return task


async def test_subscription_is_sent_again_only_after_a_missed_or_outdated_reply(connected):
    client, owner, _ = connected
    owner.reply, owner.requests = build_change(1), []
    await (await start_watch(client, 0))
    watch = await start_watch(client, 1)
    owner.send_reply(build_change(2))
    assert (await watch, len(owner.requests)) == (build_change(2), 1)

    owner.reply = build_change(3)
    owner.send_reply(owner.reply)
    await client.send_request(WatchRound(0))  # Its reply follows the missed one.
    assert await (await start_watch(client, 2)) == build_change(3)

    owner.reply, watch = build_change(5, version=1), await start_watch(client, 3, min_version=1)
    owner.send_reply(build_change(4))
    assert await watch == owner.reply


async def test_subscription_moves_to_the_new_primary(connected):
    client, owner, successor = connected
    owner.reply, successor.reply = build_change(1), build_change(2)
    await (await start_watch(client, 0))
    watch = await start_watch(client, 1)
    owner.streams[0].abort_connection()
    assert await watch == build_change(2)


async def test_backoff_restarts_after_a_request_was_held(connected, monkeypatch):
    client, owner, successor = connected
    monkeypatch.setattr(gateway, "BACKOFF_RESET_S", 0.0)
    owner.reply = successor.reply = Retry(RetryCause.UNAVAILABLE, 1e3)
    assert await asyncio.wait_for(client.send_request(CHECK_INS), 60) == FINAL_REPLY


async def test_report_is_not_overdue_while_the_owner_gathers_reports(connected, monkeypatch):
    client, owner, _ = connected
    monkeypatch.setattr(gateway, "GATHERING_S", 1e3)
    owner.reply = RoundChanged(msgspec.structs.replace(build_change(1).status, opening_after_s=1e3))
    await (await start_watch(client, 0))
    owner.reply, owner.requests = None, []
    report = asyncio.create_task(client.send_request(CHECK_INS))
    await wait_until(lambda: owner.requests)
    assert client._router.choose_next_action(time.monotonic() + 10.0) != Probe("a")
    report.cancel()


async def test_failover_of_a_long_held_request_does_not_ask_partition_0(connected, monkeypatch):
    client, owner, successor = connected
    list_requests = []
    monkeypatch.setattr(client, "_request_member_list", lambda: list_requests.append(None))
    monkeypatch.setattr(gateway, "LIST_REQUEST_INTERVAL_S", 1000.0)
    owner.reply = None
    owner.requests.clear()
    with monkeypatch.context() as patch:  # The request started long before the owner fails.
        patch.setattr(gateway, "time", SimpleNamespace(monotonic=lambda: time.monotonic() - 2000.0))
        task = asyncio.create_task(client.send_request(CHECK_INS))
        await asyncio.sleep(0)
    await wait_until(lambda: owner.requests)
    owner.streams[0].abort_connection()
    assert await task == FINAL_REPLY
    assert successor.requests
    assert list_requests == []


async def test_read_of_a_large_fleet_reconnects_only_with_a_write(connected):
    client, owner, successor = connected
    owner.reply = successor.reply = build_change(1)
    owner.streams[0].send_notice(msgspec.msgpack.encode(OwnerNotice("a", 2, 1, reconnection_s=1000)))
    await (await start_watch(client, 0))
    watch = await start_watch(client, 1)
    successor.streams[0].abort_connection()
    await wait_until(lambda: "b" not in client._router._streams)
    owner.streams[0].abort_connection()
    await wait_until(lambda: client._reconnection_waits)
    assert not watch.done()
    await client.send_request(CHECK_INS)
    assert await asyncio.wait_for(watch, TIMEOUT_S) == FINAL_REPLY  # From the third replica.


async def test_return_of_the_cluster_does_not_ask_partition_0(connected, monkeypatch):
    async def wait_past_interval(*_):
        client._list_request_due_s = 0.0
        owner.reply = successor.reply = FINAL_REPLY

    client, owner, successor = connected
    list_requests = []
    monkeypatch.setattr(client, "_request_member_list", lambda: list_requests.append(None))
    monkeypatch.setattr(gateway.Backoff, "wait_after_failure", wait_past_interval)
    owner.streams[0].abort_connection()
    assert await client.send_request(CHECK_INS) == FINAL_REPLY
    assert list_requests == []


async def test_gateway_of_a_closed_partition_gets_the_list_from_partition_0(tmp_path, monkeypatch):
    def send_membership(stream):
        stream.send_newer_membership(Membership(generation=9, partition_count=1, members=(Member(address),)))
        ScriptedReplica._handle_probe(replica, stream)

    monkeypatch.setattr(gateway, "LIST_REQUEST_INTERVAL_S", 0.5)
    files = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.REPLICA, "r", host=HOST)
    context, replica = create_server_context(files, [STREAM_PROTOCOL_NAME]), ScriptedReplica()
    replica._handle_probe = send_membership
    with reserve_ports(HOST) as port:
        address = ReplicaAddress("a", HOST, port)
        server = await asyncio.get_running_loop().create_server(
            replica.create_stream, HOST, address.get_worker_port(0), ssl=context
        )
        config = ClientConfig(partition_count=3, replicas=(address,), tls=files)
        async with GatewayClient(config, "east") as client:  # Its farm is in partition 2.
            assert await asyncio.wait_for(client.send_request(CHECK_INS), TIMEOUT_S) == FINAL_REPLY
            assert client.member_generation == 9
        server.close()
        for stream in replica.streams:
            stream.abort_connection()


async def test_gateway_gets_the_list_from_a_replica_that_it_knows_as_registered(tmp_path, monkeypatch):
    def send_membership(stream):
        stream.send_newer_membership(Membership(generation=9, partition_count=1, members=(Member(added),)))
        ScriptedReplica._handle_probe(replica, stream)

    monkeypatch.setattr(gateway, "LIST_REQUEST_INTERVAL_S", 0.5)
    files = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.REPLICA, "r", host=HOST)
    context, replica = create_server_context(files, [STREAM_PROTOCOL_NAME]), ScriptedReplica()
    replica._handle_probe = send_membership
    with reserve_ports(HOST) as pilot_port, reserve_ports(HOST) as port:
        pilot, added = ReplicaAddress("a", HOST, pilot_port), ReplicaAddress("b", HOST, port)
        server = await asyncio.get_running_loop().create_server(
            replica.create_stream, HOST, added.get_worker_port(0), ssl=context
        )
        config = ClientConfig(partition_count=1, replicas=(pilot,), tls=files)
        members = (Member(pilot), Member(added, MemberState.REGISTERED))
        MembershipCache(config).adopt_membership(Membership(generation=1, partition_count=1, members=members))
        async with GatewayClient(config, "east") as client:
            assert await asyncio.wait_for(client.send_request(CHECK_INS), TIMEOUT_S) == FINAL_REPLY
        server.close()
        for stream in replica.streams:
            stream.abort_connection()


async def test_idle_client_reconnects_to_a_pilot(connected, monkeypatch):
    client, owner, _ = connected
    monkeypatch.setattr(gateway, "RECONNECT_DELAY_S", 0.0)
    membership = client._cache.membership
    client._adopt_membership(membership.build_successor(members=membership.members[:1]))
    for _ in range(3):
        (stream := owner.streams[-1]).abort_connection()
        await wait_until(
            lambda stream=stream: owner.streams[-1] is not stream and owner.streams[-1].transport
        )


async def test_deferred_connect_is_a_fault_until_the_cluster_admits_the_gateway(connected, tmp_path):
    client, owner, _ = connected
    membership, tls = client._cache.membership, get_tls_files(tmp_path)
    client._adopt_membership(membership.build_successor(members=membership.members[:1]))
    owner.reply = Retry(RetryCause.UNAVAILABLE, 0.01)
    task = asyncio.create_task(client.send_request(CONNECT))
    await wait_until(lambda: sum(getattr(item, "unix_time_s", 0) > 0 for item in owner.requests) > 1)
    assert "joulefed status" in find_backhaul_fault(client, tls).fix
    owner.reply = FINAL_REPLY
    await task
    assert find_backhaul_fault(client, tls) is None

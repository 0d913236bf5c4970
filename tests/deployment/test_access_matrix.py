"""Each role in each state, on each port of a real replica, on a new and on an open connection."""

import asyncio
import contextlib
import secrets
import shutil
import time
from types import SimpleNamespace
from unittest.mock import Mock

import pytest
from aiohttp import web

from joulefed.client.operator import OperatorClient
from joulefed.coordinator.log.high_water import HighWaterMark, raise_high_water_mark
from joulefed.deployment.access import revoke_serials, send_replica_expiries
from joulefed.deployment.backup import restore_replica, write_backup
from joulefed.deployment.certificates import get_identity
from joulefed.deployment.ports import reserve_ports
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.endpoints import GATE_STATUS_PATH, STREAM_PROTOCOL_NAME
from joulefed.protocol.identity import Role
from joulefed.protocol.membership import ReplicaAddress
from joulefed.protocol.messages import Rejected, WatchRound
from joulefed.runtime.frames import FRAME_HEADER
from joulefed.storage.peer_api import ROUNDS_PATH
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.start_gate import api
from joulefed.supervisor.start_gate.gate import Phase
from joulefed.tls import create_client_context
from tests.support.waiting import TIMEOUT_S

HOST = "127.0.0.1"
VALIDITY_S = 4
PORT_OFFSETS = {"supervisor": 0, "etcd peer": 1, "etcd client": 2, "worker": 3, "stream": 3}
ALLOWED_PORTS = {
    Role.REPLICA: {"supervisor", "etcd client", "etcd peer", "worker"},
    Role.GATEWAY: {"worker", "stream"},
    Role.OPERATOR: {"supervisor", "worker"},
    Role.READ_ONLY: {"supervisor", "worker"},
}
ALLOWED = {(role, port) for role, ports in ALLOWED_PORTS.items() for port in ports}


def issue_certificates(cluster, directory, validity_s=86400):
    name = f"holder-{secrets.token_hex(4)}"
    return {
        role: cluster.authority.issue_certificate(
            directory / name / role, role, name, farm_id="farm", host=HOST, validity_days=validity_s / 86400
        )
        for role in Role
    }


def read_identity(files):
    return get_identity(load_certificates(files.certificate)[0])


async def open_connections(cluster, certificates):
    connections, base_port = {}, cluster.client_config.replicas[0].port
    for role, files in certificates.items():
        for port, offset in PORT_OFFSETS.items():
            context = create_client_context(files, [STREAM_PROTOCOL_NAME] * (port == "stream"))
            with contextlib.suppress(OSError):
                connections[role, port] = await asyncio.open_connection(HOST, base_port + offset, ssl=context)
    return connections


async def is_served(role, port, reader, writer):
    with contextlib.suppress(OSError, EOFError):
        if port == "stream":
            message = encode_message(WatchRound(0))
            writer.write(FRAME_HEADER.pack(1, len(message)) + message)
            while True:
                request_id, size_bytes = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
                reply = await reader.readexactly(size_bytes)
                if request_id == 1:
                    return not isinstance(decode_reply(reply), Rejected)
        paths = {"supervisor": GATE_STATUS_PATH, "worker": "/health"}
        path = "/version" if port not in paths else ROUNDS_PATH if role is Role.REPLICA else paths[port]
        writer.write(f"GET {path} HTTP/1.1\r\nHost: {HOST}\r\n\r\n".encode())
        return b" 200 " in await reader.readline()
    return False


async def list_served(connections):
    requests = [is_served(*key, *connection) for key, connection in connections.items()]
    results = await asyncio.wait_for(asyncio.gather(*requests), TIMEOUT_S)
    for _, writer in connections.values():
        writer.transport.abort()
    return {key for key, result in zip(connections, results, strict=True) if result}


async def wait_for_expiry(certificates):
    await asyncio.sleep(
        max(read_identity(files).expiry_unix_s for files in certificates.values()) + 1 - time.time()
    )


async def revoke_and_remove(cluster, operator, certificates):
    """A replica's certificate is revoked only by its removal."""
    identities = {role: read_identity(files) for role, files in certificates.items()}
    replica = identities.pop(Role.REPLICA)
    with reserve_ports(HOST) as port:
        await operator.add_replica(ReplicaAddress(replica.name, HOST, port))
        await operator.remove_replica(replica.name, [replica.serial])
    cluster.authority.record_revocation(replica.serial)
    while await operator.list_lagging_replicas():
        await asyncio.sleep(0.1)
    await operator.wait_until_ready(90.0)
    await revoke_serials(
        cluster.authority, cluster.client_config, [item.serial for item in identities.values()]
    )


async def check_each_state(cluster, operator, directory):
    """Return the certificates that have become invalid."""
    revoked = issue_certificates(cluster, directory)
    assert await list_served(await open_connections(cluster, revoked)) == ALLOWED
    connections = await open_connections(cluster, revoked)
    await revoke_and_remove(cluster, operator, revoked)
    assert await list_served(connections) == set()

    expired = issue_certificates(cluster, directory, VALIDITY_S)
    connections = await open_connections(cluster, expired)
    await revoke_serials(cluster.authority, cluster.client_config, [])  # It sends the replicas' expiries.
    await wait_for_expiry(expired)
    assert await list_served(connections) == set()
    await operator.wait_until_ready(90.0)
    for certificates in (revoked, expired):
        assert await list_served(await open_connections(cluster, certificates)) == set()
    return revoked, expired


async def test_etcd_connection_ends_when_its_certificate_expires(cluster, operator, tmp_path):
    certificates = issue_certificates(cluster, tmp_path, 2 * VALIDITY_S)
    await send_replica_expiries(cluster.authority, operator)  # As each command does that issues one.
    connections = await open_connections(cluster, {Role.REPLICA: certificates[Role.REPLICA]})
    await wait_for_expiry(certificates)
    assert await list_served(connections) == set()
    await operator.wait_until_ready(90.0)


async def ask_waiting_supervisor(config, peers, identity, monkeypatch):
    """Return the HTTP status from a supervisor that has missed every revocation, and cannot run etcd."""
    state = SimpleNamespace(phase=Phase.UNREADABLE)
    driver = SimpleNamespace(
        config=config, peers=peers, state=state, revoked_serials=set(), build_status=dict
    )
    monkeypatch.setattr(api, "parse_identity", lambda _: identity)
    try:
        return (await api.GateApi(driver)._handle_status(Mock())).status
    except web.HTTPException as error:
        return error.status


ISOLATED = pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bug-isolated-supervisor-shows-status-to-revoked-client.md",
)


@pytest.mark.parametrize("source", ["peers", "mark", pytest.param("nothing", marks=ISOLATED)])
async def test_supervisor_without_etcd_refuses_a_revoked_client(
    cluster, operator, tmp_path, monkeypatch, source
):
    certificates = issue_certificates(cluster, tmp_path)
    revoked, valid = (read_identity(certificates[role]) for role in (Role.OPERATOR, Role.READ_ONLY))
    await operator.revoke_certificates([revoked.serial])
    config = SimpleNamespace(tls=certificates[Role.REPLICA])
    if source == "mark":
        raise_high_water_mark(config.tls.certificate.parent, HighWaterMark(0, frozenset([revoked.serial])))
    peers = operator.membership.addresses if source == "peers" else []
    monkeypatch.setattr(api, "REVOCATION_READ_TIMEOUT_S", TIMEOUT_S)
    assert await ask_waiting_supervisor(config, peers, valid, monkeypatch) == 200
    assert await ask_waiting_supervisor(config, peers, revoked, monkeypatch) == 403


async def test_only_valid_certificates_are_served_before_and_after_a_restore(cluster, operator, tmp_path):
    await write_backup(operator, tmp_path / "backup")
    invalid = await check_each_state(cluster, operator, tmp_path)
    cluster.stop()
    for config in cluster.replica_configs.values():
        shutil.rmtree(config.data_directory)
        await asyncio.to_thread(restore_replica, config, tmp_path / "backup")
    cluster.start()
    async with OperatorClient(cluster.client_config, timeout_s=60.0) as operator:
        await operator.wait_until_ready(90.0)
        await revoke_serials(cluster.authority, cluster.client_config, [])
        for certificates in invalid:
            assert await list_served(await open_connections(cluster, certificates)) == set()
        await check_each_state(cluster, operator, tmp_path)

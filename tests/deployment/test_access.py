"""Each listener of a real cluster refuses clients without the right certificate."""

import asyncio
import re
import ssl
from contextlib import closing, suppress

import aiohttp
import pytest
from msgspec.structs import replace

from joulefed import __version__
from joulefed.client.gateway import GatewayClient, RequestRejectedError
from joulefed.client.operator import OperatorClient
from joulefed.coordinator.api.server import STREAM_ROLES
from joulefed.deployment.access import find_gateway_serials, revoke_serials
from joulefed.deployment.certificates import Authority, get_identity
from joulefed.errors import JoulefedError, UnavailableError
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import Accepted
from joulefed.protocol.outcomes import ErrorCode, RefusalReason
from joulefed.runtime.frames import FRAME_HEADER
from joulefed.runtime.http import create_session, send_http_request
from joulefed.runtime.retries import retry_until_available
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.supervisor.start_gate.client import RELEASE_HEADER
from joulefed.tls import create_client_context
from tests.support.live_cluster import connect_gateway, prepare_batch
from tests.support.messages import CONNECT

pytestmark = pytest.mark.usefixtures("operator")


def create_role_context(cluster, role):
    if role is Role.REPLICA:
        return create_client_context(cluster.replica_configs["replica-2"].tls)
    return create_client_context(cluster.issue_client_config(role, "client", "farm").tls)


def build_url(cluster, listener, path):
    address = cluster.client_config.replicas[0]
    return (address.get_worker_url(0) if listener == "worker" else getattr(address, f"{listener}_url")) + path


async def fetch_status_code(context, url, body=None):
    async with create_session(context, headers={RELEASE_HEADER: __version__}) as session:
        return (await send_http_request(session, url, 30.0, body))[0]


async def check_handshake_fails(context, url):
    with pytest.raises(UnavailableError) as failure:
        await fetch_status_code(context, url)
    assert isinstance(failure.value.__cause__, aiohttp.ClientConnectionError)


@pytest.mark.parametrize(
    ("listener", "path"),
    [
        ("supervisor", "/v1/gate"),
        ("worker", "/health"),
        ("etcd_client", "/version"),
        ("etcd_peer", "/version"),
    ],
)
async def test_absent_foreign_and_expired_certificates_are_refused(cluster, tmp_path, listener, path):
    url = build_url(cluster, listener, path)
    assert await fetch_status_code(create_role_context(cluster, Role.REPLICA), url) == 200
    roots = cluster.client_config.tls.authority
    await check_handshake_fails(ssl.create_default_context(cafile=roots), url)
    for authority, days in ((Authority.create(tmp_path / "foreign"), 1), (cluster.authority, -0.5)):
        files = authority.issue_certificate(tmp_path, Role.REPLICA, "r", host="127.0.0.1", validity_days=days)
        await check_handshake_fails(create_client_context(replace(files, authority=roots)), url)


@pytest.mark.parametrize(("protocol_name", "role"), STREAM_ROLES.items())
async def test_stream_with_an_expired_certificate_is_closed_unanswered(
    cluster, tmp_path, protocol_name, role
):
    address, answers = cluster.client_config.replicas[0], []
    for days in (1, -0.5):
        files = cluster.authority.issue_certificate(
            tmp_path, role, "client", farm_id="farm", host="127.0.0.1", validity_days=days
        )
        context = create_client_context(files, [protocol_name])
        reader, writer = await asyncio.open_connection(address.host, address.get_worker_port(0), ssl=context)
        writer.write(FRAME_HEADER.pack(1, 1) + b"?")  # A valid client gets a rejection.
        with closing(writer), suppress(ConnectionResetError):
            if await asyncio.wait_for(reader.read(1), 30.0):
                answers.append(days)
    assert answers == [1]


async def test_refusal_of_a_supervisor_states_its_reason(cluster):
    async with OperatorClient(cluster.issue_client_config(Role.GATEWAY, "client", "farm")) as client:
        with pytest.raises(JoulefedError, match="role=gateway cannot call /v1/replicas/remove"):
            await client.remove_replica("replica-1")
        assert "role=gateway cannot call" in (await client.get_replicas())[0].detail


@pytest.mark.parametrize("listener", ["etcd_client", "etcd_peer"])
async def test_etcd_accepts_only_replicas(cluster, listener):
    for role in set(Role) - {Role.REPLICA}:
        await check_handshake_fails(
            create_role_context(cluster, role), build_url(cluster, listener, "/version")
        )


@pytest.mark.parametrize(
    ("listener", "path", "body", "expected_roles"),
    [
        ("supervisor", "/v1/gate", None, {Role.REPLICA, Role.OPERATOR, Role.READ_ONLY}),
        ("supervisor", "/v1/gate/position", b"", {Role.REPLICA}),
        ("supervisor", "/v1/gate/grant", b'{"generation": 0}', {Role.REPLICA}),
        ("supervisor", "/v1/gate/token/issue", b"", {Role.REPLICA}),
        ("supervisor", "/v1/gate/token/take", b"", {Role.REPLICA}),
        ("supervisor", "/v1/gate/vouch", b"", set()),  # The replica's certificate here is a peer's.
        ("worker", "/v1/status", None, {Role.REPLICA, Role.OPERATOR, Role.READ_ONLY}),
        ("worker", "/v1/pause", b"{}", {Role.OPERATOR}),
        ("worker", "/v1/peer/fleet", None, {Role.REPLICA}),
    ],
)
async def test_wrong_role_is_refused(cluster, listener, path, body, expected_roles):
    url = build_url(cluster, listener, path)
    codes = {role: await fetch_status_code(create_role_context(cluster, role), url, body) for role in Role}
    assert {role for role, code in codes.items() if code != 403} == expected_roles


async def check_gateway_is_forbidden(config):
    async with GatewayClient(config, "farm") as client:
        with pytest.raises(RequestRejectedError) as rejection:
            await client.send_request(CONNECT)
    assert rejection.value.code is ErrorCode.FORBIDDEN


async def test_operator_cannot_act_as_a_gateway(cluster):
    await check_gateway_is_forbidden(cluster.client_config)


async def test_gateway_cannot_send_updates_of_another_farm(cluster, operator, gateway):
    # The other farm has sensors with the same ids. They check in before the round, so they get no job.
    async with await connect_gateway(cluster, "other-farm") as other_gateway:
        batch = await prepare_batch(operator, gateway)
        refused = await other_gateway.send_request(batch)
    assert [refusal.reason for refusal in refused.refusals] == [RefusalReason.NOT_ASSIGNED] * 2
    assert isinstance(await gateway.send_request(batch), Accepted)


async def test_revocation_covers_renewed_certificates_and_ends_open_connections(cluster):
    configs = [cluster.issue_gateway_config("farm", "stolen") for _ in range(2)]
    streams = []
    for address in cluster.client_config.replicas:
        context = create_client_context(configs[0].tls)
        reader, writer = await asyncio.open_connection(address.host, address.get_worker_port(0), ssl=context)
        writer.write(b"GET /health HTTP/1.1\r\nHost: replica\r\n\r\n")
        headers = await reader.readuntil(b"\r\n\r\n")
        assert headers.startswith(b"HTTP/1.1 200")
        await reader.readexactly(int(re.search(rb"Content-Length: (\d+)", headers)[1]))
        streams.append((reader, writer))
    serials = find_gateway_serials(cluster.authority, "farm", "stolen")
    await revoke_serials(cluster.authority, cluster.client_config, serials)
    for reader, writer in streams:
        assert await asyncio.wait_for(reader.read(), 30.0) == b""
        writer.close()
    for config in configs:
        await check_gateway_is_forbidden(config)


async def test_deeply_nested_grant_is_a_bad_request(cluster):
    url, body = build_url(cluster, "supervisor", "/v1/gate/grant"), b'{"a":' + b"[" * 1010
    assert await fetch_status_code(create_role_context(cluster, Role.REPLICA), url, body) == 400


async def test_supervisor_refuses_a_revoked_operator_also_after_a_restart_without_a_majority(cluster):
    tls = cluster.issue_client_config(Role.OPERATOR, "former").tls
    serial = get_identity(load_certificates(tls.certificate)[0]).serial
    await revoke_serials(cluster.authority, cluster.client_config, [serial.upper()])
    url = build_url(cluster, "supervisor", "/v1/gate")
    async with asyncio.timeout(30):
        while await fetch_status_code(create_client_context(tls), url) != 403:
            await asyncio.sleep(0.1)
    for name in cluster.replica_configs:
        cluster.kill_replica(name)
    cluster.start_replica("replica-1")
    async with asyncio.timeout(60):
        assert await retry_until_available(lambda: fetch_status_code(create_client_context(tls), url)) == 403

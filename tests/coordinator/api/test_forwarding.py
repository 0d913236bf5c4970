"""Forwarding on three real replicas."""

import socket

import msgspec
import pytest
from msgspec.structs import replace

from joulefed.client.gateway import GatewayClient
from joulefed.client.stream import Stream
from joulefed.coordinator.api.gateway.forwarding import UNAVAILABLE_REPLY
from joulefed.deployment.certificates import get_serial
from joulefed.protocol.codec import decode_reply
from joulefed.protocol.endpoints import MAX_STREAM_REQUEST_BYTES
from joulefed.protocol.identity import Identity, Role
from joulefed.protocol.messages import Accepted, Connected
from joulefed.protocol.outcomes import ErrorCode
from joulefed.protocol.streams import PEER_PROTOCOL_NAME, ForwardedRequest
from joulefed.supervisor.certificate_files import load_certificates
from joulefed.tls import create_client_context
from tests.support.live_cluster import connect_gateway, publish_round
from tests.support.messages import CONNECT


class PeerStream(Stream):
    protocol_name = PEER_PROTOCOL_NAME


@pytest.fixture
async def owner(cluster, operator):
    return cluster.replica_configs[(await operator.get_status(False)).leader].address


async def test_gateway_that_cannot_reach_the_owner_completes_a_round(cluster, operator, owner):
    await (await connect_gateway(cluster)).close()
    config = cluster.issue_gateway_config("farm", "g")
    with socket.create_server((owner.host, 0)) as silent_socket:
        silent = replace(owner, port=silent_socket.getsockname()[1] - (owner.get_worker_port(0) - owner.port))
        replicas = tuple(silent if replica == owner else replica for replica in config.replicas)
        async with GatewayClient(replace(config, replicas=replicas), "farm") as gateway:
            _, reply = await publish_round(operator, gateway)
    assert isinstance(reply, Accepted)


async def test_owner_accepts_only_a_valid_gateway_identity_and_only_from_a_replica(cluster, operator, owner):
    async def forward_connect(tls, role=Role.GATEWAY, serial="abc"):
        stream = PeerStream(create_client_context(tls, [PEER_PROTOCOL_NAME]), owner.get_worker_url(0))
        request = ForwardedRequest(Identity(role, "g2", "farm", serial), CONNECT)
        try:
            return decode_reply(await stream.exchange(msgspec.msgpack.encode(request), 60.0))
        finally:
            stream.close()

    replica_tls = cluster.replica_configs["replica-2"].tls
    await operator.revoke_certificates(["def"])
    assert isinstance(await forward_connect(replica_tls), Connected)
    replies = [
        await forward_connect(replica_tls, serial="def"),
        await forward_connect(replica_tls, role=Role.OPERATOR),
        await forward_connect(cluster.issue_gateway_config("farm", "g").tls),
        await forward_connect(cluster.client_config.tls),
    ]
    assert {reply.code for reply in replies} == {ErrorCode.FORBIDDEN}


async def test_refused_replica_gets_no_rejection_to_pass_on_to_a_gateway(cluster, operator, owner, tmp_path):
    tls = cluster.authority.issue_certificate(tmp_path, Role.REPLICA, "removed", host=owner.host)
    await operator.revoke_certificates([get_serial(load_certificates(tls.certificate)[0])])
    await operator.get_fleet()  # The owner reads the revocation.
    stream = PeerStream(create_client_context(tls, [PEER_PROTOCOL_NAME]), owner.get_worker_url(0))
    request = ForwardedRequest(Identity(Role.GATEWAY, "g2", "farm", "abc"), CONNECT)
    try:
        assert decode_reply(await stream.exchange(msgspec.msgpack.encode(request), 60.0)) == UNAVAILABLE_REPLY
        reply = await stream.exchange(bytes(MAX_STREAM_REQUEST_BYTES + 1), 60.0)  # A large batch.
        assert decode_reply(reply) == UNAVAILABLE_REPLY
    finally:
        stream.close()

import asyncio
from contextlib import closing, suppress

import msgspec
import pytest

from joulefed.client.gateway import GatewayClient
from joulefed.config import ClientConfig, ReplicaAddress
from joulefed.deployment.certificates import Authority
from joulefed.errors import JoulefedError
from joulefed.protocol.endpoints import STREAM_PROTOCOL_NAME
from joulefed.protocol.identity import Role
from joulefed.protocol.messages import WatchRound
from joulefed.runtime.frames import FRAME_HEADER
from joulefed.tls import create_server_context

HOST = "127.0.0.1"
UNKNOWN_REPLY = msgspec.msgpack.encode({"type": "FromALaterRelease"})


async def answer_with_unknown_reply(reader, writer):
    with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
        while True:
            request_id, size_bytes = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
            await reader.readexactly(size_bytes)
            writer.write(FRAME_HEADER.pack(request_id, len(UNKNOWN_REPLY)) + UNKNOWN_REPLY)


async def test_undecodable_reply_is_an_error_and_not_retried(tmp_path):
    files = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.REPLICA, "r", host=HOST)
    context = create_server_context(files, [STREAM_PROTOCOL_NAME])
    with closing(await asyncio.start_server(answer_with_unknown_reply, HOST, 0, ssl=context)) as server:
        replica = ReplicaAddress("r", HOST, server.sockets[0].getsockname()[1] - 3)
        config = ClientConfig(partition_count=1, replicas=(replica,), tls=files)
        async with GatewayClient(config, "farm") as client, asyncio.timeout(30):
            with pytest.raises(JoulefedError, match=r"cannot decode the reply .*FromALaterRelease"):
                await client.send_request(WatchRound(0))

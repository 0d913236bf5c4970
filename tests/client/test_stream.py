import asyncio
import socket

import pytest

from joulefed.client.stream import Stream
from joulefed.deployment.certificates import Authority
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import STREAM_PROTOCOL_NAME
from joulefed.protocol.identity import Role
from joulefed.runtime.frames import FRAME_HEADER
from joulefed.tls import create_client_context, create_server_context

HOST = "127.0.0.1"


@pytest.fixture
async def connection(request, tmp_path):
    """A stream, and the reader and writer of the server's end. The parameter is the server's protocols."""
    files = Authority.create(tmp_path / "authority").issue_certificate(tmp_path, Role.REPLICA, "r", host=HOST)
    context = create_server_context(files, getattr(request, "param", [STREAM_PROTOCOL_NAME]))
    accepted = asyncio.Future()
    server = await asyncio.start_server(lambda *ends: accepted.set_result(ends), HOST, 0, ssl=context)
    url = f"https://{HOST}:{server.sockets[0].getsockname()[1]}"
    stream = Stream(create_client_context(files, [STREAM_PROTOCOL_NAME]), url)
    reader, writer = await accepted
    yield stream, reader, writer
    stream.close()
    writer.transport.abort()
    server.close()
    await asyncio.wait([stream.connection_task])


async def start_exchange(stream, reader, timeout_s):
    task = asyncio.create_task(stream.exchange(b"request", timeout_s))
    request_id, size_bytes = FRAME_HEADER.unpack(await reader.readexactly(FRAME_HEADER.size))
    assert await reader.readexactly(size_bytes) == b"request"
    return task, request_id


async def test_timeout_behind_a_slow_reply_does_not_end_that_reply(connection):
    stream, reader, writer = connection
    fetch, fetch_id = await start_exchange(stream, reader, 60.0)
    check_ins, _ = await start_exchange(stream, reader, 0.2)
    writer.write(FRAME_HEADER.pack(fetch_id, 9) + b"start ")
    with pytest.raises(UnavailableError, match="no response"):
        await check_ins
    assert not stream.is_closed
    writer.write(b"end")
    assert await fetch == b"start end"


async def test_timeout_keeps_the_stream_and_discards_the_late_reply(connection):
    stream, reader, writer = connection
    first, first_id = await start_exchange(stream, reader, 0.2)
    with pytest.raises(UnavailableError, match="no response"):
        await first
    retry, retry_id = await start_exchange(stream, reader, 60.0)
    writer.write(FRAME_HEADER.pack(first_id, 4) + b"late" + FRAME_HEADER.pack(retry_id, 5) + b"reply")
    assert await retry == b"reply"


async def test_connection_loss_within_a_reply_fails_the_request(connection):
    stream, reader, writer = connection
    task, request_id = await start_exchange(stream, reader, 600.0)
    writer.write(FRAME_HEADER.pack(request_id, 9) + b"start")
    writer.close()
    with pytest.raises(UnavailableError):
        await task
    assert stream.is_closed


@pytest.mark.parametrize("connection", [[]], indirect=True)
async def test_server_without_the_stream_protocol_is_reported(connection):
    with pytest.raises(UnavailableError, match="does not support protocol joulefed/1"):
        await connection[0].exchange(b"request", 60.0)


async def test_idle_stream_sends_keepalives_within_a_mobile_nat_timeout(connection):
    stream = connection[0]
    await stream.connection_task
    tcp_socket = stream.transport.get_extra_info("socket")
    assert tcp_socket.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE)
    assert tcp_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE) < 30

import asyncio

import aiohttp
import pytest
from aiohttp import test_utils, web

from joulefed.client.stream import Stream
from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import REPLY_CHUNK_BYTES, REQUEST_ID_BYTES

CHUNK = bytes(REPLY_CHUNK_BYTES)


@pytest.fixture
async def connection():
    """A stream, and the server's end of it."""
    socket, is_open, is_finished = web.WebSocketResponse(), asyncio.Event(), asyncio.Event()

    async def accept_stream(request):
        await socket.prepare(request)
        is_open.set()
        await is_finished.wait()
        return socket

    async with test_utils.RawTestServer(accept_stream) as server, aiohttp.ClientSession() as session:
        stream = Stream(session, str(server.make_url("/")))
        await is_open.wait()
        yield stream, socket
        stream.close()
        is_finished.set()
        await asyncio.wait([stream.reader])


@pytest.fixture
def short_silence_timeout(monkeypatch):
    monkeypatch.setattr("joulefed.client.stream.SILENCE_TIMEOUT_S", 0.1)


async def start_exchange(stream, socket, timeout_s):
    task = asyncio.create_task(stream.exchange(b"request", timeout_s))
    return task, (await socket.receive_bytes())[:REQUEST_ID_BYTES]


async def test_timeout_behind_a_slow_reply_does_not_end_that_reply(connection, short_silence_timeout):
    stream, socket = connection
    fetch, fetch_id = await start_exchange(stream, socket, 60.0)
    check_ins, _ = await start_exchange(stream, socket, 0.2)
    await socket.send_bytes(fetch_id + CHUNK)
    with pytest.raises(UnavailableError, match="no response"):
        await check_ins
    assert not stream.is_closed
    await socket.send_bytes(fetch_id + b"end")
    assert await fetch == CHUNK + b"end"


async def test_timeout_without_any_chunk_closes_the_stream(connection, short_silence_timeout):
    fetch, _ = await start_exchange(*connection, 60.0)
    check_ins, _ = await start_exchange(*connection, 0.2)
    for task in (check_ins, fetch):
        with pytest.raises(UnavailableError, match=r"no response within 0\.2 s"):
            await task


async def test_timeout_before_the_silence_timeout_keeps_the_stream(connection):
    stream, socket = connection
    first, _ = await start_exchange(stream, socket, 0.2)
    with pytest.raises(UnavailableError, match="no response"):
        await first
    retry, retry_id = await start_exchange(stream, socket, 60.0)
    await socket.send_bytes(retry_id + b"reply")
    assert await retry == b"reply"

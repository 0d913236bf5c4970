"""What unauthenticated input can make a gateway buffer."""

import asyncio
import gc
import socket
import tracemalloc
from contextlib import closing, suppress

import pytest
from aiocoap import CON, Code, Message, error

from joulefed.gateway.coap import deduplication, request_queue, tcp_server
from joulefed.gateway.coap.options import MAX_OPTION_BYTES, limit_option_bytes
from joulefed.protocol.sensor_keys import Algorithm
from joulefed.protocol.sensor_messages import JobStatus, StatusRequest
from joulefed.protocol.sensor_security import STREAM_BLOCK_BYTES
from joulefed.sensor.requests import send_request
from tests.support.waiting import TIMEOUT_S

CSM, PING, PONG, EMPTY, POST = b"\0\xe1", b"\0\xe2", b"\0\xe3", b"\0\0", b"\0\x02"


def get_address(farm):
    return "127.0.0.1", int(farm.get_uri().rpartition(":")[2])


async def open_connection(farm, data):
    reader, writer = await asyncio.open_connection(*get_address(farm))
    writer.write(CSM + PING)
    await reader.readuntil(PONG)
    writer.write(data)
    return reader, writer


async def wait_for_close(reader):
    with suppress(ConnectionError):
        await asyncio.wait_for(reader.read(), TIMEOUT_S)


def encode_tcp_request(body):
    return b"\xf0" + (len(body) - 65805).to_bytes(4) + b"\x02" + body


@pytest.mark.parametrize(
    "data",
    [encode_tcp_request(bytes(10**6)), POST * 50, b"".join(b"\x01\x02%c" % token for token in range(200))],
    ids=["a million options", "one token", "too many unanswered requests"],
)
async def test_connection_past_a_limit_is_closed_and_sensors_are_served(farm, data, monkeypatch):
    monkeypatch.setattr(request_queue, "MAX_QUEUED_BYTES", 200 * 1024)
    await farm.start_gateway()
    reader, writer = await open_connection(farm, data)
    with closing(writer):
        await wait_for_close(reader)
    assert (await send_request(farm.open_channel("a"), StatusRequest(7), JobStatus)).round_id == 7


async def test_empty_message_gets_no_response(farm):
    await farm.start_gateway()
    reader, writer = await open_connection(farm, EMPTY + b"\x01\x02t")
    with closing(writer):
        assert bytes([Code.UNAUTHORIZED, *b"t"]) in await reader.readuntil(b"OSCORE is required")


async def test_incomplete_messages_past_the_limit_close_the_connection_that_is_idle_longest(
    farm, monkeypatch
):
    monkeypatch.setattr(tcp_server, "MAX_PARTIAL_BYTES", 70_000)
    await farm.start_gateway()
    request = encode_tcp_request(b"\xff" + bytes(70_000))
    idle_reader, idle_writer = await open_connection(farm, request[:8000])
    reader, writer = await open_connection(farm, request[:69_000])
    with closing(idle_writer), closing(writer):
        await wait_for_close(idle_reader)
        writer.write(request[69_000:])
        assert b"OSCORE is required" in await reader.read(100)


async def test_duplicate_detection_keeps_no_payload_and_a_bounded_number_of_requests(farm, monkeypatch):
    monkeypatch.setattr(deduplication, "MAX_REQUEST_COUNT", 50)
    await farm.start_gateway(transports=("udp",))
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.setblocking(False)
        client.connect(get_address(farm))
        tracemalloc.start()
        try:
            for message_id in range(1000):
                client.send(b"\x40\x02" + message_id.to_bytes(2) + b"\xff" + bytes(60_000))
                await asyncio.get_running_loop().sock_recv(client, 2048)
            gc.collect()
            assert tracemalloc.get_traced_memory()[0] < 2**19
        finally:
            tracemalloc.stop()


@pytest.mark.parametrize("payload_bytes", [0, 1, *range(MAX_OPTION_BYTES - 5, MAX_OPTION_BYTES), 5000])
def test_limit_on_options_leaves_the_payload_whole(payload_bytes):
    limit_option_bytes()
    request = Message(code=Code.POST, uri_path=["v1"], payload=(b"\xffab" * 2000)[:payload_bytes])
    request.mtype, request.mid = CON, 1
    decoded = Message.decode(request.encode())
    assert (decoded.opt.uri_path, decoded.payload) == (("v1",), request.payload)


@pytest.mark.parametrize("options", [b"\xb1\xfe", bytes(MAX_OPTION_BYTES + 1)], ids=["not UTF-8", "too long"])
def test_invalid_options_make_a_message_unparsable(options):
    limit_option_bytes()
    with pytest.raises(error.UnparsableMessage):
        Message.decode(b"\x40\x02\0\0" + options)


async def test_gateway_announces_no_bert_and_a_message_size_that_aes_ccm_can_encrypt(farm):
    await farm.start_gateway()
    await send_request(farm.open_channel("a"), StatusRequest(7), JobStatus)
    settings = farm.transport._streams[farm.get_uri()].connection._remote_settings
    assert STREAM_BLOCK_BYTES[Algorithm.CCM] + MAX_OPTION_BYTES < settings["max-message-size"] <= 65535
    assert "block-wise-transfer" not in settings

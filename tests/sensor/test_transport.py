import asyncio
import socket
from contextlib import suppress

import pytest
from aiocoap import ACK, CHANGED, EMPTY, POST, RST, Message, TransportTuning
from aiocoap.transports.tcp import TcpConnection

from joulefed.protocol.sensor_messages import JobStatus, StatusRequest
from joulefed.sensor import transport
from joulefed.sensor.config import GatewayAddress
from joulefed.sensor.requests import send_request
from tests.support.waiting import TIMEOUT_S, wait_until


class NatProxy:
    """Forwards TCP connections. It discards the data of a dropped one without closing it."""

    def __init__(self, target_port):
        self.target_port = target_port
        self.opened_count = self.dropped_count = self.closed_count = 0

    def drop_mappings(self):
        self.dropped_count = self.opened_count

    async def handle_connection(self, client_reader, client_writer):
        index = self.opened_count
        self.opened_count += 1

        async def forward_data(reader, writer):
            with suppress(ConnectionError):
                while data := await reader.read(65536):
                    if index >= self.dropped_count:
                        writer.write(data)
            writer.close()

        reader, writer = await asyncio.open_connection("127.0.0.1", self.target_port)
        await asyncio.gather(forward_data(client_reader, writer), forward_data(reader, client_writer))
        self.closed_count += 1


@pytest.fixture
async def proxy(farm):
    await farm.start_gateway()
    proxy = NatProxy(int(farm.get_uri().rpartition(":")[2]))
    server = await asyncio.start_server(proxy.handle_connection, "127.0.0.1", 0)
    address = GatewayAddress("gateway", f"coap+tcp://127.0.0.1:{server.sockets[0].getsockname()[1]}")
    async with server, transport.SensorTransport() as sensor_transport:
        proxy.channel = farm.open_channel("a", sensor_transport, gateways=(address,))
        await request_status(proxy)
        yield proxy
    await wait_until(lambda: proxy.closed_count == proxy.opened_count)


async def request_status(proxy, timeout_s=TIMEOUT_S):
    async with asyncio.timeout(timeout_s):
        return await send_request(proxy.channel, StatusRequest(1), JobStatus)


@pytest.mark.parametrize(("exchange_timeout_s", "caller_timeout_s"), [(0.05, TIMEOUT_S), (TIMEOUT_S, 0.05)])
async def test_half_open_connection_is_replaced_after_a_timeout(
    proxy, monkeypatch, exchange_timeout_s, caller_timeout_s
):
    proxy.drop_mappings()
    with monkeypatch.context() as patch:
        patch.setattr(transport, "EXCHANGE_TIMEOUT_S", exchange_timeout_s)
        with pytest.raises((transport.UnansweredError, TimeoutError)):
            await request_status(proxy, caller_timeout_s)
    await request_status(proxy)
    await request_status(proxy)
    await wait_until(lambda: (proxy.opened_count, proxy.closed_count) == (2, 1))


async def test_idle_connection_is_replaced_before_its_next_request(proxy, monkeypatch):
    proxy.drop_mappings()
    monkeypatch.setattr(transport, "MAX_IDLE_S", 0.0, raising=False)
    await request_status(proxy)
    await wait_until(lambda: (proxy.opened_count, proxy.closed_count) == (2, 1))


async def test_response_that_arrives_as_its_request_is_cancelled_raises_no_error(proxy, monkeypatch):
    loop_errors, data_received = [], TcpConnection.data_received
    asyncio.get_running_loop().set_exception_handler(lambda _, context: loop_errors.append(context))

    def cancel_before_response(connection, data):
        if not connection._local_is_server:
            task.cancel()
        data_received(connection, data)

    monkeypatch.setattr(TcpConnection, "data_received", cancel_before_response)
    task = asyncio.create_task(request_status(proxy))
    with pytest.raises(asyncio.CancelledError):
        await task
    assert loop_errors == []
    await request_status(proxy)


async def test_connection_that_is_lost_before_it_is_pooled_is_replaced(proxy, monkeypatch):
    monkeypatch.setattr(transport, "MAX_IDLE_S", 0.0)
    send_settings = TcpConnection._send_initial_csm

    def lose_connection(connection):
        send_settings(connection)
        if not connection._local_is_server:
            monkeypatch.undo()
            connection._transport.abort()

    monkeypatch.setattr(TcpConnection, "_send_initial_csm", lose_connection)
    with pytest.raises(transport.UnansweredError, match="unreachable"):
        await request_status(proxy)
    await request_status(proxy)


@pytest.mark.parametrize("is_cancelled", [True, False])
async def test_request_is_sent_after_a_reset_of_the_previous_one(is_cancelled):
    loop = asyncio.get_running_loop()

    async def receive_request(payload):
        while True:  # Skips retransmissions of an earlier request.
            request = Message.decode(*await loop.sock_recvfrom(gateway, 2048))
            if request.payload == payload:
                return request

    def start_exchange(payload):
        uri = f"coap://127.0.0.1:{gateway.getsockname()[1]}"
        return asyncio.create_task(
            sensor_transport.exchange_message(uri, Message(code=POST, payload=payload))
        )

    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        gateway.setblocking(False)
        async with asyncio.timeout(TIMEOUT_S), transport.SensorTransport() as sensor_transport:
            exchange = start_exchange(b"first")
            request = await receive_request(b"first")
            if is_cancelled:
                exchange.cancel()
                await asyncio.wait([exchange])
            gateway.sendto(Message(code=EMPTY, _mtype=RST, _mid=request.mid).encode(), request.remote)
            with pytest.raises(asyncio.CancelledError if is_cancelled else transport.UnansweredError):
                await exchange

            exchange = start_exchange(b"second")
            request = await receive_request(b"second")
            response = Message(code=CHANGED, _mtype=ACK, _mid=request.mid, _token=request.token)
            gateway.sendto(response.encode(), request.remote)
            assert (await exchange).code == CHANGED


async def test_cancelled_datagram_requests_are_not_sent_later_and_do_not_block_the_next_one(monkeypatch):
    monkeypatch.setattr(TransportTuning, "ACK_TIMEOUT", 10 * TIMEOUT_S)  # Nothing is retransmitted.
    loop = asyncio.get_running_loop()

    def start_exchange(request):
        uri = f"coap://127.0.0.1:{gateway.getsockname()[1]}"
        return asyncio.create_task(sensor_transport.exchange_message(uri, request))

    async def receive_payload():
        return Message.decode(*await loop.sock_recvfrom(gateway, 2048)).payload

    with socket.socket(type=socket.SOCK_DGRAM) as gateway:
        gateway.bind(("127.0.0.1", 0))
        gateway.setblocking(False)
        async with asyncio.timeout(TIMEOUT_S), transport.SensorTransport() as sensor_transport:
            requests = [Message(code=POST, payload=payload) for payload in (b"sent", b"queued", b"next")]
            sent, queued, pending = map(start_exchange, requests)
            assert await receive_payload() == b"sent"
            await wait_until(lambda: all(request.mid is not None for request in requests))
            for exchange in (queued, sent):
                exchange.cancel()
                await asyncio.wait([exchange])
            assert await receive_payload() == b"next"
            pending.cancel()
            await asyncio.wait([pending])

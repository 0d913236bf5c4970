import asyncio
import os
import select
import socket
import ssl
import struct
from contextlib import ExitStack, suppress
from datetime import datetime
from types import SimpleNamespace

import pytest
import uvloop

from joulefed.deployment.certificates import Authority
from joulefed.protocol.identity import Role
from joulefed.runtime import tls_acceptor, tls_server
from joulefed.runtime.tls_acceptor import HandshakeQueue, TlsAcceptor
from joulefed.tls import create_client_context, create_server_context
from tests.support.waiting import TIMEOUT_S, wait_until

HOST = "127.0.0.1"
DEFERRED_PROTOCOL = "deferred/1"
LARGE_DATA = os.urandom(2**20) * 12  # More than the kernel's socket buffers hold.


class RecordingProtocol(asyncio.Protocol):
    def __init__(self, transport):
        self.transport = transport
        self.received = bytearray()
        self.events = []

    def data_received(self, data):
        self.received += data

    def pause_writing(self):
        self.events.append("paused")

    def resume_writing(self):
        self.events.append("resumed")

    def connection_lost(self, exc):
        self.events.append("lost")


class Listener:
    """Runs on uvloop, as a worker does: it reports socket errors differently from asyncio's loop."""

    def __init__(self, files):
        self.protocols = []
        self._files = files

    def run_test(self, test, handshake_timeout_s=TIMEOUT_S):
        async def run_server():
            loop, context = asyncio.get_running_loop(), create_server_context(self._files)
            loop.set_exception_handler(lambda _, details: errors.append(details.get("exception")))
            self.handshakes = HandshakeQueue()
            server = TlsAcceptor(
                context, self._create_protocol, handshake_timeout_s, DEFERRED_PROTOCOL, self.handshakes
            )
            await server.start_listening(HOST, 0)
            self.address = server.sockets[0].getsockname()
            await asyncio.wait_for(test(), TIMEOUT_S)
            server.close()

        errors = []
        uvloop.run(run_server())
        return errors

    async def open_connection(self):
        count = len(self.protocols)
        reader, writer = await asyncio.open_connection(*self.address, ssl=create_client_context(self._files))
        await wait_until(lambda: len(self.protocols) > count)
        return reader, writer, self.protocols[-1]

    def send_hello(self, protocol):
        """Return a socket that has sent its ClientHello, without a turn of the event loop."""
        context, output = create_client_context(self._files), ssl.MemoryBIO()
        context.set_alpn_protocols([protocol])
        with suppress(ssl.SSLWantReadError):
            context.wrap_bio(ssl.MemoryBIO(), output, server_hostname=HOST).do_handshake()
        connection = socket.create_connection(self.address)
        connection.sendall(output.read())
        return connection

    def _create_protocol(self, transport):
        self.protocols.append(RecordingProtocol(transport))
        return self.protocols[-1]


@pytest.fixture
def listener(tmp_path):
    authority = Authority.create(tmp_path / "authority")
    return Listener(authority.issue_certificate(tmp_path, Role.REPLICA, "replica", host=HOST))


def test_other_handshake_overtakes_the_deferred_ones_which_all_follow(listener, monkeypatch):
    monkeypatch.setattr(tls_acceptor, "MAX_HANDSHAKE_TIME_S", 0.0)  # One per iteration.

    async def connect_clients():
        with ExitStack() as stack:
            deferred = [stack.enter_context(listener.send_hello(DEFERRED_PROTOCOL)) for _ in range(50)]
            other = stack.enter_context(listener.send_hello("http/1.1"))
            while not select.select([other], [], [], 0)[0]:
                await asyncio.sleep(0)
            assert len(select.select(deferred, [], [], 0)[0]) < 10
            await wait_until(lambda: len(select.select(deferred, [], [], 0)[0]) == len(deferred))

    assert listener.run_test(connect_clients) == []


@pytest.mark.parametrize("has_timeout", [False, True])
def test_paused_handshakes_start_when_resumed_or_after_the_timeout(listener, has_timeout):
    async def connect_clients():
        listener.handshakes.pause_handshakes(0.2 if has_timeout else 1e3)
        with listener.send_hello(DEFERRED_PROTOCOL) as deferred, listener.send_hello("http/1.1") as other:
            await wait_until(lambda: select.select([other], [], [], 0)[0])
            if not has_timeout:
                assert select.select([deferred], [], [], 0)[0] == []
                listener.handshakes.resume_handshakes()
            await wait_until(lambda: select.select([deferred], [], [], 0)[0])

    assert listener.run_test(connect_clients) == []


def test_large_data_arrives_intact_in_both_directions_with_flow_control(listener):
    async def exchange_data():
        reader, writer, protocol = await listener.open_connection()
        protocol.transport.pause_reading()
        writer.write(LARGE_DATA)
        protocol.transport.write(LARGE_DATA)
        protocol.transport.write(buffer := bytearray(b"end"))
        buffer.clear()
        assert protocol.events == ["paused"]
        assert await reader.readexactly(len(LARGE_DATA) + 3) == LARGE_DATA + b"end"
        assert protocol.events == ["paused", "resumed"] and not protocol.received
        protocol.transport.resume_reading()
        writer.close()
        await wait_until(lambda: "lost" in protocol.events)
        assert protocol.received == LARGE_DATA

    assert not listener.run_test(exchange_data)


def test_close_delivers_buffered_data_to_a_peer_that_is_still_sending(listener):
    async def close_connection():
        reader, writer, protocol = await listener.open_connection()
        writer.write(LARGE_DATA)
        protocol.transport.write(LARGE_DATA)
        protocol.transport.close()
        protocol.transport.write(b"discarded")
        assert await reader.read() == LARGE_DATA
        writer.close()
        await wait_until(lambda: "lost" in protocol.events)
        assert not protocol.received

    assert not listener.run_test(close_connection)


def test_close_times_out_if_the_peer_does_not_read(listener, monkeypatch):
    monkeypatch.setattr(tls_server, "CLOSE_TIMEOUT_S", 0.01)

    async def close_connection():
        _, writer, protocol = await listener.open_connection()
        protocol.transport.write(LARGE_DATA)
        protocol.transport.close()
        await wait_until(lambda: protocol.events == ["paused", "lost"])
        writer.transport.abort()

    assert not listener.run_test(close_connection)


@pytest.mark.parametrize("record_count", [0, 1, 3 * tls_server.MAX_RECORDS_PER_READ])
@pytest.mark.parametrize("is_sending", [False, True])
def test_reset_after_unread_records_closes_the_socket(listener, record_count, is_sending):
    async def reset_connection():
        _, writer, protocol = await listener.open_connection()
        protocol.transport.pause_reading()
        for _ in range(record_count):
            writer.write(b"record")
        await asyncio.sleep(0)  # uvloop writes at the end of an iteration.
        protocol.transport.write(LARGE_DATA if is_sending else b"")
        writer.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
        )
        writer.transport.abort()
        await writer.wait_closed()
        protocol.transport.resume_reading()
        await wait_until(lambda: protocol.events.count("lost") == 1)
        assert protocol.transport.get_extra_info("socket").fileno() == -1

    assert not listener.run_test(reset_connection)


@pytest.mark.parametrize("data", [b"", b"\x16\x03\x01", b"GET / HTTP/1.1\r\n\r\n"])
def test_incomplete_or_malformed_handshake_closes_the_connection(listener, data):
    async def send_data():
        reader, writer = await asyncio.open_connection(*listener.address)
        writer.write(data)
        await asyncio.gather(reader.read(), return_exceptions=True)
        writer.close()

    assert not listener.run_test(send_data, handshake_timeout_s=0.01)
    assert not listener.protocols


def test_error_in_the_protocol_is_logged_and_closes_the_connection(listener):
    async def send_data():
        _, writer, protocol = await listener.open_connection()
        protocol.received = None
        writer.write(b"request")
        await wait_until(lambda: protocol.events == ["lost"])
        writer.close()

    assert list(map(type, listener.run_test(send_data))) == [TypeError]


@pytest.mark.parametrize("is_idle", [True, False])
def test_connection_ends_when_the_peer_certificate_expires(listener, monkeypatch, is_idle):
    async def pass_expiry():
        _, writer, protocol = await listener.open_connection()
        monkeypatch.setattr(
            tls_server, "datetime", SimpleNamespace(now=lambda tz: datetime(3000, 1, 1, tzinfo=tz))
        )
        if not is_idle:
            writer.write(b"request")
        await wait_until(lambda: protocol.events or protocol.received)
        assert (protocol.events, protocol.received) == (["lost"], b"")
        writer.transport.abort()

    monkeypatch.setattr(tls_server, "MAX_EXPIRY_CHECK_INTERVAL_S", 0.01 if is_idle else 1000.0)
    assert listener.run_test(pass_expiry) == []

"""Accepts TLS connections, and keeps a storm of handshakes from delaying the others.

uvloop accepts one connection per iteration. A busy worker would need minutes for the gateways of a failed
replica, and its peers' connections would wait behind them (journal/platform-rounds.md). Here the kernel's
queue is emptied at once. Gateways' handshakes then wait in the process, and get a bounded part of its time.
"""

import asyncio
import errno
import socket
import ssl
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress

from joulefed.runtime.limits import descriptor_guard
from joulefed.runtime.listeners import start_tcp_server
from joulefed.runtime.tls_server import ProtocolFactory, TlsTransport

LISTEN_BACKLOG = 4096
MAX_ACCEPTS_PER_ITERATION = 512
ACCEPT_RETRY_DELAY_S = 1.0
MAX_HELLO_BYTES = 4096
# Deferred handshakes start for this fraction of the time that the rest of the loop's iteration took. The rest
# has their second halves and first requests, which take over twice as long. With a third or more, iterations
# would therefore grow to their limit, and a commit takes dozens of them (journal/reconnection-storms.md).
HANDSHAKE_TIME_FRACTION = 0.2
MAX_HANDSHAKE_TIME_S = 0.02


class HandshakeQueue:
    """The deferred handshakes of all ports of a process."""

    def __init__(self) -> None:
        self._waiting: deque[Callable[[], None]] = deque()
        self._resumption: asyncio.TimerHandle | None = None  # Set while the handshakes are paused.

    def add_handshake(self, start_handshake: Callable[[], None]) -> None:
        self._waiting.append(start_handshake)
        if len(self._waiting) == 1:
            asyncio.get_running_loop().call_soon(self._start_handshakes, time.monotonic())

    def pause_handshakes(self, timeout_s: float) -> None:
        """Start none until `resume_handshakes` is called, or for `timeout_s`."""
        self._resumption = asyncio.get_running_loop().call_later(timeout_s, self.resume_handshakes)

    def resume_handshakes(self) -> None:
        if self._resumption is not None:
            self._resumption.cancel()
            self._resumption = None
            self._start_handshakes(time.monotonic())

    def _start_handshakes(self, scheduled_at_s: float) -> None:
        if self._resumption is not None:
            return
        now_s = time.monotonic()
        end_s = now_s + min(HANDSHAKE_TIME_FRACTION * (now_s - scheduled_at_s), MAX_HANDSHAKE_TIME_S)
        try:
            while self._waiting:
                self._waiting.popleft()()
                if time.monotonic() > end_s:
                    break
        finally:
            if self._waiting:
                asyncio.get_running_loop().call_soon(self._start_handshakes, time.monotonic())


class TlsAcceptor:
    """`create_protocol` is called after the handshake, so it can depend on the certificate and on ALPN.

    A client that offers the ALPN protocol `deferred_protocol` waits for its turn in `handshakes`.
    """

    def __init__(
        self,
        context: ssl.SSLContext,
        create_protocol: ProtocolFactory,
        handshake_timeout_s: float,
        deferred_protocol: str = "",
        handshakes: HandshakeQueue | None = None,
    ) -> None:
        self.sockets: list[socket.socket] = []
        self.handshake_timeout_s = handshake_timeout_s
        self._context = context
        self._create_protocol = create_protocol
        self._deferred_name = deferred_protocol.encode()
        self._handshakes = handshakes or HandshakeQueue()
        self._loop = asyncio.get_running_loop()

    async def start_listening(self, host: str, port: int) -> None:
        server = await start_tcp_server(asyncio.Protocol, host, port, start_serving=False)
        self.sockets = [listener.dup() for listener in server.sockets]
        server.close()
        for listener in self.sockets:
            listener.setblocking(False)
            listener.listen(LISTEN_BACKLOG)
            self._watch_listener(listener)

    def close(self) -> None:
        """Stop listening. Accepted connections stay open."""
        while self.sockets:
            with self.sockets.pop() as listener:
                self._loop.remove_reader(listener.fileno())

    def serve_socket(self, connection: socket.socket) -> None:
        """Take ownership of `connection`, and start its handshake."""
        with suppress(OSError), connection:
            wrapped = self._context.wrap_socket(connection, server_side=True, do_handshake_on_connect=False)
            TlsTransport(wrapped, self._create_protocol, self.handshake_timeout_s, self._schedule_handshake)

    def _watch_listener(self, listener: socket.socket) -> None:
        if listener in self.sockets:
            self._loop.add_reader(listener.fileno(), self._accept_connections, listener)

    def _accept_connections(self, listener: socket.socket) -> None:
        for _ in range(MAX_ACCEPTS_PER_ITERATION):
            try:
                connection, _ = listener.accept()
            except BlockingIOError:
                return
            except OSError as error:
                if error.errno in (errno.EMFILE, errno.ENFILE):
                    descriptor_guard.record_refusal()
                    self._loop.remove_reader(listener.fileno())
                    self._loop.call_later(ACCEPT_RETRY_DELAY_S, self._watch_listener, listener)
                return
            if descriptor_guard.admit_descriptor(connection.fileno()):
                connection.setblocking(False)
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self.serve_socket(connection)
            else:
                connection.close()

    def _schedule_handshake(self, connection: ssl.SSLSocket, start_handshake: Callable[[], None]) -> None:
        """The ClientHello is readable, and has the ALPN names in plain text, each after its length."""
        name, hello = self._deferred_name, b""
        with suppress(OSError):
            hello = socket.socket.recv(connection, MAX_HELLO_BYTES, socket.MSG_PEEK)
        if not name or bytes([len(name)]) + name not in hello:
            start_handshake()
            return
        self._handshakes.add_handshake(start_handshake)

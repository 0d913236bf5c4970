"""aiocoap's TCP server (RFC 8323), with bounds on the memory and time that unauthenticated peers can use."""

import asyncio
import socket
from functools import partial

from aiocoap import Code, Message
from aiocoap.optiontypes import UintOption
from aiocoap.tokenmanager import TokenManager
from aiocoap.transports.tcp import TcpConnection, TCPServer, _extract_message_size

from joulefed.gateway.coap.request_queue import RequestQueue
from joulefed.runtime.limits import descriptor_guard

READ_BYTES = 2**13  # Per read, beyond the current message. A message can be as short as 2 bytes.
MAX_PARTIAL_BYTES = 32 * 2**20  # Of all connections' incomplete messages.
# libcoap sizes its blocks by the announced Max-Message-Size, and AES-CCM encrypts at most 65,535 bytes.
ANNOUNCED_MESSAGE_BYTES = 62 * 1024
_MAX_MESSAGE_SIZE_OPTION = 2  # RFC 8323, section 5.3.1.


class BoundedTcpServer(TCPServer):  # type: ignore[misc]
    def __init__(self, queue: RequestQueue) -> None:
        super().__init__()
        self._queue = queue
        self._partial_bytes: dict[TcpConnection, int] = {}

    async def start_serving(self, listener: socket.socket, manager: TokenManager) -> "BoundedTcpServer":
        self._tokenmanager, self.log = manager, manager.log
        self.server = await asyncio.get_running_loop().create_server(self._create_connection, sock=listener)
        return self

    def record_partial_message(self, connection: TcpConnection, byte_count: int) -> None:
        """At the limit, close the connection whose incomplete message has been idle for longest."""
        self._partial_bytes.pop(connection, None)
        if byte_count:
            self._partial_bytes[connection] = byte_count
            while sum(self._partial_bytes.values()) > MAX_PARTIAL_BYTES:
                self._close_connection(next(iter(self._partial_bytes)))

    def _create_connection(self) -> "_Connection":
        return _Connection(self, self.log, asyncio.get_running_loop(), is_server=True)

    def _close_connection(self, connection: TcpConnection) -> None:
        self._evict_from_pool(connection)
        connection._transport.abort()

    def _evict_from_pool(self, connection: TcpConnection) -> None:
        super()._evict_from_pool(connection)
        self._partial_bytes.pop(connection, None)
        connection._spool = b""

    def _dispatch_incoming(self, connection: TcpConnection, message: Message) -> None:
        if message.code == Code.EMPTY:  # RFC 8323, section 3.4. aiocoap would treat it as a request.
            return
        serve_request = partial(self._serve_request, connection, message)
        if not self._queue.add_request((connection, message.token), message, serve_request):
            self._close_connection(connection)

    def _serve_request(self, connection: TcpConnection, message: Message) -> None:
        unanswered = self._tokenmanager.incoming_requests  # None after the shutdown.
        if unanswered is None or connection._transport.is_closing():
            return
        if (message.token, connection) in unanswered:
            self._close_connection(connection)
        else:
            super()._dispatch_incoming(connection, message)


class _Connection(TcpConnection, asyncio.BufferedProtocol):  # type: ignore[misc]
    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        super().connection_made(transport)
        self._ctx._pool.add(self)  # A shutdown fails on a connection that has no transport yet.
        if not descriptor_guard.admit_descriptor(transport.get_extra_info("socket").fileno()):
            self._ctx._close_connection(self)

    def _send_initial_csm(self) -> None:
        """Announce no BERT, whose blocks libcoap truncates under OSCORE. Larger messages stay valid."""
        settings = Message(code=Code.CSM)
        settings.opt.add_option(UintOption(_MAX_MESSAGE_SIZE_OPTION, ANNOUNCED_MESSAGE_BYTES))
        self._send_message(settings)

    def get_buffer(self, sizehint: int) -> bytearray:
        missing_bytes = sum(_extract_message_size(self._spool) or ()) - len(self._spool)
        self._buffer = bytearray(missing_bytes + READ_BYTES)
        return self._buffer

    def buffer_updated(self, nbytes: int) -> None:
        buffer, self._buffer = self._buffer, bytearray()
        self.data_received(bytes(memoryview(buffer)[:nbytes]))

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        self._ctx.record_partial_message(self, len(self._spool))

    def pause_writing(self) -> None:
        """Read nothing from a peer that does not read its responses."""
        self._transport.pause_reading()

    def resume_writing(self) -> None:
        self._transport.resume_reading()

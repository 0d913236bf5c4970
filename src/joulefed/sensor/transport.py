"""The CoAP client sockets of a process.

A TCP connection can be half-open without any error: a NAT has dropped its mapping, or the gateway has lost
power. So a connection is replaced when a request on it goes unanswered, and also after a sleep, which saves
the sensor from listening until the timeout. The old one closes when its last request has ended.
"""

import asyncio
import time
from collections import defaultdict
from collections.abc import Awaitable
from dataclasses import dataclass
from typing import Self

from aiocoap import Context, Message, TransportTuning, error
from aiocoap.message import UndecidedRemote
from aiocoap.messagemanager import MessageManager
from aiocoap.transports.tcp import TcpConnection

from joulefed.errors import UnavailableError

EXCHANGE_TIMEOUT_S = TransportTuning().MAX_TRANSMIT_WAIT  # 93 real seconds (RFC 7252, section 4.8.2).
MAX_IDLE_S = 60.0  # Real seconds. Mobile NATs drop idle TCP mappings after a few minutes.


class UnansweredError(UnavailableError):
    """No reply arrived, so the sensor listened until a timeout."""


@dataclass
class _Stream:
    """A TCP connection, with the requests that it carries."""

    connection: TcpConnection
    used_at_s: float
    request_count: int = 0
    is_retired: bool = False

    async def wait_for_response(self, response: Awaitable[Message]) -> Message:
        self.request_count += 1
        try:
            return await response
        except BaseException:  # A network error, or a timeout here or in a caller.
            self.is_retired = True
            raise
        finally:
            self.request_count -= 1
            self.used_at_s = time.monotonic()
            if self.is_retired:
                self.retire_connection()

    def retire_connection(self) -> None:
        """Make aiocoap open another connection for later requests."""
        self.is_retired = True
        self.connection._ctx._evict_from_pool(self.connection)
        if not self.request_count:
            self.connection._transport.abort()


def _cancel_transmission(manager: MessageManager, request: Message) -> None:
    """Remove an ended UDP request from aiocoap's message layer.

    That layer has one unacknowledged request per address, and queues the others. It would retransmit an ended
    request for up to 93 s while later ones wait, and would still send one that has ended in the queue.
    """
    if manager._active_exchanges is None:  # The context has shut down.
        return
    if (request.remote, request.mid) in manager._active_exchanges:
        manager._remove_exchange(request)
    elif request.remote in manager._backlogs:
        backlog = manager._backlogs[request.remote]
        backlog[:] = [entry for entry in backlog if entry[0] is not request]


class SensorTransport:
    """An async context manager. The sensors that share it share one socket per gateway URI."""

    async def __aenter__(self) -> Self:
        self._context = await Context.create_client_context(transports=["simple6", "tcpclient"])
        self._connect_locks: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._streams: dict[str, _Stream] = {}  # The newest, by URI.
        return self

    async def __aexit__(self, *_: object) -> None:
        await self._context.shutdown()

    async def exchange_message(self, uri: str, request: Message) -> Message:
        """Send one message to the gateway at `uri`. Return its response, or raise UnansweredError."""
        request.remote = UndecidedRemote(*uri.split("://"))
        try:
            async with asyncio.timeout(EXCHANGE_TIMEOUT_S):
                stream = await self._connect_request(uri, request)
                response = self._send_request(request)
                return await (stream.wait_for_response(response) if stream else response)
        except TimeoutError:
            raise UnansweredError(f"{uri} did not answer in {EXCHANGE_TIMEOUT_S:g} s") from None
        except (error.Error, OSError, RuntimeError) as failure:  # uvloop: RuntimeError on a closed socket.
            raise UnansweredError(f"{uri} is unreachable: {failure.__cause__ or failure!r}") from failure

    async def _send_request(self, request: Message) -> Message:
        exchange = self._context.request(request, handle_blockwise=False)
        try:
            await asyncio.wait([exchange.response])
            return exchange.response.result()
        finally:
            # aiocoap would notice a cancellation only in the loop's next iteration. A response or an error
            # before then raises InvalidStateError, which closes a connection that other sensors share.
            if exchange.response.cancel():
                exchange._response_cancellation_handler(exchange.response)
            for interface in self._context.request_interfaces:
                if isinstance(interface.token_interface, MessageManager):
                    _cancel_transmission(interface.token_interface, request)

    async def _connect_request(self, uri: str, request: Message) -> _Stream | None:
        """Set `request.remote`, and return its stream if it is a TCP connection."""
        # Without the lock, aiocoap opens and leaks one connection per concurrent first request.
        async with self._connect_locks[uri]:
            stream, now_s = self._streams.get(uri), time.monotonic()
            if stream and not stream.request_count and now_s > stream.used_at_s + MAX_IDLE_S:
                self._streams.pop(uri).retire_connection()
            await self._context.find_remote_and_interface(request)
            if not isinstance(request.remote, TcpConnection):
                return None
            if stream is None or stream.connection is not request.remote:
                stream = self._streams[uri] = _Stream(request.remote, now_s)
            # aiocoap evicts a connection when it is lost, which can be before it adds it to its pool.
            if stream.connection._transport.is_closing():
                self._streams.pop(uri).retire_connection()
                raise ConnectionResetError("the connection was closed before the request")
            return stream

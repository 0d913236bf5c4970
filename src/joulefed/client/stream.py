"""A gateway's stream to one worker: a TLS connection that carries concurrent requests."""

import asyncio
import itertools
import math
import socket
import ssl
import time
from urllib.parse import urlsplit

import aiohappyeyeballs

from joulefed.errors import UnavailableError
from joulefed.protocol.endpoints import MAX_STREAM_REPLY_BYTES, STREAM_PROTOCOL_NAME
from joulefed.runtime.frames import FRAME_HEADER, FrameProtocol
from joulefed.runtime.timeouts import limit_wait

IDLE_TIMEOUT_S = 14.0
HAPPY_EYEBALLS_DELAY_S = 0.25  # RFC 8305.


class Stream(FrameProtocol):
    """Connects when created. Once it has failed or closed, it stays closed."""

    def __init__(self, ssl_context: ssl.SSLContext, url: str) -> None:
        super().__init__(MAX_STREAM_REPLY_BYTES)
        self._url = url
        self._is_settled = asyncio.Event()  # The connection is open, or will never be.
        self._request_numbers = itertools.count()
        self._replies: dict[int, asyncio.Future[memoryview | None]] = {}
        self._silent_since_s = math.inf  # The first request since data last arrived.
        self._cause = ""
        self.is_closed = False
        self.connection_task = asyncio.create_task(self._open_connection(ssl_context))

    async def exchange(self, request: bytes, timeout_s: float) -> memoryview:
        request_id = next(self._request_numbers) % 2**32
        reply = self._replies[request_id] = asyncio.get_running_loop().create_future()
        self._silent_since_s = min(self._silent_since_s, time.monotonic())
        try:
            async with limit_wait(timeout_s):
                await self._is_settled.wait()
                if not self.is_closed:
                    self.write_data(FRAME_HEADER.pack(request_id, len(request)) + request)
                    content: memoryview | None = await reply
                    if content is not None:
                        return content
        except TimeoutError:
            cause = f"no response within {timeout_s:g} s"
            self._close_if_silent(cause)
            raise UnavailableError(f"{self._url}: {cause}") from None
        except asyncio.CancelledError:  # The caller's own timeout can be the shorter one.
            self._close_if_silent(f"no response within {IDLE_TIMEOUT_S:g} s")
            raise
        finally:
            del self._replies[request_id]
        raise UnavailableError(f"{self._url}: {self._cause}")

    def close(self, cause: str = "") -> None:
        """Fail every unanswered request, and end the connection."""
        if self.is_closed:
            return
        self.is_closed = True
        self._cause = cause or "the connection closed"
        self._is_settled.set()
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(None)
        self.abort_connection()
        self.connection_task.cancel()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.close(str(exc or ""))

    def data_received(self, data: bytes | bytearray) -> None:
        self._silent_since_s = math.inf
        super().data_received(data)

    def handle_message(self, request_id: int, message: memoryview) -> None:
        reply = self._replies.get(request_id)
        if reply is not None and not reply.done():
            reply.set_result(message)

    def _close_if_silent(self, cause: str) -> None:
        """Closing sooner would restart a large reply on a slow link, and cost a busy worker a handshake."""
        if time.monotonic() - self._silent_since_s >= IDLE_TIMEOUT_S:
            self.close(cause)

    async def _open_connection(self, ssl_context: ssl.SSLContext) -> None:
        loop, location = asyncio.get_running_loop(), urlsplit(self._url)
        try:
            addresses = await loop.getaddrinfo(location.hostname, location.port, type=socket.SOCK_STREAM)
            tcp_socket = await aiohappyeyeballs.start_connection(
                addresses, happy_eyeballs_delay=HAPPY_EYEBALLS_DELAY_S
            )
            transport, _ = await loop.create_connection(
                lambda: self, sock=tcp_socket, ssl=ssl_context, server_hostname=location.hostname
            )
        except OSError as error:
            self.close(str(error))
            return
        if transport.get_extra_info("ssl_object").selected_alpn_protocol() != STREAM_PROTOCOL_NAME:
            self.close(f"the server does not support protocol {STREAM_PROTOCOL_NAME}")
        self._is_settled.set()

"""The connecting end of a stream: a TLS connection that carries concurrent requests to one worker."""

import asyncio
import itertools
import socket
import ssl
import struct
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import aiohappyeyeballs

from joulefed.errors import UnavailableError
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.endpoints import MAX_STREAM_REPLY_BYTES, STREAM_PROTOCOL_NAME
from joulefed.protocol.membership import Membership
from joulefed.protocol.messages import Reply, RoundChanged, WatchRound
from joulefed.protocol.streams import (
    HANDSHAKE_TIMEOUT_S,
    MEMBERS_ID,
    NOTICE_ID,
    RENEWAL_ID,
    OwnerNotice,
    decode_membership,
    decode_notice,
)
from joulefed.runtime.frames import FRAME_HEADER, FrameProtocol
from joulefed.runtime.timeouts import limit_wait

CONNECT_TIMEOUT_S = 15.0
HAPPY_EYEBALLS_DELAY_S = 0.25  # RFC 8305.
# Closing then discards the unsent bytes, which would compete with their own resend.
NO_LINGER = struct.pack("ii", 1, 0)
# The kernels exchange keepalives without waking either process. They hold the mapping of a mobile NAT, which
# may expire after 30 s, and end a stream whose path has been dead for about a minute.
KEEPALIVE_OPTIONS = {"TCP_KEEPIDLE": 25, "TCP_KEEPINTVL": 10, "TCP_KEEPCNT": 4}
# A lookup cannot be cancelled. In the default executor, those that hang would delay writes to the disk.
_LOOKUP_EXECUTOR = ThreadPoolExecutor(thread_name_prefix="getaddrinfo")


async def resolve_address(host: str | None, port: int | None) -> Sequence[aiohappyeyeballs.AddrInfoType]:
    return await asyncio.get_running_loop().run_in_executor(
        _LOOKUP_EXECUTOR, lambda: socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    )


class OutgoingStream(FrameProtocol):
    """Connects when created. Once it has failed or closed, it stays closed."""

    protocol_name = STREAM_PROTOCOL_NAME

    def __init__(self, ssl_context: ssl.SSLContext, url: str) -> None:
        super().__init__(MAX_STREAM_REPLY_BYTES)
        self.url = url
        self.is_closed = False
        self._unsent_frames: list[tuple[int, bytes]] | None = []  # None once the connection is open.
        self.connection_task = asyncio.create_task(self._open_connection(ssl_context))

    def send_frame(self, request_id: int, message: bytes) -> None:
        if self._unsent_frames is None:
            self.write_data(FRAME_HEADER.pack(request_id, len(message)) + message)
        else:
            self._unsent_frames.append((request_id, message))

    def send_probe(self) -> None:
        self.send_frame(NOTICE_ID, b"")

    def close(self, cause: str = "") -> None:
        self.is_closed, self._unsent_frames = True, None
        self.abort_connection()
        self.connection_task.cancel()

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        self.close(str(exc or ""))

    async def _open_connection(self, ssl_context: ssl.SSLContext) -> None:
        loop, location = asyncio.get_running_loop(), urlsplit(self.url)
        try:
            async with limit_wait(CONNECT_TIMEOUT_S):
                addresses = await resolve_address(location.hostname, location.port)
                tcp_socket = await aiohappyeyeballs.start_connection(
                    addresses, happy_eyeballs_delay=HAPPY_EYEBALLS_DELAY_S
                )
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, NO_LINGER)
            tcp_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for name in KEEPALIVE_OPTIONS.keys() & vars(socket).keys():
                tcp_socket.setsockopt(socket.IPPROTO_TCP, getattr(socket, name), KEEPALIVE_OPTIONS[name])
            transport, _ = await loop.create_connection(
                lambda: self,
                sock=tcp_socket,
                ssl=ssl_context,
                server_hostname=location.hostname,
                ssl_handshake_timeout=HANDSHAKE_TIMEOUT_S,
            )
        except OSError as error:
            self.close(str(error) or f"no connection within {CONNECT_TIMEOUT_S:g} s")
            return
        if transport.get_extra_info("ssl_object").selected_alpn_protocol() != self.protocol_name:
            self.close(f"the server does not support protocol {self.protocol_name}")
        frames, self._unsent_frames = self._unsent_frames, None
        for frame in frames or ():
            self.send_frame(*frame)


class StreamObserver:
    """Receives the events of a gateway's streams. This base class ignores them."""

    member_generation = stored_generation = 0

    def record_membership(self, membership: Membership) -> None:
        pass

    def record_data(self, url: str) -> None:
        pass

    def record_notice(self, url: str, notice: OwnerNotice) -> None:
        pass

    def record_renewal(self, certificate: bytes) -> None:
        pass

    def record_close(self, url: str, cause: str) -> None:
        pass


class Stream(OutgoingStream):
    """A gateway's stream."""

    def __init__(self, ssl_context: ssl.SSLContext, url: str, observer: StreamObserver | None = None) -> None:
        super().__init__(ssl_context, url)
        self._observer = observer or StreamObserver()
        self._request_numbers = itertools.count()
        self._replies: dict[int, asyncio.Future[memoryview | None]] = {}
        self._cause = ""
        self._subscription_id: int | None = None  # None after a reply for which no caller was waiting.
        self._pushed_revision: int | None = None  # Of its last reply; None while a caller waits.
        if self._observer.member_generation:
            self.send_generations()

    def send_generations(self) -> None:
        observer = self._observer
        fields = (observer.member_generation, observer.stored_generation, max(int(time.time()), 0))
        self.send_frame(MEMBERS_ID, struct.pack("<QQQ", *fields))

    async def exchange(self, request: bytes, timeout_s: float | None = None) -> memoryview:
        """Return the reply to `request`. Without `timeout_s`, wait for as long as the stream is open."""
        if timeout_s is not None:
            try:
                async with limit_wait(timeout_s):
                    return await self.exchange(request)
            except TimeoutError:
                raise UnavailableError(f"{self.url}: no response within {timeout_s:g} s") from None
        return await self._wait_for_reply(self._send_request(request))

    async def follow_subscription(self, request: WatchRound) -> Reply:
        """Return the next pushed reply if the caller has received all earlier ones. Otherwise, subscribe."""
        request_id = self._subscription_id
        is_subscribed, self._pushed_revision = request.revision == self._pushed_revision, None
        if request_id is None or not is_subscribed:
            request_id = self._subscription_id = self._send_request(encode_message(request))
        reply = decode_reply(await self._wait_for_reply(request_id))
        if isinstance(reply, RoundChanged):
            if is_subscribed and reply.status.version < request.min_version:
                return await self.follow_subscription(request)
            self._pushed_revision = reply.status.revision
        return reply

    def _send_request(self, request: bytes) -> int:
        request_id = next(self._request_numbers) % 2**31
        self.send_frame(request_id, request)
        return request_id

    async def _wait_for_reply(self, request_id: int) -> memoryview:
        reply = self._replies[request_id] = asyncio.get_running_loop().create_future()
        try:
            content: memoryview | None = None if self.is_closed else await reply
        finally:
            del self._replies[request_id]
        if content is None:
            raise UnavailableError(self._cause)
        return content

    def close(self, cause: str = "") -> None:
        """Fail every unanswered request, and end the connection."""
        if self.is_closed:
            return
        super().close()
        self._cause = f"{self.url}: {cause or 'the connection closed'}"
        for reply in self._replies.values():
            if not reply.done():
                reply.set_result(None)
        self._observer.record_close(self.url, self._cause)

    def data_received(self, data: bytes | bytearray) -> None:
        self._observer.record_data(self.url)
        super().data_received(data)

    def handle_message(self, request_id: int, message: memoryview) -> None:
        if request_id == NOTICE_ID:
            self._observer.record_notice(self.url, decode_notice(message))
        elif request_id == MEMBERS_ID:
            self._observer.record_membership(decode_membership(message))
        elif request_id == RENEWAL_ID:
            self._observer.record_renewal(bytes(message))
        elif (reply := self._replies.get(request_id)) is not None and not reply.done():
            reply.set_result(message)
        elif request_id == self._subscription_id:
            self._subscription_id = None

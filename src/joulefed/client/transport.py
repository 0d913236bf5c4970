"""One attempt at a gateway request."""

import asyncio
from http import HTTPStatus

import msgspec

from joulefed.client.calls import UndecodableReplyError
from joulefed.client.stream import Stream, StreamObserver
from joulefed.config import TlsFiles
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.compression import compress_bytes, decompress_bytes, is_compressed
from joulefed.protocol.endpoints import (
    GATEWAY_PATH,
    GENERATION_HEADER,
    MAX_STREAM_REPLY_BYTES,
    MAX_STREAM_REQUEST_BYTES,
    STREAM_PROTOCOL_NAME,
)
from joulefed.protocol.messages import Batch, CheckIns, Reply, Request, WatchRound
from joulefed.runtime.http import create_session, send_http_request
from joulefed.tls import create_client_context

# A dense batch of the default model at 4 bits. The handshake of a POST request would cost the owner more than
# such a batch does. A larger one would delay the reports and probes behind it.
MAX_STREAM_BATCH_BYTES = 2**18
POST_TIMEOUT_S = 120.0


def fits_stream(request: Request, size_bytes: int) -> bool:
    return size_bytes <= (MAX_STREAM_BATCH_BYTES if isinstance(request, Batch) else MAX_STREAM_REQUEST_BYTES)


def _decompress_reply(reply: memoryview) -> bytes:
    try:
        return decompress_bytes(reply, MAX_STREAM_REPLY_BYTES)
    except ValueError as error:
        raise msgspec.DecodeError(str(error)) from error


class GatewayTransport:
    """Small messages share one stream per worker. A large one is a POST request, so it blocks no other."""

    def __init__(self, tls: TlsFiles) -> None:
        self.observer = StreamObserver()
        self._stream_context = create_client_context(tls, [STREAM_PROTOCOL_NAME])
        self._http_context = create_client_context(tls)
        self._certificate = tls.certificate.read_bytes()
        self._session = create_session(self._http_context)
        self._streams: dict[str, Stream] = {}

    async def exchange(self, worker_url: str, request: Request, timeout_s: float | None) -> Reply:
        """Send `request` once. After `UnavailableError`, it may or may not have taken effect."""
        try:
            if isinstance(request, WatchRound) and request.is_subscription:
                return await self.open_stream(worker_url).follow_subscription(request)
            return decode_reply(await self._send_message(worker_url, request, timeout_s))
        except msgspec.DecodeError as error:
            raise UndecodableReplyError(worker_url, error) from error

    def open_stream(self, worker_url: str) -> Stream:
        """Return the stream to `worker_url`, which is new unless one is open."""
        stream = self._streams.get(worker_url)
        if stream is None or stream.is_closed:
            stream = self._streams[worker_url] = Stream(self._stream_context, worker_url, self.observer)
        return stream

    def send_generations(self) -> None:
        for stream in self._streams.values():
            if not stream.is_closed:
                stream.send_generations()

    def close_stream(self, worker_url: str, cause: str) -> None:
        if stream := self._streams.get(worker_url):
            stream.close(cause)

    def reload_certificate(self, tls: TlsFiles) -> bool:
        """If the file has changed, close the streams so that their successors present it, and return True."""
        if (certificate := tls.certificate.read_bytes()) == self._certificate:
            return False
        for context in (self._stream_context, self._http_context):
            context.load_cert_chain(tls.certificate, tls.key)
        self._certificate = certificate
        for stream in list(self._streams.values()):
            stream.close("the certificate was renewed")
        return True

    async def close(self) -> None:
        for stream in self._streams.values():
            stream.close()
        tasks = [stream.connection_task for stream in self._streams.values()]
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._session.close()

    async def _send_message(
        self, worker_url: str, request: Request, timeout_s: float | None
    ) -> bytes | memoryview:
        message = encode_message(request)
        if fits_stream(request, len(message)):
            if isinstance(request, CheckIns):  # Even an empty one, so that its offers are compressed.
                message = compress_bytes(message)
            reply = await self.open_stream(worker_url).exchange(message, timeout_s)
            return _decompress_reply(reply) if is_compressed(reply) else reply
        url, headers = worker_url + GATEWAY_PATH, {GENERATION_HEADER: str(self.observer.member_generation)}
        status, content = await send_http_request(
            self._session, url, timeout_s or POST_TIMEOUT_S, message, headers=headers
        )
        if status == HTTPStatus.INTERNAL_SERVER_ERROR:
            raise UnavailableError(f"{url}: HTTP status {status}")
        return content

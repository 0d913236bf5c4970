"""One attempt at a gateway request."""

import asyncio
from http import HTTPStatus

import msgspec

from joulefed.client.calls import UndecodableReplyError
from joulefed.client.stream import Stream
from joulefed.config import TlsFiles
from joulefed.errors import UnavailableError
from joulefed.protocol.codec import decode_reply, encode_message
from joulefed.protocol.endpoints import GATEWAY_PATH, MAX_STREAM_REQUEST_BYTES, STREAM_PROTOCOL_NAME
from joulefed.protocol.messages import FetchModel, Reply, Request
from joulefed.runtime.http import create_session, send_http_request
from joulefed.tls import create_client_context

MAX_STREAM_FETCH_BLOCK_COUNT = 1024


class GatewayTransport:
    """Small messages share one stream per worker. A large one is a POST request, so it blocks no other."""

    def __init__(self, tls: TlsFiles) -> None:
        self._stream_context = create_client_context(tls, [STREAM_PROTOCOL_NAME])
        self._session = create_session(create_client_context(tls))
        self._streams: dict[str, Stream] = {}

    async def exchange(self, worker_url: str, request: Request, timeout_s: float) -> Reply:
        """Send `request` once. After `UnavailableError`, it may or may not have taken effect."""
        try:
            return decode_reply(await self._send_message(worker_url, request, timeout_s))
        except msgspec.DecodeError as error:
            raise UndecodableReplyError(worker_url, error) from error

    async def close(self) -> None:
        for stream in self._streams.values():
            stream.close()
        tasks = [stream.connection_task for stream in self._streams.values()]
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._session.close()

    async def _send_message(self, worker_url: str, request: Request, timeout_s: float) -> bytes | memoryview:
        message = encode_message(request)
        if len(message) <= MAX_STREAM_REQUEST_BYTES and not _has_large_reply(request):
            stream = self._streams.get(worker_url)
            if stream is None or stream.is_closed:
                stream = self._streams[worker_url] = Stream(self._stream_context, worker_url)
            return await stream.exchange(message, timeout_s)
        url = worker_url + GATEWAY_PATH
        status, content = await send_http_request(self._session, url, timeout_s, message)
        if status == HTTPStatus.INTERNAL_SERVER_ERROR:
            raise UnavailableError(f"{url}: HTTP status {status}")
        return content


def _has_large_reply(request: Request) -> bool:
    if not isinstance(request, FetchModel):
        return False
    return request.blocks is None or len(request.blocks) // 4 > MAX_STREAM_FETCH_BLOCK_COUNT

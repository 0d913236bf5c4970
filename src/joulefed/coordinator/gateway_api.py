"""The gateways' HTTP endpoint."""

import asyncio
from contextlib import nullcontext

from aiohttp import web

from joulefed.coordinator.gateway_service import GatewayService
from joulefed.protocol.codec import encode_message
from joulefed.protocol.messages import Rejected, Reply
from joulefed.protocol.outcomes import ErrorCode
from joulefed.tls import Identity

LARGE_REQUEST_BYTES = 2**19
MAX_LARGE_REQUEST_COUNT = 48
BODY_TIMEOUT_S = 600.0


def build_gateway_response(reply: Reply, status: int = 200) -> web.Response:
    return web.Response(body=encode_message(reply), status=status, content_type="application/msgpack")


class GatewayApi:
    def __init__(self, service: GatewayService) -> None:
        self._service = service
        # Further large bodies stay in their senders' TCP buffers, so a dense round needs bounded memory.
        self._large_requests = asyncio.Semaphore(MAX_LARGE_REQUEST_COUNT)

    async def handle_post(self, request: web.Request, sender: Identity) -> web.StreamResponse:
        size_bytes, limit = request.content_length, self._service.max_request_bytes
        if size_bytes is None:
            return build_gateway_response(Rejected(ErrorCode.MALFORMED, "Content-Length is required"), 411)
        if size_bytes > limit:
            detail = f"the request has {size_bytes} bytes; the limit is {limit}"
            return build_gateway_response(Rejected(ErrorCode.TOO_LARGE, detail), 413)
        async with self._large_requests if size_bytes >= LARGE_REQUEST_BYTES else nullcontext():
            async with asyncio.timeout(BODY_TIMEOUT_S):
                reply = self._service.submit_message(sender, await request.content.read())
            return build_gateway_response(await reply)

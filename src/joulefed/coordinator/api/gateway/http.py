"""The gateways' HTTP endpoint, which carries the messages that are too large for a stream."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial
from weakref import WeakValueDictionary

import msgspec
from aiohttp import web

from joulefed.coordinator.api.gateway.link_pacing import LinkPacer, ModelTransfer, has_queued_packets
from joulefed.coordinator.api.gateway.replies import ModelReply, ServiceReply
from joulefed.coordinator.api.gateway.service import GatewayService, build_size_rejection
from joulefed.protocol.codec import encode_message
from joulefed.protocol.endpoints import MAX_STREAM_REQUEST_BYTES
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Rejected, Reply
from joulefed.protocol.outcomes import ErrorCode

MAX_LARGE_REQUEST_COUNT = 48
MAX_LARGE_REQUESTS_PER_GATEWAY = 2
BODY_IDLE_TIMEOUT_S = 300.0  # One TLS record takes 131 s at 1 kbit/s.
LARGE_BODY_IDLE_TIMEOUT_S = 15.0
CONTENT_TYPE = "application/msgpack"


def build_gateway_response(reply: Reply | msgspec.Raw, status: int = 200) -> web.Response:
    return web.Response(body=encode_message(reply), status=status, content_type=CONTENT_TYPE)


class GatewayApi:
    def __init__(self, service: GatewayService, pacer: LinkPacer) -> None:
        self.service = service
        self._pacer = pacer
        # Further large bodies stay in their senders' TCP buffers, so a dense round needs bounded memory.
        self._large_requests = asyncio.Semaphore(MAX_LARGE_REQUEST_COUNT)
        self._gateway_slots: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    async def handle_post(self, request: web.Request, sender: Identity) -> web.StreamResponse:
        size_bytes, limit = request.content_length, self.service.max_request_bytes
        if size_bytes is None:
            return build_gateway_response(Rejected(ErrorCode.MALFORMED, "Content-Length is required"), 411)
        if size_bytes > limit:
            return build_gateway_response(build_size_rejection(size_bytes, limit), 413)
        async with AsyncExitStack() as stack:
            idle_timeout_s = BODY_IDLE_TIMEOUT_S
            if size_bytes > MAX_STREAM_REQUEST_BYTES:
                idle_timeout_s = LARGE_BODY_IDLE_TIMEOUT_S
                slots = asyncio.Semaphore(MAX_LARGE_REQUESTS_PER_GATEWAY)
                await stack.enter_async_context(self._gateway_slots.setdefault(sender.serial, slots))
                await stack.enter_async_context(self._large_requests)
            future: asyncio.Future[ServiceReply] = asyncio.Future()
            self.service.submit_message(sender, await _read_body(request, idle_timeout_s), future.set_result)
            reply = await asyncio.shield(future)
        if isinstance(reply, ModelReply):
            await self._wait_for_link(request, sender, reply)
            return await _send_model(request, reply)
        return build_gateway_response(reply)

    async def _wait_for_link(self, request: web.Request, sender: Identity, reply: ModelReply) -> None:
        if connection := request.get_extra_info("socket"):
            is_started = asyncio.Event()
            is_queued = partial(has_queued_packets, connection)
            transfer = ModelTransfer(is_started.set, is_queued, reply.estimated_bytes, reply.is_urgent)
            self._pacer.add_transfer(sender.serial, transfer)
            await is_started.wait()


async def _read_body(request: web.Request, idle_timeout_s: float) -> bytes:
    """A slow upload may take any time, but one that stops releases its slot with `TimeoutError`."""
    chunks = []
    while not request.content.at_eof():
        async with asyncio.timeout(idle_timeout_s):
            chunks.append(await request.content.readany())
    return b"".join(chunks)


async def _send_model(request: web.Request, reply: ModelReply) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPE})
    response.content_length = reply.size_bytes
    await response.prepare(request)
    for chunk in reply.encode_chunks():
        await response.write(chunk)
    return response

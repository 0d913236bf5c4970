"""The gateways' endpoints: a stream for small messages, and a POST request for each large one."""

import asyncio
from contextlib import AsyncExitStack, suppress
from functools import partial
from weakref import WeakValueDictionary

from aiohttp import WSMsgType, web

from joulefed.coordinator.gateway_service import MAX_REQUESTS_PER_GATEWAY, GatewayService
from joulefed.coordinator.replies import ModelSelection, ServiceReply, encode_chunks
from joulefed.protocol.codec import encode_message
from joulefed.protocol.endpoints import MAX_STREAM_REQUEST_BYTES, REQUEST_ID_BYTES
from joulefed.protocol.messages import Rejected, Reply
from joulefed.protocol.outcomes import ErrorCode
from joulefed.tls import Identity

MAX_LARGE_REQUEST_COUNT = 48
MAX_LARGE_REQUESTS_PER_GATEWAY = 2
BODY_IDLE_TIMEOUT_S = 15.0
CONTENT_TYPE = "application/msgpack"


def build_gateway_response(reply: Reply, status: int = 200) -> web.Response:
    return web.Response(body=encode_message(reply), status=status, content_type=CONTENT_TYPE)


class GatewayApi:
    def __init__(self, service: GatewayService) -> None:
        self._service = service
        # Further large bodies stay in their senders' TCP buffers, so a dense round needs bounded memory.
        self._large_requests = asyncio.Semaphore(MAX_LARGE_REQUEST_COUNT)
        self._gateway_slots: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()

    async def handle_post(self, request: web.Request, sender: Identity) -> web.StreamResponse:
        size_bytes, limit = request.content_length, self._service.max_request_bytes
        if size_bytes is None:
            return build_gateway_response(Rejected(ErrorCode.MALFORMED, "Content-Length is required"), 411)
        if size_bytes > limit:
            detail = f"the request has {size_bytes} bytes; the limit is {limit}"
            return build_gateway_response(Rejected(ErrorCode.TOO_LARGE, detail), 413)
        async with AsyncExitStack() as stack:
            if size_bytes > MAX_STREAM_REQUEST_BYTES:
                slots = asyncio.Semaphore(MAX_LARGE_REQUESTS_PER_GATEWAY)
                await stack.enter_async_context(self._gateway_slots.setdefault(sender.serial, slots))
                await stack.enter_async_context(self._large_requests)
            reply = await self._service.submit_message(sender, await _read_body(request))
        if isinstance(reply, ModelSelection):
            return await _send_model(request, reply)
        return build_gateway_response(reply)

    async def handle_stream(self, request: web.Request, sender: Identity) -> web.StreamResponse:
        socket = web.WebSocketResponse(compress=False, max_msg_size=2 * MAX_STREAM_REQUEST_BYTES)
        await socket.prepare(request)
        replies: asyncio.Queue[tuple[bytes, asyncio.Future[ServiceReply]]] = asyncio.Queue()

        def queue_reply(request_id: bytes, reply: asyncio.Future[ServiceReply]) -> None:
            replies.put_nowait((request_id, reply))

        async def send_replies() -> None:
            with suppress(ConnectionError, RuntimeError):  # uvloop raises RuntimeError on a closed transport.
                while True:
                    await _send_reply(socket, *await replies.get())

        writer = asyncio.create_task(send_replies())
        try:
            async for message in socket:
                # A gateway that sends requests and reads no replies loses its stream.
                if message.type is not WSMsgType.BINARY or replies.qsize() > 4 * MAX_REQUESTS_PER_GATEWAY:
                    break
                reply = self._service.submit_message(sender, memoryview(message.data)[REQUEST_ID_BYTES:])
                reply.add_done_callback(partial(queue_reply, message.data[:REQUEST_ID_BYTES]))
        finally:
            writer.cancel()
        return socket


async def _read_body(request: web.Request) -> bytes:
    """A slow upload may take any time, but one that stops releases its slot with `TimeoutError`."""
    chunks = []
    while not request.content.at_eof():
        async with asyncio.timeout(BODY_IDLE_TIMEOUT_S):
            chunks.append(await request.content.readany())
    return b"".join(chunks)


async def _send_reply(
    socket: web.WebSocketResponse, request_id: bytes, reply: asyncio.Future[ServiceReply]
) -> None:
    for chunk in encode_chunks(reply.result()):
        await socket.send_bytes(request_id + chunk)


async def _send_model(request: web.Request, reply: ModelSelection) -> web.StreamResponse:
    response = web.StreamResponse(headers={"Content-Type": CONTENT_TYPE})
    response.content_length = reply.size_bytes
    await response.prepare(request)
    for chunk in encode_chunks(reply):
        await response.write(chunk)
    return response

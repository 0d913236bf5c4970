"""CoAP server sockets."""

import ipaddress
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from functools import partial
from typing import Any

from aiocoap import Context, Message
from aiocoap.messagemanager import MessageManager
from aiocoap.util import hostportjoin

from joulefed.errors import JoulefedError
from joulefed.gateway.coap.deduplication import deduplicate_by_content
from joulefed.gateway.coap.options import limit_option_bytes
from joulefed.gateway.coap.request_queue import RequestQueue
from joulefed.gateway.coap.tcp_server import BoundedTcpServer
from joulefed.gateway.config import Transport, format_coap_uri
from joulefed.runtime.listeners import bind_tcp_socket

# Linux's default holds about 250 datagrams, fewer than a large farm sends at once. net.core.rmem_max caps it.
RECEIVE_BUFFER_BYTES = 2**21


@asynccontextmanager
async def open_listener(
    site: object, transport: Transport, host: str, port: int, queue: RequestQueue | None = None
) -> AsyncIterator[str]:
    """Serve `site` and yield its URI.

    UDP on a wildcard `host` uses aiocoap's udp6 transport, which needs asyncio's own event loop.
    """
    limit_option_bytes()
    bind_context = _bind_tcp_context if transport == "tcp" else _bind_udp_context
    try:
        family, _, _, _, address = socket.getaddrinfo(host, port)[0]
        context, port = await bind_context(site, family, address, queue or RequestQueue())
    except OSError as error:
        raise JoulefedError(f"cannot listen on {transport} {hostportjoin(host, port)}: {error}") from error
    try:
        yield format_coap_uri(transport, host, port)
    finally:
        await context.shutdown()


async def _bind_tcp_context(
    site: object, family: int, address: tuple[Any, ...], queue: RequestQueue
) -> tuple[Context, int]:
    listener = bind_tcp_socket(address)
    # Accepted sockets inherit both options. Keepalive closes the connections of sensors that lost power.
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    context = Context(serversite=site, loggername="coap-server")
    await context._append_tokenmanaged_transport(partial(BoundedTcpServer(queue).start_serving, listener))
    return context, listener.getsockname()[1]


async def _bind_udp_context(
    site: object, family: int, address: tuple[Any, ...], queue: RequestQueue
) -> tuple[Context, int]:
    # aiocoap reads port 0 as 5683, and sets SO_REUSEPORT, with which two gateways would share one port's
    # traffic. This socket first binds exclusively, and then holds the port until aiocoap has bound it.
    with socket.socket(family, socket.SOCK_DGRAM) as reservation:
        reservation.bind(address)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, True)
        host, port = reservation.getsockname()[:2]
        name = "udp6" if ipaddress.ip_address(host).is_unspecified else "simplesocketserver"
        context = await Context.create_server_context(site, (host, port), transports=[name])
    message_manager = context.request_interfaces[0].token_interface
    deduplicate_by_content(message_manager)
    _queue_requests(message_manager, queue)
    interface = message_manager.message_interface
    endpoint = interface.transport if name == "udp6" else interface._pool._transport
    endpoint.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES)
    return context, port


def _queue_requests(manager: MessageManager, queue: RequestQueue) -> None:
    """The queue precedes the message layer, which would send an empty ACK for a request that waits."""
    dispatch_message = manager.dispatch_message

    def serve_request(request: Message) -> None:
        if manager._active_exchanges is not None:  # It is None after the shutdown.
            dispatch_message(request)

    def queue_message(message: Message) -> None:
        if message.code.is_request():
            key = (message.remote, message.mid, message.token, message.payload)
            queue.add_request(key, message, partial(serve_request, message))
        else:
            dispatch_message(message)

    manager.dispatch_message = queue_message

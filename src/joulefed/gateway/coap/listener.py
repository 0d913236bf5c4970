"""CoAP server sockets."""

import ipaddress
import socket
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiocoap import Context
from aiocoap.util import hostportjoin

from joulefed.errors import JoulefedError
from joulefed.gateway.coap.deduplication import deduplicate_by_content
from joulefed.gateway.config import Transport, format_coap_uri

# Linux's default holds about 250 datagrams, fewer than a large farm sends at once. net.core.rmem_max caps it.
RECEIVE_BUFFER_BYTES = 2**21


@asynccontextmanager
async def open_listener(site: object, transport: Transport, host: str, port: int) -> AsyncIterator[str]:
    """Serve `site` and yield its URI.

    UDP on a wildcard `host` uses aiocoap's udp6 transport, which needs asyncio's own event loop.
    """
    try:
        context, port = await _bind_context(site, transport, host, port)
    except OSError as error:
        raise JoulefedError(f"cannot listen on {transport} {hostportjoin(host, port)}: {error}") from error
    try:
        yield format_coap_uri(transport, host, port)
    finally:
        await context.shutdown()


async def _bind_context(site: object, transport: Transport, host: str, port: int) -> tuple[Context, int]:
    is_tcp = transport == "tcp"
    socket_type = socket.SOCK_STREAM if is_tcp else socket.SOCK_DGRAM
    family, _, _, _, address = socket.getaddrinfo(host, port, type=socket_type)[0]
    # aiocoap reads port 0 as 5683, and sets SO_REUSEPORT, with which two gateways would share one port's
    # traffic. This socket first binds exclusively, and then holds the port until aiocoap has bound it.
    with socket.socket(family, socket_type) as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, is_tcp)
        reservation.bind(address)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, True)
        bound_host, port = reservation.getsockname()[:2]
        udp_name = "udp6" if ipaddress.ip_address(bound_host).is_unspecified else "simplesocketserver"
        context = await Context.create_server_context(
            site, (bound_host, port), transports=["tcpserver" if is_tcp else udp_name]
        )
    if is_tcp:
        # Accepted sockets inherit the option, which closes the connections of sensors that lost power.
        for server_socket in context.request_interfaces[0].token_interface.server.sockets:
            server_socket.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, True)
    else:
        message_manager = context.request_interfaces[0].token_interface
        deduplicate_by_content(message_manager)
        interface = message_manager.message_interface
        endpoint = interface.transport if udp_name == "udp6" else interface._pool._transport
        endpoint.get_extra_info("socket").setsockopt(
            socket.SOL_SOCKET, socket.SO_RCVBUF, RECEIVE_BUFFER_BYTES
        )
    return context, port

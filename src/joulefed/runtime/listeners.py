"""TCP listeners. The host `::` accepts IPv4 too, which Python's servers otherwise turn off."""

import asyncio
import ipaddress
import socket
from collections.abc import Callable
from typing import Any


def bind_tcp_socket(address: tuple[Any, ...]) -> socket.socket:
    """Return a socket that listens on `address`: a host, a port and, for IPv6, an optional flow and scope."""
    host = address[0]
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    return socket.create_server(address, family=family, dualstack_ipv6=_is_dual_stack(host))


async def start_tcp_server(
    create_protocol: Callable[[], asyncio.BaseProtocol], host: str, port: int, start_serving: bool = True
) -> asyncio.Server:
    """Listen on every address of `host`."""
    loop = asyncio.get_running_loop()
    if _is_dual_stack(host):
        listener = bind_tcp_socket((host, port))
        return await loop.create_server(create_protocol, sock=listener, start_serving=start_serving)
    return await loop.create_server(create_protocol, host, port, start_serving=start_serving)


def _is_dual_stack(host: str) -> bool:
    try:
        return ipaddress.IPv6Address(host).is_unspecified and socket.has_dualstack_ipv6()
    except ValueError:
        return False

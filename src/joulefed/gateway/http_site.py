"""An HTTP server on the farm's network, without authentication."""

import ipaddress
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager, closing

import structlog
from aiohttp import web
from aiohttp.typedefs import Handler

from joulefed.errors import JoulefedError
from joulefed.runtime.listeners import start_tcp_server

logger = structlog.get_logger()


@asynccontextmanager
async def serve_routes(
    name: str, host: str, port: int | None, routes: Mapping[str, Handler]
) -> AsyncIterator[None]:
    """Answer GET requests for `routes`. `name` is the prefix of the settings that gave `host` and `port`."""

    @web.middleware
    async def check_host(request: web.Request, handler: Handler) -> web.StreamResponse:
        if not _is_allowed_host(request, host):
            raise web.HTTPForbidden(text=f"Host {request.host!r} is not an IP address or a local name\n")
        return await handler(request)

    application = web.Application(middlewares=[check_host])
    application.add_routes(web.get(path, handler) for path, handler in routes.items())
    runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
    await runner.setup()
    try:
        try:
            assert runner.server is not None
            server = await start_tcp_server(runner.server, host, port or 0)
        except OSError as error:
            raise JoulefedError(
                f"cannot listen on {name}_host={host!r}, {name}_port={port}: {error}"
            ) from error
        logger.info(f"serving_{name}", host=host, port=server.sockets[0].getsockname()[1])
        with closing(server):
            yield
    finally:
        await runner.cleanup()


def _is_allowed_host(request: web.Request, listen_host: str) -> bool:
    """Return False for a public DNS name, which a web page could rebind to read the replies."""
    try:
        host = request.url.host or ""
        if "." in host and not host.endswith(".local") and host != listen_host:
            ipaddress.ip_address(host)
    except ValueError:
        return False
    return True

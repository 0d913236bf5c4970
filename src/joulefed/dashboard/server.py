"""The dashboard's HTTP server: static files, and a read-only proxy of the operator API."""

import asyncio
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from joulefed.archive.reader import explain_round
from joulefed.client.operator import OperatorClient
from joulefed.errors import InputError, JoulefedError, translate_errors
from joulefed.protocol import endpoints
from joulefed.protocol.fields import Counter
from joulefed.protocol.operator import ErrorBody, SensorQuery

HOST = "127.0.0.1"
LOOPBACK_NAMES = (HOST, "localhost", "::1")
STATIC_DIRECTORY = Path(__file__).with_name("static")
HISTORY_ROUND_COUNT = 96
QUERY_TIMEOUT_S = 8.0
RESPONSE_HEADERS = {
    "Content-Security-Policy": "default-src 'self'; img-src data:; frame-ancestors 'none'; base-uri 'none'",
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}


@asynccontextmanager
async def serve_dashboard(
    client: OperatorClient, port: int = 0, losses: Mapping[int, float] | None = None
) -> AsyncIterator[str]:
    """Serve on `port` (0: a free one) and yield the URL. The caller may keep adding versions to `losses`."""
    runner = web.AppRunner(_create_application(client, losses), access_log=None, shutdown_timeout=0.1)
    await runner.setup()
    try:
        with translate_errors(OSError, f"the dashboard cannot listen on port={port}"):
            await web.TCPSite(runner, HOST, port).start()
        yield f"http://{HOST}:{runner.addresses[0][1]}/"
    finally:
        await runner.cleanup()


def _create_application(client: OperatorClient, losses: Mapping[int, float] | None) -> web.Application:
    static_paths = {path.name: path for path in STATIC_DIRECTORY.iterdir()}

    async def get_file(request: web.Request) -> web.FileResponse:
        if (path := static_paths.get(request.match_info.get("name", "index.html"))) is None:
            raise web.HTTPNotFound
        return web.FileResponse(path)

    async def get_losses(_: web.Request) -> object:
        return None if losses is None else sorted(losses.items())[-HISTORY_ROUND_COUNT - 1 :]

    async def find_sensors(request: web.Request) -> object:
        query = msgspec.convert(dict(request.query), SensorQuery, strict=False)
        return await client.call_endpoint(endpoints.SENSORS, query)

    async def get_round(request: web.Request) -> object:
        text = re.sub(r"^0+(?=\d)", "", request.query.get("id", ""))  # JSON's numbers have no leading zeros.
        return await explain_round(client, msgspec.convert(text, Counter, strict=False))

    queries: dict[str, Callable[[web.Request], Awaitable[object]]] = {
        "status": lambda _: client.get_status(include_replicas=False),
        "replicas": lambda _: client.get_replicas(),
        "rounds": lambda _: client.list_rounds(HISTORY_ROUND_COUNT),
        "round": get_round,
        "comparisons": lambda _: client.compare_models(),
        "fleet": lambda _: client.get_available_fleet(),
        "batteries": lambda _: client.list_batteries(),
        "losses": get_losses,
        "sensors": find_sensors,
    }
    application = web.Application(middlewares=[_restrict_to_loopback])
    application.router.add_get("/", get_file)
    application.router.add_get("/static/{name}", get_file)
    for name, query in queries.items():
        application.router.add_get(f"/api/{name}", _create_handler(query))
    return application


def _create_handler(run_query: Callable[[web.Request], Awaitable[object]]) -> Handler:
    async def handle_request(request: web.Request) -> web.Response:
        try:
            status, body = 200, await asyncio.wait_for(run_query(request), QUERY_TIMEOUT_S)
        except (InputError, msgspec.ValidationError) as error:
            status, body = 400, ErrorBody(str(error))
        except JoulefedError as error:
            status, body = 503, ErrorBody(str(error))
        except TimeoutError:
            status, body = 503, ErrorBody(f"the cluster did not answer within {QUERY_TIMEOUT_S:g} s")
        return web.Response(status=status, body=msgspec.json.encode(body), content_type="application/json")

    return handle_request


@web.middleware
async def _restrict_to_loopback(request: web.Request, handler: Handler) -> web.StreamResponse:
    """Refuse other Host headers: by DNS rebinding, any website could otherwise read the fleet's data."""
    try:
        host = request.url.host
    except ValueError:
        host = None
    if host not in LOOPBACK_NAMES:
        raise web.HTTPForbidden(text=f"the Host header must name one of {LOOPBACK_NAMES}")
    response = await handler(request)
    response.headers.update(RESPONSE_HEADERS)
    return response

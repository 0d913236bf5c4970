"""The dashboard's HTTP server: static files, and a read-only proxy of the operator API."""

import asyncio
import re
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager, suppress
from pathlib import Path

import msgspec
from aiohttp import web
from aiohttp.typedefs import Handler

from joulefed.archive.reader import explain_round
from joulefed.client.operator import OperatorClient
from joulefed.dashboard.pages import FarmList, select_round_page
from joulefed.dashboard.shared_query import SharedQuery
from joulefed.errors import InputError, JoulefedError, translate_errors
from joulefed.protocol.fields import Counter
from joulefed.protocol.operator import ErrorBody, RoundExplanation, SensorQuery

HOST = "127.0.0.1"
LOOPBACK_NAMES = (HOST, "localhost", "::1")
STATIC_DIRECTORY = Path(__file__).with_name("static")
HISTORY_ROUND_COUNT = 96
QUERY_TIMEOUT_S = 8.0
ROUND_WAIT_S = 2.0  # A large fleet's round takes longer to read, so the page asks again.
MAX_EXPLANATION_COUNT = 2  # In memory.
MAX_URL_BYTES = 2**21  # It names every farm with a warning.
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
    runner = web.AppRunner(
        _create_application(client, losses),
        access_log=None,
        max_line_size=MAX_URL_BYTES,
        shutdown_timeout=0.1,
    )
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
        return await client.find_sensors(query)

    async def fetch_farms() -> FarmList:
        return await asyncio.to_thread(FarmList, await client.get_available_fleet())

    farms = SharedQuery(fetch_farms)
    explanations: dict[int, SharedQuery[RoundExplanation]] = {}  # By round id, the last used at the end.

    async def get_farms(request: web.Request) -> object:
        offset = _parse_counter(request.query.get("offset", "0"))
        warned_farm_ids = request.query.getall("warned", [])
        return (await farms.get_result()).select_page(
            request.query.get("filter", ""), warned_farm_ids, offset
        )

    async def get_round(request: web.Request) -> object:
        offset = _parse_counter(request.query.get("offset", "0"))
        round_id = _parse_counter(request.query.get("id", ""))
        query = explanations.pop(round_id, None) or SharedQuery(lambda: explain_round(client, round_id))
        explanations[round_id] = query
        if len(explanations) > MAX_EXPLANATION_COUNT:
            del explanations[next(iter(explanations))]
        with suppress(TimeoutError):
            return select_round_page(await asyncio.wait_for(query.get_result(), ROUND_WAIT_S), offset)
        return {"explanation": {"summary": f"Reading round {round_id}…"}}

    async def cancel_queries(_: web.Application) -> None:
        farms.cancel_query()
        for query in explanations.values():
            query.cancel_query()

    queries: dict[str, Callable[[web.Request], Awaitable[object]]] = {
        "status": lambda _: client.get_status(include_replicas=False),
        "replicas": lambda _: client.get_replicas(),
        "rounds": lambda _: client.list_rounds(HISTORY_ROUND_COUNT),
        "round": get_round,
        "comparisons": lambda _: client.compare_models(),
        "fleet": get_farms,
        "batteries": lambda _: client.list_batteries(),
        "losses": get_losses,
        "sensors": find_sensors,
    }
    application = web.Application(middlewares=[_restrict_to_loopback])
    application.on_cleanup.append(cancel_queries)
    application.router.add_get("/", get_file)
    application.router.add_get("/static/{name}", get_file)
    for name, query in queries.items():
        application.router.add_get(f"/api/{name}", _create_handler(query))
    return application


def _parse_counter(text: str) -> int:
    text = re.sub(r"^0+(?=\d)", "", text)  # JSON's numbers have no leading zeros.
    number: int = msgspec.convert(text, Counter, strict=False)
    return number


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

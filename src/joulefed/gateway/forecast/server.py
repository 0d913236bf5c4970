"""The gateway's outputs for the grower: the HTTP server, the history, and the farm's broker."""

import asyncio
from collections.abc import AsyncIterator, Sequence
from contextlib import AsyncExitStack, asynccontextmanager

import msgspec
from aiohttp import web

from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.forecast.forecaster import FarmForecaster
from joulefed.gateway.forecast.page import CONTENT_SECURITY_POLICY, render_forecast_page
from joulefed.gateway.forecast.publisher import ForecastPublisher
from joulefed.gateway.forecast.recorder import TREND_S, ForecastRecorder
from joulefed.gateway.forecast.risk import Forecast
from joulefed.gateway.http_site import serve_routes
from joulefed.gateway.store.database import StorageError
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.runtime.tasks import BackgroundTasks

MAX_HISTORY_ROW_COUNT = 100_000
_MAX_INTEGER = 2**63 - 1  # SQLite's.
_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": CONTENT_SECURITY_POLICY,
    "X-Content-Type-Options": "nosniff",
}


class ForecastServer:
    def __init__(self, config: GatewayConfig, gateway: Gateway) -> None:
        self._config = config
        self._gateway = gateway
        self._forecaster = FarmForecaster(config, gateway)
        self._recorder = ForecastRecorder(config, self._forecaster)

    @asynccontextmanager
    async def serve_forecast(self) -> AsyncIterator[None]:
        """Run each output that the configuration turns on. Without any, compute nothing."""
        config = self._config
        tasks = BackgroundTasks()
        async with AsyncExitStack() as stack:
            if config.forecast_port is not None:
                routes = {
                    "/": self._handle_page,
                    "/forecast.json": self._handle_json,
                    "/history.json": self._handle_history,
                    "/metrics": self._gateway.metrics.handle_request,
                }
                await stack.enter_async_context(
                    serve_routes("forecast", config.forecast_host, config.forecast_port, routes)
                )
            if config.forecast_mqtt:
                publisher = ForecastPublisher(config, config.forecast_mqtt)
                self._recorder.on_forecasts = publisher.set_forecasts
                self._gateway.metrics.fault_sources["forecast_broker"] = lambda: publisher.fault
                stack.callback(tasks.start_task(publisher.publish_forecasts()).cancel)
            if config.forecast_metrics:
                self._gateway.metrics.collectors.append(self._recorder)
            if config.forecast_port is not None or config.forecast_mqtt or config.forecast_metrics:
                stack.callback(tasks.start_task(self._forecaster.follow_versions()).cancel)
                stack.callback(tasks.start_task(self._recorder.record_forecasts()).cancel)
            yield

    async def _handle_json(self, request: web.Request) -> web.Response:
        return _build_json_response(_describe_forecasts(await self._compute_forecasts(request)))

    async def _handle_page(self, request: web.Request) -> web.Response:
        forecasts = await self._compute_forecasts(request)
        page = render_forecast_page(self._config.farm_id, forecasts, self._recorder.trends)
        return web.Response(text=page, content_type="text/html", headers=_HEADERS)

    async def _handle_history(self, request: web.Request) -> web.Response:
        now_s = int(self._gateway.readings.wall_clock.get_unix_time())
        since_s = _parse_integer(request, "since_unix_s", now_s - TREND_S)
        filters = (request.query.get("label_kind"), request.query.get("plot_id"))
        try:
            rows = await asyncio.to_thread(
                self._recorder.history.read_rows, since_s, *filters, MAX_HISTORY_ROW_COUNT + 1
            )
        except StorageError as error:
            raise web.HTTPServiceUnavailable(text=f"{error}\n") from error
        if len(rows) > MAX_HISTORY_ROW_COUNT:
            raise web.HTTPBadRequest(
                text=f"over {MAX_HISTORY_ROW_COUNT} rows: state plot_id or since_unix_s\n"
            )
        return _build_json_response({"rows": rows})

    async def _compute_forecasts(self, request: web.Request) -> list[Forecast]:
        """The query states the newest numbers that the client has seen: min_version, and min_version.KIND."""
        min_numbers = {
            name.partition(".")[2] or DEFAULT_LABEL_KIND: _parse_integer(request, name, 0)
            for name in request.query
            if name.partition(".")[0] == "min_version"
        }
        return await self._forecaster.compute_forecasts(min_numbers)


def _describe_forecasts(forecasts: Sequence[Forecast]) -> dict[str, object]:
    """The top level repeats the default kind's forecast.

    Clients rely on `model_version` never falling, so it is the forecast number.
    """
    models = [
        forecast.describe_fields()
        | {
            "model_version": forecast.number,
            "newest_version": forecast.compute_number(forecast.newest_version),
            "trained_version": forecast.model_version,
        }
        for forecast in forecasts
    ]
    return models[0] | {"models": models}


def _build_json_response(content: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(content), content_type="application/json", headers=_HEADERS)


def _parse_integer(request: web.Request, name: str, default: int) -> int:
    try:
        value = int(request.query.get(name, default))
    except ValueError:
        raise web.HTTPBadRequest(text=f"{name} is not an integer\n") from None
    return min(max(value, -_MAX_INTEGER), _MAX_INTEGER)

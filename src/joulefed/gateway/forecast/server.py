"""The gateway's HTTP server for the forecast. It does not depend on the backhaul."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import msgspec
import structlog
from aiohttp import web

from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.forecast.page import CONTENT_SECURITY_POLICY, render_forecast_page
from joulefed.gateway.forecast.risk import Forecast, compute_forecast
from joulefed.gateway.forecast.served_model import ServedModel
from joulefed.gateway.http_site import serve_routes
from joulefed.gateway.jobs.screening import read_newest_rows
from joulefed.gateway.store.placements import find_current_placement
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.series import Readings

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": CONTENT_SECURITY_POLICY,
    "X-Content-Type-Options": "nosniff",
}

logger = structlog.get_logger()


class ForecastServer:
    def __init__(self, config: GatewayConfig, gateway: Gateway) -> None:
        self._config = config
        self._gateway = gateway
        self._model = ServedModel(config, gateway)
        self._lock = asyncio.Lock()  # Leaves the default executor's other threads to the outbox.
        self._start_count = 0  # Of the computations.
        # The newest forecast that has a version, and `_start_count` before its computation.
        self._last_result: tuple[Forecast, int] | None = None

    @asynccontextmanager
    async def serve_forecast(self) -> AsyncIterator[None]:
        """Serve on `config.forecast_port`."""
        routes = {
            "/": self._handle_page,
            "/forecast.json": self._handle_json,
            "/metrics": self._gateway.metrics.handle_request,
        }
        async with serve_routes("forecast", self._config.forecast_host, self._config.forecast_port, routes):
            follower = asyncio.create_task(self._model.follow_versions())
            try:
                yield
            finally:
                follower.cancel()

    async def _handle_json(self, request: web.Request) -> web.Response:
        body = msgspec.json.encode(await self._compute_forecast(_parse_min_version(request)))
        return web.Response(body=body, content_type="application/json", headers=_HEADERS)

    async def _handle_page(self, request: web.Request) -> web.Response:
        is_probability = tuple(self._gateway.trainer.observation_range) == (0, 1)
        forecast = await self._compute_forecast(_parse_min_version(request))
        page = render_forecast_page(self._config.farm_id, forecast, is_probability)
        return web.Response(text=page, content_type="text/html", headers=_HEADERS)

    async def _compute_forecast(self, min_version: int = 0) -> Forecast:
        """Return a forecast that began after this call. Waiting calls share one, as a trainer can be slow."""
        arrival_count = self._start_count
        async with self._lock:
            if self._last_result:
                forecast, start_count = self._last_result
                if start_count >= arrival_count and (forecast.model_version or 0) >= min_version:
                    return forecast
            start_count, self._start_count = self._start_count, self._start_count + 1
            forecast = await self._compute_new_forecast(min_version)
            if forecast.model_version is not None:
                self._last_result = forecast, start_count
            return forecast

    async def _compute_new_forecast(self, min_version: int) -> Forecast:
        gateway, wall_clock = self._gateway, self._gateway.readings.wall_clock
        newest = gateway.model  # Read first: a later version may not have been checked yet.
        fitted = await self._model.refresh_model()
        version_error = fitted.version_error if fitted else self._model.error
        if fitted and fitted.model.version < min_version:
            version_error = f"version {fitted.model.version} is below the request's min_version={min_version}"
            fitted = None
        model, corrections, correction_errors = (
            (fitted.model, fitted.corrections, fitted.correction_errors) if fitted else (None, None, None)
        )
        readings = await asyncio.to_thread(self._read_newest_readings)
        now_s = int(wall_clock.get_unix_time())
        arguments = (gateway.trainer, model, gateway.farm.sensors, readings, now_s, corrections)
        forecast = await run_in_trainer_thread(
            DEFAULT_TIMEOUT_S, compute_forecast, *arguments, correction_errors
        )
        if errors := {plot.plot_id: plot.error for plot in forecast.plots if plot.error}:
            logger.warning("forecast_failed", errors=errors)
        versions = [item.version for item in (model, newest) if item]
        return msgspec.structs.replace(
            forecast,
            newest_version=max(versions, default=None),
            clock_offset_s=wall_clock.get_offset(),
            version_error=version_error,
            is_selected=gateway.models.default.versions.selection.served_version is not None,
        )

    def _read_newest_readings(self) -> dict[str, Readings]:
        farm, readings = self._gateway.farm, {}
        for sensor in farm.sensors:
            placement = find_current_placement(sensor, farm.retirements)
            rows = read_newest_rows(self._gateway.trainer, self._gateway.readings, sensor.sensor_id)
            if len((rows := placement.select_rows(rows)).times_s):
                readings[sensor.sensor_id] = rows
        return readings


def _parse_min_version(request: web.Request) -> int:
    """Return the newest version that the client has seen."""
    try:
        return int(request.query.get("min_version", 0))
    except ValueError:
        raise web.HTTPBadRequest(text="min_version is not an integer\n") from None

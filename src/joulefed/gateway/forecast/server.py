"""The gateway's HTTP server for the forecast. It does not depend on the backhaul."""

import asyncio
import ipaddress
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import msgspec
import structlog
from aiohttp import web

from joulefed.errors import JoulefedError
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.forecast.page import render_forecast_page
from joulefed.gateway.forecast.risk import Forecast, compute_forecast
from joulefed.gateway.forecast.served_model import ServedModel
from joulefed.isolation.trainer import DEFAULT_TIMEOUT_S, run_in_trainer_thread
from joulefed.learning.plausibility import compute_screening_span
from joulefed.learning.series import Readings

_HEADERS = {
    "Cache-Control": "no-store",
    "Content-Security-Policy": "default-src 'none'; style-src 'unsafe-inline'",
    "X-Content-Type-Options": "nosniff",
}

logger = structlog.get_logger()


class ForecastServer:
    def __init__(self, config: GatewayConfig, gateway: Gateway) -> None:
        self._config = config
        self._gateway = gateway
        self._model = ServedModel(config, gateway)
        self._lock = asyncio.Lock()  # Leaves the default executor's other threads to the outbox.

    @asynccontextmanager
    async def serve_forecast(self) -> AsyncIterator[None]:
        """Serve on `config.forecast_port`."""
        application = web.Application()
        application.add_routes(
            [web.get("/", self._handle_page), web.get("/forecast.json", self._handle_json)]
        )
        runner = web.AppRunner(application, access_log=None, shutdown_timeout=1.0)
        await runner.setup()
        follower = asyncio.create_task(self._model.follow_versions())
        try:
            await self._start_site(runner)
            yield
        finally:
            follower.cancel()
            await runner.cleanup()

    async def _start_site(self, runner: web.AppRunner) -> None:
        host, port = self._config.forecast_host, self._config.forecast_port
        try:
            await web.TCPSite(runner, host, port).start()
        except OSError as error:
            raise JoulefedError(
                f"cannot listen on forecast_host={host!r}, forecast_port={port}: {error}"
            ) from error
        logger.info("serving_forecast", host=host, port=runner.addresses[0][1])

    async def _handle_json(self, request: web.Request) -> web.Response:
        body = msgspec.json.encode(await self._compute_forecast(request))
        return web.Response(body=body, content_type="application/json", headers=_HEADERS)

    async def _handle_page(self, request: web.Request) -> web.Response:
        is_probability = tuple(self._gateway.trainer.observation_range) == (0, 1)
        page = render_forecast_page(
            self._config.farm_id, await self._compute_forecast(request), is_probability
        )
        return web.Response(text=page, content_type="text/html", headers=_HEADERS)

    async def _compute_forecast(self, request: web.Request) -> Forecast:
        if not self._is_allowed_host(request):
            raise web.HTTPForbidden(text=f"Host {request.host!r} is not an IP address or a local name\n")
        gateway = self._gateway
        newest = gateway.model  # Read first: a later version may not have been checked yet.
        model, corrections, _ = await self._model.refresh_model() or (None, None, None)
        async with self._lock:
            readings, now_s = await asyncio.to_thread(self._read_newest_readings), int(time.time())
            arguments = (gateway.trainer, model, gateway.farm.sensors, readings, now_s, corrections)
            forecast = await run_in_trainer_thread(DEFAULT_TIMEOUT_S, compute_forecast, *arguments)
        if errors := {plot.plot_id: plot.error for plot in forecast.plots if plot.error}:
            logger.warning("forecast_failed", errors=errors)
        versions = [item.version for item in (model, newest) if item]
        return msgspec.structs.replace(forecast, newest_version=max(versions, default=None))

    def _read_newest_readings(self) -> dict[str, Readings]:
        store, span_s = self._gateway.readings, compute_screening_span(self._gateway.trainer)
        return {
            sensor.sensor_id: readings
            for sensor in self._gateway.farm.sensors
            if len((readings := store.read_newest(sensor.sensor_id, span_s)).times_s)
        }

    def _is_allowed_host(self, request: web.Request) -> bool:
        """Return False for a public DNS name, which a web page could rebind to read the forecast."""
        try:
            host = request.url.host or ""
            if "." in host and not host.endswith(".local") and host != self._config.forecast_host:
                ipaddress.ip_address(host)
        except ValueError:
            return False
        return True

"""`joulefed gateway run`."""

import asyncio
from contextlib import AsyncExitStack
from functools import partial
from typing import Annotated

import typer
from msgspec.structs import replace

from joulefed.cli.daemon import run_until_signal
from joulefed.cli.output import ConfigOption
from joulefed.client.gateway import GatewayClient
from joulefed.config import load_config
from joulefed.gateway.certificate import install_renewals
from joulefed.gateway.config import GatewayConfig
from joulefed.gateway.connection_faults import find_backhaul_fault, log_backhaul_faults
from joulefed.gateway.daemon import Gateway
from joulefed.gateway.forecast.server import ForecastServer
from joulefed.gateway.http_site import serve_routes
from joulefed.protocol.membership import MAX_PORT
from joulefed.runtime.limits import apply_daemon_limits, limit_malloc_arenas
from joulefed.runtime.logs import configure_logging


def run_command(
    config_path: ConfigOption,
    forecast_port: Annotated[
        int | None,
        typer.Option(min=0, max=MAX_PORT, help="Serve the forecast on this port. Default: the file's."),
    ] = None,
) -> None:
    """Run a farm's gateway."""
    config = load_config(config_path, GatewayConfig)
    if forecast_port is not None:
        config = replace(config, forecast_port=forecast_port)
    configure_logging(farm_id=config.farm_id, gateway_id=config.gateway_id)
    apply_daemon_limits()
    limit_malloc_arenas()
    run_until_signal(_run_gateway(config))


async def _run_gateway(config: GatewayConfig) -> None:
    async with GatewayClient(config, config.farm_id) as client, AsyncExitStack() as stack:
        stack.callback(asyncio.create_task(log_backhaul_faults(client, config.tls)).cancel)
        gateway = Gateway(config, client)
        stack.callback(
            asyncio.create_task(install_renewals(client, config.tls, gateway.repeat_declaration)).cancel
        )
        gateway.metrics.fault_sources["coordinator"] = partial(find_backhaul_fault, client, config.tls)
        await stack.enter_async_context(ForecastServer(config, gateway).serve_forecast())
        if config.metrics_port is not None:
            routes = {"/metrics": gateway.metrics.handle_request}
            await stack.enter_async_context(
                serve_routes("metrics", config.metrics_host, config.metrics_port, routes)
            )
        await gateway.run()

"""`joulefed dashboard`: the live view of a cluster."""

import asyncio
from contextlib import suppress
from typing import Annotated

import typer

from joulefed.cli.connection import load_client_config
from joulefed.cli.output import ConfigOption
from joulefed.client.operator import OperatorClient
from joulefed.config import ClientConfig
from joulefed.dashboard.server import serve_dashboard


def run_command(
    config: ConfigOption,
    port: Annotated[
        int, typer.Option(min=0, max=65535, help="Port on 127.0.0.1; 0 picks a free one.")
    ] = 8080,
) -> None:
    """Serve a read-only live view of the cluster on localhost."""
    with suppress(KeyboardInterrupt):
        asyncio.run(_serve_forever(load_client_config(config), port))


async def _serve_forever(config: ClientConfig, port: int) -> None:
    async with OperatorClient(config) as client, serve_dashboard(client, port) as url:
        print(url, flush=True)
        await asyncio.Event().wait()

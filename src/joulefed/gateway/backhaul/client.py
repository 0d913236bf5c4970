"""The coordinator client of `gateway run`, which logs why its requests are being retried."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import structlog

from joulefed.client.gateway import GatewayClient
from joulefed.gateway.config import GatewayConfig

CHECK_INTERVAL_S = 5.0
LOG_INTERVAL_S = 60.0


@asynccontextmanager
async def open_backhaul(config: GatewayConfig) -> AsyncIterator[GatewayClient]:
    async with GatewayClient(config, config.farm_id) as client:
        task = asyncio.create_task(_log_failures(client))
        try:
            yield client
        finally:
            task.cancel()


async def _log_failures(client: GatewayClient) -> None:
    while True:
        await asyncio.sleep(CHECK_INTERVAL_S)
        if client.last_error is not None:
            structlog.get_logger().warning("coordinator_unreachable", error=client.last_error)
            await asyncio.sleep(LOG_INTERVAL_S - CHECK_INTERVAL_S)

"""The held-out loss of a cluster's versions, which the coordinator cannot know: it has no labels."""

import asyncio
from collections.abc import Callable

import structlog

from joulefed.client.calls import RevocationsPendingError
from joulefed.client.operator import OperatorClient
from joulefed.dashboard.server import HISTORY_ROUND_COUNT
from joulefed.errors import InputError, JoulefedError
from joulefed.learning.blocks import Values
from joulefed.protocol.models import DEFAULT_MODEL_NAME

POLL_INTERVAL_S = 3.0


async def track_losses(
    client: OperatorClient,
    compute_loss: Callable[[Values], float],
    losses: dict[int, float],
    name: str = DEFAULT_MODEL_NAME,
) -> None:
    """Add the loss of each recent and each future version to `losses`, until cancelled."""
    next_version = 0
    while True:
        try:
            newest = (await client.get_status(include_replicas=False)).get_model(name).version
            for version in range(max(next_version, newest - HISTORY_ROUND_COUNT), newest + 1):
                if (weights := await _fetch_unless_pruned(client, version, name)) is not None:
                    try:
                        losses[version] = await asyncio.to_thread(compute_loss, weights)
                    except JoulefedError as error:
                        structlog.get_logger().warning("scoring_failed", version=version, cause=str(error))
                next_version = version + 1
        except JoulefedError as error:
            structlog.get_logger().warning("model_fetch_failed", cause=str(error))
        await asyncio.sleep(POLL_INTERVAL_S)


async def _fetch_unless_pruned(client: OperatorClient, version: int, name: str) -> Values | None:
    try:
        return (await client.fetch_model(version, name))[1]
    except RevocationsPendingError:
        raise
    except InputError:
        return None

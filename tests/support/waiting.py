"""Waiting for a condition instead of a fixed time."""

import asyncio

TIMEOUT_S = 60


async def wait_until(predicate):
    async with asyncio.timeout(TIMEOUT_S):
        while not predicate():
            await asyncio.sleep(0.002)

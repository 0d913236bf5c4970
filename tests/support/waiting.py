"""Waiting for a condition instead of a fixed time."""

import asyncio

TIMEOUT_S = 60


async def wait_until(predicate, timeout_s=TIMEOUT_S):
    async with asyncio.timeout(timeout_s):
        while not predicate():
            await asyncio.sleep(0.002)

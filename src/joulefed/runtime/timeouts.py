"""Waits with a timeout."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

TICK_COUNT = 10


@asynccontextmanager
async def limit_wait(timeout_s: float) -> AsyncIterator[None]:
    """Raise `TimeoutError` after `TICK_COUNT` consecutive timers that add up to `timeout_s`.

    After a stall, `asyncio.timeout` fires before the loop reads a response that arrived in time. Here
    a stall of any length consumes one timer.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle
    async with asyncio.timeout(None) as timeout:

        def count_tick(tick_count: int) -> None:
            nonlocal timer
            if tick_count == TICK_COUNT:
                timeout.reschedule(loop.time())
            else:
                timer = loop.call_later(timeout_s / TICK_COUNT, count_tick, tick_count + 1)

        timer = loop.call_later(timeout_s / TICK_COUNT, count_tick, 1)
        try:
            yield
        finally:
            timer.cancel()


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    """Return when `event` is set or after `timeout_s`, whichever is first."""
    with suppress(TimeoutError):
        async with asyncio.timeout(max(timeout_s, 0.001)):
            await event.wait()

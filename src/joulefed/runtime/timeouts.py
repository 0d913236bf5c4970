"""Waits with a timeout."""

import asyncio
import math
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress

TICK_COUNT = 10

_TICK_ORIGIN_S = time.monotonic()


class _Countdown:
    """A recursive closure would form a cycle, which keeps the task's result until a garbage collection."""

    def __init__(self, timeout: asyncio.Timeout, tick_s: float, tick_count: int) -> None:
        self._timeout = timeout
        self._tick_s = tick_s
        self._count_tick(tick_count)

    def _count_tick(self, remaining_count: int) -> None:
        loop = asyncio.get_running_loop()
        if remaining_count == 0:
            self._timeout.reschedule(loop.time())
        else:
            self.timer = loop.call_later(self._tick_s, self._count_tick, remaining_count - 1)


@asynccontextmanager
async def limit_wait(timeout_s: float, tick_count: int = TICK_COUNT) -> AsyncIterator[None]:
    """Raise `TimeoutError` after `tick_count` consecutive timers that add up to `timeout_s`.

    After a stall, `asyncio.timeout` fires before the loop reads a response that arrived in time. Here
    a stall of any length consumes one timer.
    """
    async with asyncio.timeout(None) as timeout:
        countdown = _Countdown(timeout, timeout_s / tick_count, tick_count)
        try:
            yield
        finally:
            countdown.timer.cancel()


def compute_tick_delay(interval_s: float) -> float:
    """Return the time until a multiple of `interval_s`, which is half to one and a half intervals away.

    The periodic tasks of a process then share their wake-ups, which cost more than most of their work.
    """
    delay_s = interval_s - (time.monotonic() - _TICK_ORIGIN_S) % interval_s
    return delay_s if 2 * delay_s > interval_s else delay_s + interval_s


async def wait_for_tick(interval_s: float) -> None:
    await asyncio.sleep(compute_tick_delay(interval_s))


async def wait_for_event(event: asyncio.Event, timeout_s: float) -> None:
    """Return when `event` is set or after `timeout_s`, whichever is first."""
    with suppress(TimeoutError):
        async with asyncio.timeout(max(timeout_s, 0.001) if timeout_s < math.inf else None):
            await event.wait()

"""Waiting for a condition on state that synchronous code changes."""

import asyncio
from collections.abc import Callable

from joulefed.runtime.timeouts import wait_for_event


class ChangeSignal:
    """Like `asyncio.Condition`, but without a lock, so that `notify_waiters` need not be awaited."""

    def __init__(self) -> None:
        self._event = asyncio.Event()

    def notify_waiters(self) -> None:
        self._event.set()
        self._event.clear()

    async def wait_for_change(self, timeout_s: float) -> None:
        await wait_for_event(self._event, timeout_s)

    async def wait_until(self, predicate: Callable[[], object]) -> None:
        while not predicate():
            await self._event.wait()

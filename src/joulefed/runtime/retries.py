"""Delays between attempts, in real seconds."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

import structlog

from joulefed.errors import UnavailableError

RETRY_INTERVAL_S = 0.2
LOG_INTERVAL_S = 5.0

ResultT = TypeVar("ResultT")


async def retry_until_available(operation: Callable[[], Awaitable[ResultT]]) -> ResultT:
    """Repeat one step of a replica's catch-up until it does not raise `UnavailableError`."""
    logged_at_s = time.monotonic()
    while True:
        try:
            return await operation()
        except UnavailableError as error:
            if time.monotonic() >= logged_at_s + LOG_INTERVAL_S:
                logged_at_s = time.monotonic()
                structlog.get_logger().warning("catch_up_waiting", cause=str(error))
            await asyncio.sleep(RETRY_INTERVAL_S)


class Backoff:
    """Delays of `fraction` of the time since the first failure. `reset_after_s` without one starts anew."""

    def __init__(self, fraction: float, max_delay_s: float, reset_after_s: float = math.inf) -> None:
        self._fraction = fraction
        self._max_delay_s = max_delay_s
        self._reset_after_s = reset_after_s
        self._first_failure_s = self._last_failure_s = -math.inf

    async def wait_after_failure(self, min_delay_s: float, delays_first_retry: bool = False) -> None:
        now_s = time.monotonic()
        if is_first := now_s - self._last_failure_s >= self._reset_after_s:
            self._first_failure_s = now_s
        self._last_failure_s = now_s
        if delays_first_retry or not is_first:
            delay_s = min(self._fraction * (now_s - self._first_failure_s), self._max_delay_s)
            delay_s = max(delay_s, min_delay_s) * random.uniform(0.5, 1.5)
            self._last_failure_s += delay_s  # The delay does not count towards `reset_after_s`.
            await asyncio.sleep(delay_s)

"""One expensive query that all of the dashboard's requests share, so that it rarely loads the cluster."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

ResultT = TypeVar("ResultT")

REUSE_FACTOR = 10  # A result is reused for this many times its query's duration.
MAX_REUSE_S = 120.0
MAX_REFRESH_WAIT_S = 1.0


class SharedQuery(Generic[ResultT]):
    def __init__(self, run_query: Callable[[], Awaitable[ResultT]]) -> None:
        self._run_query = run_query
        self._task: asyncio.Task[ResultT | Exception] | None = None
        self._result: ResultT | None = None
        self._finished_at_s = -math.inf
        self._reuse_s = 0.0

    async def get_result(self) -> ResultT:
        """A request that times out leaves the query running, so a later request gets its result."""
        age_s = time.monotonic() - self._finished_at_s
        if self._result is not None and age_s < self._reuse_s:
            return self._result
        if self._task is None:
            self._task = asyncio.create_task(self._refresh_result())
        task = self._task
        if self._result is not None and age_s < 2 * self._reuse_s:
            previous = self._result
            await asyncio.wait([task], timeout=MAX_REFRESH_WAIT_S)
            if not task.done():
                return previous
        result = await asyncio.shield(task)
        if self._task is task:
            self._task = None
        if isinstance(result, Exception):
            raise result
        return result

    def cancel_query(self) -> None:
        if self._task is not None:
            self._task.cancel()

    async def _refresh_result(self) -> ResultT | Exception:
        """Return an error, which the next request raises if none is waiting."""
        started_at_s = time.monotonic()
        try:
            self._result = await self._run_query()
        except Exception as error:
            self._result = None
            return error
        self._task = None
        self._finished_at_s = time.monotonic()
        self._reuse_s = min(REUSE_FACTOR * (self._finished_at_s - started_at_s), MAX_REUSE_S)
        return self._result

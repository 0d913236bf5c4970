"""The gateway's cores, which the jobs of all models share (journal/several-models-on-a-gateway.md).

Jobs start in order of arrival, `core_count` at a time. A waiting job does not count a running one that is
*overdue* by the waiting job's own time. So a stuck job delays the next one only briefly, and so does a slow
model's job that of a fast model. Jobs of equal duration never outnumber the cores.
"""

import asyncio
import math
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from dataclasses import dataclass

from joulefed.isolation.trainer import MAX_OVERDUE_JOB_COUNT


@dataclass(eq=False)
class _Request:
    model_id: int
    get_overdue_s: Callable[[], float]
    has_started: asyncio.Event


class CorePool:
    """Times are real seconds of the event loop."""

    def __init__(self, core_count: int) -> None:
        self._core_count = core_count
        self._waiting: list[_Request] = []
        self._start_times_s: dict[_Request, float] = {}  # Of the running jobs, oldest first.
        self._timer: asyncio.TimerHandle | None = None

    @asynccontextmanager
    async def use_core(self, model_id: int, get_overdue_s: Callable[[], float]) -> AsyncIterator[None]:
        """Wait for a core. This job disregards any that has run for `get_overdue_s()`."""
        request = _Request(model_id, get_overdue_s, asyncio.Event())
        self._waiting.append(request)
        try:
            self._start_jobs()
            await request.has_started.wait()
            yield
        finally:
            if self._start_times_s.pop(request, None) is None:
                self._waiting.remove(request)
            self._start_jobs()

    def _start_jobs(self) -> None:
        loop = asyncio.get_running_loop()
        if self._timer:
            self._timer.cancel()
        due_times_s: dict[int, float] = {}  # By model, if its first waiting job cannot start now.
        for request in list(self._waiting):
            if request.model_id in due_times_s:
                continue
            due_s = self._compute_start_time(request)
            if due_s > loop.time():
                due_times_s[request.model_id] = due_s
                continue
            self._waiting.remove(request)
            self._start_times_s[request] = loop.time()
            request.has_started.set()
        next_due_s = min(due_times_s.values(), default=math.inf)
        self._timer = loop.call_at(next_due_s, self._start_jobs) if next_due_s < math.inf else None

    def _compute_start_time(self, request: _Request) -> float:
        """Return when `request` may start, unless another job starts or ends before."""
        if len(self._start_times_s) < self._core_count:
            return -math.inf
        running_counts = Counter(running.model_id for running in self._start_times_s)
        if running_counts[request.model_id] >= self._core_count + MAX_OVERDUE_JOB_COUNT:
            return math.inf
        return list(self._start_times_s.values())[-self._core_count] + request.get_overdue_s()

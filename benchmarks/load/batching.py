"""A gateway's batching rule, applied to items whose arrival times are known in advance."""

import asyncio
import heapq
import math
import time
from collections.abc import Awaitable, Callable, Iterable

from joulefed.protocol.messages import MAX_ITEMS_PER_REQUEST

MAX_REQUESTS_IN_FLIGHT = 4
TIMER_RESOLUTION_S = 0.001

Arrival = tuple[float, int]  # (monotonic time, sensor)


class Batcher:
    """Like the gateway daemon, sends at once when idle and otherwise once per `interval_s`.

    Arrivals never wait for a reply, and latency counts from the arrival. So the load is open-loop: a slow
    cluster, or a slow generator, shows as latency.
    """

    def __init__(
        self,
        interval_s: float,
        send_items: Callable[[list[Arrival]], Awaitable[None]],
        tasks: asyncio.TaskGroup,
    ) -> None:
        self.request_count = 0
        self._interval_s = interval_s
        self._send_items = send_items
        self._tasks = tasks
        self._arrivals: list[Arrival] = []
        self._in_flight_count = 0
        self._next_send_at_s = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._timer_at_s = math.inf
        self._is_idle = asyncio.Event()

    def add_arrivals(self, arrivals: Iterable[Arrival]) -> None:
        for arrival in arrivals:
            heapq.heappush(self._arrivals, arrival)
        self._schedule_request()

    async def drain_arrivals(self, until_s: float) -> None:
        """Discard the arrivals after `until_s`, and wait until the others have been answered."""
        self._arrivals = sorted(arrival for arrival in self._arrivals if arrival[0] <= until_s)
        while self._arrivals or self._in_flight_count:
            self._is_idle.clear()
            await self._is_idle.wait()

    def _schedule_request(self) -> None:
        if not self._arrivals or self._in_flight_count == MAX_REQUESTS_IN_FLIGHT:
            return
        send_at_s = max(self._arrivals[0][0], self._next_send_at_s)
        if send_at_s < self._timer_at_s:
            if self._timer is not None:
                self._timer.cancel()
            self._timer_at_s = send_at_s
            delay_s = send_at_s - time.monotonic() + TIMER_RESOLUTION_S
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._start_request)

    def _start_request(self) -> None:
        self._timer_at_s = math.inf
        now_s = time.monotonic()
        items: list[Arrival] = []
        while self._arrivals and self._arrivals[0][0] <= now_s and len(items) < MAX_ITEMS_PER_REQUEST:
            items.append(heapq.heappop(self._arrivals))
        if items:
            self.request_count += 1
            self._in_flight_count += 1
            self._next_send_at_s = now_s + self._interval_s
            self._tasks.create_task(self._run_request(items))
        self._schedule_request()

    async def _run_request(self, items: list[Arrival]) -> None:
        await self._send_items(items)
        self._in_flight_count -= 1
        self._schedule_request()
        self._is_idle.set()

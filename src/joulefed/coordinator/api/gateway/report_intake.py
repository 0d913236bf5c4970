"""Reports wait here, still compressed, until the worker has time for them (journal/upload-admission.md).

A commit takes dozens of iterations of the event loop. If each of them decoded thousands of reports, no commit
would end in time, and the refused reports would return. A gateway sends no further report before the reply,
so waiting lowers the load, and costs only the frame's bytes.
"""

import asyncio
import math
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import NamedTuple

from joulefed.runtime.frames import FrameProtocol

MAX_TURN_S = 0.005  # Of one iteration of the event loop.
POLL_INTERVAL_S = 0.05  # While the owner's queue is full.
MAX_WAITING_BYTES = 2**25
MAX_WAIT_S = 50.0  # A refusal would only repeat the bytes. After 60 s, a gateway gives its report up.


class _WaitingReport(NamedTuple):
    process_report: Callable[[], None]
    size_bytes: int
    arrived_at_s: float


class ReportIntake:
    def __init__(self, has_room: Callable[[], bool]) -> None:
        """`has_room` returns whether the owner's queue takes further reports."""
        self._has_room = has_room
        self._waiting: OrderedDict[FrameProtocol, _WaitingReport] = OrderedDict()
        self._size_bytes = 0
        self._turn_end_s = math.inf  # Infinity if no turn has begun, and nothing waits.

    def submit_report(
        self, stream: FrameProtocol, size_bytes: int, process_report: Callable[[], None]
    ) -> bool:
        """Call `process_report`, now or later, unless `stream` closes first. Return False to refuse it."""
        now_s = time.monotonic()
        if self._turn_end_s == math.inf:
            self._turn_end_s = now_s + MAX_TURN_S
            asyncio.get_running_loop().call_soon(self._process_waiting)
        if not self._waiting and now_s < self._turn_end_s and self._has_room():
            process_report()
            return True
        oldest_s = next(iter(self._waiting.values())).arrived_at_s if self._waiting else now_s
        if stream in self._waiting or self._size_bytes >= MAX_WAITING_BYTES or now_s > oldest_s + MAX_WAIT_S:
            return False
        self._waiting[stream] = _WaitingReport(process_report, size_bytes, now_s)
        self._size_bytes += size_bytes
        return True

    def _process_waiting(self) -> None:
        if not self._waiting:
            self._turn_end_s = math.inf
            return
        self._turn_end_s = time.monotonic() + MAX_TURN_S
        delay_s = 0.0 if self._has_room() else POLL_INTERVAL_S
        asyncio.get_running_loop().call_later(delay_s, self._process_waiting)
        while self._waiting and time.monotonic() < self._turn_end_s and self._has_room():
            stream, report = self._waiting.popitem(last=False)
            self._size_bytes -= report.size_bytes
            if stream.transport is not None:
                report.process_report()

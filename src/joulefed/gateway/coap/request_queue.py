"""The order in which a gateway that is short of CPU serves its sensors (journal/gateway-overload.md).

A job takes about ten exchanges, one after another. In a socket's own buffer, each would wait behind all
check-ins and their retransmissions, so no job would end. Requests therefore leave the sockets as soon as they
arrive, and those of sensors with a job go first. The longest wait shows whether the gateway is overloaded.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Hashable
from typing import NamedTuple

from aiocoap import Message

from joulefed.gateway.coap.options import MAX_OPTION_BYTES

MAX_QUEUED_BYTES = 2**25  # Requests of sensors without a job may fill half of it.
OPTION_OVERHEAD_BYTES = 400  # The Python objects of one decoded option.
# An iteration of the event loop reads one datagram. Under a flood, a request is served after this many.
MAX_READ_COUNT = 32
MAX_JOB_REQUEST_COUNT = 8  # In a row, while other requests wait.
# The gateway is overloaded while this many requests wait, the first of them for this many real seconds.
MIN_OVERLOAD_COUNT = 16
MIN_OVERLOAD_DELAY_S = 1.0
INTERVAL_WEIGHT = 1 / 64  # Of the newest sample in the mean time between two requests.


class _Entry(NamedTuple):
    key: Hashable
    byte_count: int
    serve_request: Callable[[], object]
    queued_at_s: float


class RequestQueue:
    """One for all listeners of a gateway."""

    def __init__(
        self,
        is_job_request: Callable[[Message], bool] = lambda _: False,
        record_overload: Callable[[float], None] = lambda _: None,
    ) -> None:
        """`record_overload` gets the real seconds per request while the gateway is overloaded, and else 0."""
        self._is_job_request = is_job_request
        self._record_overload = record_overload
        self._job_entries: deque[_Entry] = deque()
        self._other_entries: deque[_Entry] = deque()
        self._keys: set[Hashable] = set()
        self._byte_count = 0
        self._has_new_request = False
        self._read_count = 0  # Since the last request was served.
        self._job_request_count = 0
        self._served_at_s = 0.0
        self._interval_s = 0.0

    def add_request(self, key: Hashable, request: Message, serve_request: Callable[[], object]) -> bool:
        """Return False, and drop the request, if the queue is full or one with `key` is waiting."""
        self._has_new_request = True
        if key in self._keys:
            return False
        is_job_request = self._is_job_request(request)
        option_count = sum(1 for _ in request.opt.option_list())
        byte_count = len(request.payload) + MAX_OPTION_BYTES + OPTION_OVERHEAD_BYTES * option_count
        if self._byte_count + byte_count > (MAX_QUEUED_BYTES if is_job_request else MAX_QUEUED_BYTES / 2):
            return False
        now_s = time.monotonic()
        if not self._keys:
            self._served_at_s = now_s
            asyncio.get_running_loop().call_soon(self._serve_next_request)
        entries = self._job_entries if is_job_request else self._other_entries
        entries.append(_Entry(key, byte_count, serve_request, now_s))
        self._keys.add(key)
        self._byte_count += byte_count
        return True

    def _serve_next_request(self) -> None:
        loop = asyncio.get_running_loop()
        if self._has_new_request and self._read_count < MAX_READ_COUNT:
            self._has_new_request = False
            self._read_count += 1
            loop.call_soon(self._serve_next_request)
            return
        self._read_count = 0
        entry = self._take_entry()
        self._measure_load()
        if self._keys:
            loop.call_soon(self._serve_next_request)
        entry.serve_request()

    def _take_entry(self) -> _Entry:
        is_other_due = self._other_entries and self._job_request_count >= MAX_JOB_REQUEST_COUNT
        if self._job_entries and not is_other_due:
            self._job_request_count += 1
            entry = self._job_entries.popleft()
        else:
            self._job_request_count = 0
            entry = self._other_entries.popleft()
        self._keys.remove(entry.key)
        self._byte_count -= entry.byte_count
        return entry

    def _measure_load(self) -> None:
        now_s = time.monotonic()
        self._interval_s += INTERVAL_WEIGHT * (now_s - self._served_at_s - self._interval_s)
        self._served_at_s = now_s
        queues = (self._job_entries, self._other_entries)
        queued_at_s = min((entries[0].queued_at_s for entries in queues if entries), default=now_s)
        is_overloaded = len(self._keys) >= MIN_OVERLOAD_COUNT and now_s - queued_at_s >= MIN_OVERLOAD_DELAY_S
        self._record_overload(self._interval_s if is_overloaded else 0.0)

"""Pacing of model replies. All gateways fetch at once, which would overflow the link's queue."""

import asyncio
import math
import socket
import struct
import sys
import time
from collections import OrderedDict, deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple
from weakref import WeakSet

from joulefed.coordinator.api.gateway.link_rate import PROBE_INTERVAL_S, Peer, QueueProbe, RateController
from joulefed.coordinator.state.upload_backlog import UploadBacklog
from joulefed.runtime.tasks import gather_or_cancel

MAX_QUEUED_COUNT = 8
MAX_QUEUED_S = 0.1  # Packets that wait longer are not waiting for the link: their neighbour may be gone.
POLL_INTERVAL_S = 0.001  # The resolution of the event loop's timers.
MAX_BURST_S = 0.01  # What a late timer may make up for.
MIN_RATE_LIMITED_COUNT = 32  # Of streams. The replies to fewer gateways overflow no queue for long.
IDLE_PROBE_INTERVAL_S = 10.0
MAX_UPLOAD_QUEUE_S = 0.4  # A longer queue is reported as this.
# A delay between the replicas may have another cause, so the rate has a floor.
MIN_BYTES_PER_S = 500e3
MAX_BACKLOG_S = 60.0
SLOW_START_FRACTION = 0.05  # The rate regains the whole link within two seconds.
MAX_FLOOR_FRACTION = 0.02  # Of the highest rate, which a backlog of first copies would otherwise reach.

_SO_MEMINFO = 55  # Of Linux. The third counter, SK_MEMINFO_WMEM_ALLOC, covers the packets below TCP.
_MEMINFO_PREFIX = struct.Struct("3I")


@cache
def _is_queue_observable() -> bool:
    """The `fq` discipline holds packets at their own connection's pace. It needs no help from a pacer."""
    with suppress(OSError):
        return Path("/proc/sys/net/core/default_qdisc").read_text().strip() != "fq"
    return sys.platform == "linux"


def has_queued_packets(connection: socket.socket) -> bool:
    """Return whether packets of `connection` still wait in this machine for its network interface."""
    if not _is_queue_observable():
        return False
    try:
        counters = connection.getsockopt(socket.SOL_SOCKET, _SO_MEMINFO, _MEMINFO_PREFIX.size)
    except (OSError, ValueError):  # The socket has closed.
        return False
    return bool(_MEMINFO_PREFIX.unpack(counters)[2])


def compute_min_fraction(backlog_bytes: float, max_bytes_per_s: float) -> float:
    backlog_fraction = min(backlog_bytes / MAX_BACKLOG_S / max_bytes_per_s, MAX_FLOOR_FRACTION)
    return max(backlog_fraction, MIN_BYTES_PER_S / max_bytes_per_s)


class ModelTransfer(NamedTuple):
    start_sending: Callable[[], None]
    is_queued: Callable[[], bool]
    size_bytes: float = 0.0
    is_urgent: bool = True  # Whether a round waits for it: the newest step, or the base of its jobs.
    is_cancelled: Callable[[], bool] = bool  # Its stream has closed, so it takes no time on the link.


class LinkPacer:
    """Starts the model replies of one process: the urgent ones first, and in turn by gateway.

    A transfer starts when an earlier one has no packet left in the machine's own queue, so the pace follows
    that link at any rate. A slow or silent gateway delays no other, because TCP keeps its unsent bytes out of
    the queue. For a bottleneck beyond the machine, transfers also keep to the rate of a `RateController`.
    """

    def __init__(self) -> None:
        self.streams: WeakSet[object] = WeakSet()  # Of all gateways.
        self.upload_backlog = UploadBacklog()
        self._waiting: dict[bool, OrderedDict[str, deque[ModelTransfer]]] = {  # By urgency, then by gateway.
            True: OrderedDict(),
            False: OrderedDict(),
        }
        self._queued: list[tuple[float, ModelTransfer]] = []  # With the time at which each stops counting.
        self._is_busy = asyncio.Event()
        self._probe = QueueProbe()
        self._controller = RateController()
        self._get_max_rate: Callable[[], float] = lambda: math.inf
        self._next_start_s = 0.0
        self._uploads_until_s = -math.inf
        self._is_rate_limited = False  # Since the last probe.
        self._backlog_bytes = 0.0
        self._peak_backlog_bytes = 0.0

    @property
    def has_backlog(self) -> bool:
        return self._is_busy.is_set()

    def add_transfer(self, gateway_serial: str, transfer: ModelTransfer) -> None:
        self._waiting[transfer.is_urgent].setdefault(gateway_serial, deque()).append(transfer)
        self._backlog_bytes += transfer.size_bytes
        self._peak_backlog_bytes = max(self._peak_backlog_bytes, self._backlog_bytes)
        if not self._is_busy.is_set():
            self._start_transfers()

    async def follow_link(
        self, list_peers: Callable[[], Sequence[Peer]], get_max_rate: Callable[[], float]
    ) -> None:
        """Adapt the rate until cancelled. Without a peer that answers, it stays at `get_max_rate`."""
        self._get_max_rate = get_max_rate
        await gather_or_cancel(self._measure_idle_link(list_peers), self._adapt_rate())

    async def measure_queue_delay(self) -> float:
        """Return the time for which a packet now waits for the link, in both directions; 0 if unknown."""
        self._uploads_until_s = time.monotonic() + IDLE_PROBE_INTERVAL_S  # Their queue is no base delay.
        return await self._probe.measure_queue_delay(MAX_UPLOAD_QUEUE_S) or 0.0

    def record_full_link(self) -> None:
        """Uploads have filled the link, which may be far slower than configured, so start slowly."""
        if not self._is_busy.is_set():
            self._controller.fraction = min(self._controller.fraction, SLOW_START_FRACTION)

    async def _measure_idle_link(self, list_peers: Callable[[], Sequence[Peer]]) -> None:
        while True:
            is_idle = not self._is_busy.is_set() and time.monotonic() > self._uploads_until_s
            if is_idle or not self._probe.has_peers:
                is_needed = sys.platform == "linux" and len(self.streams) >= MIN_RATE_LIMITED_COUNT
                await self._probe.measure_base_delays(list_peers() if is_needed else ())
            await asyncio.sleep(IDLE_PROBE_INTERVAL_S)

    async def _adapt_rate(self) -> None:
        while True:
            await self._is_busy.wait()
            started_at_s = time.monotonic()
            delay_s = await self._probe.measure_queue_delay()
            if delay_s is not None:
                min_fraction = compute_min_fraction(self._peak_backlog_bytes, self._get_max_rate())
                self._controller.record_delay(delay_s, self._is_rate_limited, min_fraction)
            self._is_rate_limited = False
            await asyncio.sleep(started_at_s + PROBE_INTERVAL_S - time.monotonic())

    def _start_transfers(self) -> None:
        if not any(self._waiting.values()):
            self._is_busy.clear()
            self._backlog_bytes = self._peak_backlog_bytes = 0.0
            return
        self._is_busy.set()
        now_s = time.monotonic()
        self._queued = [(end_s, item) for end_s, item in self._queued if now_s < end_s and item.is_queued()]
        is_blocked = len(self._queued) >= MAX_QUEUED_COUNT or self._next_start_s > now_s
        # A transport writes at the end of a loop iteration, so no earlier call would see its packets.
        asyncio.get_running_loop().call_later(POLL_INTERVAL_S if is_blocked else 0.0, self._start_transfers)
        while any(self._waiting.values()) and len(self._queued) < MAX_QUEUED_COUNT:
            if self._next_start_s > now_s:
                self._is_rate_limited = True
                return
            transfer = self._take_transfer()
            if transfer.is_cancelled():
                continue
            duration_s = transfer.size_bytes / self._get_rate()
            self._next_start_s = max(self._next_start_s, now_s - MAX_BURST_S) + duration_s
            self._queued.append((now_s + MAX_QUEUED_S, transfer))
            transfer.start_sending()

    def _get_rate(self) -> float:
        if len(self.streams) < MIN_RATE_LIMITED_COUNT:
            return math.inf
        return self._get_max_rate() * (self._controller.fraction if self._probe.has_peers else 1.0)

    def _take_transfer(self) -> ModelTransfer:
        waiting = self._waiting[True] or self._waiting[False]
        gateway_serial, transfers = waiting.popitem(last=False)
        transfer = transfers.popleft()
        if transfers:
            waiting[gateway_serial] = transfers
        self._backlog_bytes -= transfer.size_bytes
        return transfer

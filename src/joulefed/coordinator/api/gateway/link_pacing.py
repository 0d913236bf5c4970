"""Pacing of model replies. All gateways fetch at once, which would overflow the link's queue."""

import asyncio
import socket
import struct
import sys
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import NamedTuple

MAX_QUEUED_COUNT = 8
MAX_QUEUED_S = 0.1  # Packets that wait longer are not waiting for the link: their neighbour may be gone.
POLL_INTERVAL_S = 0.001  # The resolution of the event loop's timers.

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


class ModelTransfer(NamedTuple):
    start_sending: Callable[[], None]
    is_queued: Callable[[], bool]


class LinkPacer:
    """Starts a transfer when an earlier one has no packet left in the link's queue.

    The pace therefore follows the link at any rate. A slow or silent gateway delays no other, because TCP
    keeps its unsent bytes out of that queue.
    """

    def __init__(self) -> None:
        self._waiting: OrderedDict[str, deque[ModelTransfer]] = OrderedDict()  # By gateway, round-robin.
        self._queued: list[tuple[float, ModelTransfer]] = []  # With the time at which each stops counting.
        self._is_scheduled = False

    def add_transfer(self, gateway_serial: str, transfer: ModelTransfer) -> None:
        self._waiting.setdefault(gateway_serial, deque()).append(transfer)
        if not self._is_scheduled:
            self._start_transfers()

    def _start_transfers(self) -> None:
        self._is_scheduled = bool(self._waiting)
        if not self._is_scheduled:
            return
        now_s = time.monotonic()
        self._queued = [(end_s, item) for end_s, item in self._queued if now_s < end_s and item.is_queued()]
        # A transport writes at the end of a loop iteration, so no earlier call would see its packets.
        delay_s = POLL_INTERVAL_S if len(self._queued) >= MAX_QUEUED_COUNT else 0.0
        asyncio.get_running_loop().call_later(delay_s, self._start_transfers)
        while self._waiting and len(self._queued) < MAX_QUEUED_COUNT:
            gateway_serial, transfers = self._waiting.popitem(last=False)
            transfer = transfers.popleft()
            if transfers:
                self._waiting[gateway_serial] = transfers
            self._queued.append((now_s + MAX_QUEUED_S, transfer))
            transfer.start_sending()

"""Pacing of model replies. All gateways fetch at once, which would overflow the link's queue."""

import asyncio
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from typing import NamedTuple

MAX_UNDELIVERED_COUNT = 8
MIN_REPLICA_BYTES_PER_S = 90e6  # Three quarters of a 1 Gbit/s link.
POLL_INTERVAL_S = 0.002


class ModelTransfer(NamedTuple):
    size_bytes: int
    start_sending: Callable[[], None]
    is_delivered: Callable[[], bool]


class ModelPacer:
    """Starts a transfer when an earlier one is delivered, so the pace follows the link.

    Slow or silent gateways cannot lower the pace below the worker's share of `MIN_REPLICA_BYTES_PER_S`.
    """

    def __init__(self) -> None:
        self.owned_partition_count = 0  # Of the replica, whose workers share the link.
        self._waiting: OrderedDict[str, deque[ModelTransfer]] = (
            OrderedDict()
        )  # By gateway, served round-robin.
        self._undelivered: list[ModelTransfer] = []
        self._due_at_s = 0.0

    def add_transfer(self, gateway_serial: str, transfer: ModelTransfer) -> None:
        was_idle = not self._waiting
        self._waiting.setdefault(gateway_serial, deque()).append(transfer)
        if was_idle:
            self._due_at_s = max(self._due_at_s, time.monotonic())
            self._start_transfers()

    def _start_transfers(self) -> None:
        now_s = time.monotonic()
        bytes_per_s = MIN_REPLICA_BYTES_PER_S / max(self.owned_partition_count, 1)
        recent = self._undelivered[-MAX_UNDELIVERED_COUNT:]
        self._undelivered = [transfer for transfer in recent if not transfer.is_delivered()]
        while self._waiting and (len(self._undelivered) < MAX_UNDELIVERED_COUNT or self._due_at_s <= now_s):
            gateway_serial, transfers = self._waiting.popitem(last=False)
            transfer = transfers.popleft()
            if transfers:
                self._waiting[gateway_serial] = transfers
            self._due_at_s = min(self._due_at_s, now_s) + transfer.size_bytes / bytes_per_s
            self._undelivered.append(transfer)
            transfer.start_sending()
        if self._waiting:
            asyncio.get_running_loop().call_later(POLL_INTERVAL_S, self._start_transfers)

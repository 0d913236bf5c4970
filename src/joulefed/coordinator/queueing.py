"""The bounded queue of requests that wait for a group commit."""

import asyncio
import random
from collections import deque
from dataclasses import dataclass

from joulefed.coordinator.segments import LoggedRequest
from joulefed.protocol.messages import Batch, CheckIns, Reply, Retry
from joulefed.protocol.outcomes import RetryCause
from joulefed.tls import Identity

MAX_QUEUED_ITEMS = 40_000
MAX_QUEUED_BYTES = 128 * 2**20
MAX_SEGMENT_ITEMS = 10_000
MAX_SEGMENT_BYTES = 16 * 2**20
OVERLOAD_RETRY_RANGE_S = (0.5, 2.0)


def build_overload_reply() -> Retry:
    return Retry(RetryCause.OVERLOADED, random.uniform(*OVERLOAD_RETRY_RANGE_S))


@dataclass(slots=True)
class QueuedRequest:
    sender: Identity
    request: LoggedRequest
    reply: asyncio.Future[Reply]
    item_count: int = 1
    update_count: int = 0
    size_bytes: int = 0

    def send_reply(self, reply: Reply) -> None:
        if not self.reply.done():
            self.reply.set_result(reply)


class RequestQueue:
    def __init__(self) -> None:
        self._requests: deque[QueuedRequest] = deque()
        self._size_bytes = 0
        self.item_count = 0
        self.update_count = 0

    @property
    def fills_segment(self) -> bool:
        return self.item_count >= MAX_SEGMENT_ITEMS or self._size_bytes >= MAX_SEGMENT_BYTES / 2

    def add_request(self, sender: Identity, request: LoggedRequest) -> asyncio.Future[Reply]:
        """Queue `request`. If the queue is full, the returned future already holds a `Retry`."""
        queued = QueuedRequest(sender, request, asyncio.Future())
        if isinstance(request, CheckIns):
            queued.item_count += len(request.check_ins) + len(request.lost_jobs)
        elif isinstance(request, Batch):
            queued.item_count = queued.update_count = len(request.members)
            queued.size_bytes = len(request.blocks) + len(request.weights) + len(request.sums)
        if self.item_count >= MAX_QUEUED_ITEMS or self._size_bytes >= MAX_QUEUED_BYTES:
            queued.send_reply(build_overload_reply())
        else:
            self._requests.append(queued)
            self._adjust_totals(queued, 1)
        return queued.reply

    def take_requests(self) -> list[QueuedRequest]:
        """Remove the oldest requests, as many as one segment holds."""
        final_item_count = self.item_count - MAX_SEGMENT_ITEMS
        final_size_bytes = self._size_bytes - MAX_SEGMENT_BYTES
        taken = []
        while self._requests and self.item_count > final_item_count and self._size_bytes > final_size_bytes:
            taken.append(self._requests.popleft())
            self._adjust_totals(taken[-1], -1)
        return taken

    def restore_unanswered(self, taken: list[QueuedRequest]) -> None:
        """Put the requests of `taken` that have no reply back at the front."""
        for queued in reversed(taken):
            if not queued.reply.done():
                self._requests.appendleft(queued)
                self._adjust_totals(queued, 1)

    def reply_to_all_requests(self, reply: Reply) -> None:
        while self._requests:
            for queued in self.take_requests():
                queued.send_reply(reply)

    def _adjust_totals(self, queued: QueuedRequest, sign: int) -> None:
        self.item_count += sign * queued.item_count
        self.update_count += sign * queued.update_count
        self._size_bytes += sign * queued.size_bytes

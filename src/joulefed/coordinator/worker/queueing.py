"""The bounded queue of requests that wait for a group commit."""

import math
import random
import time
from collections import deque
from collections.abc import Callable, Iterable
from operator import attrgetter

import msgspec

from joulefed.coordinator.state.segments import LoggedRequest
from joulefed.learning.block_sums import measure_unpacked_size
from joulefed.protocol.identity import Identity
from joulefed.protocol.messages import Batch, CheckIns, Connect, Declare, Reply, Retry
from joulefed.protocol.outcomes import RetryCause
from joulefed.protocol.uploads import measure_content_size

# Gateways can report together, and a refused report has been decoded in vain. So the limits exceed a burst.
SHARED_ITEM_COUNT = 100_000  # Past it, a gateway adds check-ins only up to an equal share of this count.
MAX_ITEMS_FOR_CHECK_INS = 175_000  # The remainder is for updates, which complete the round.
MAX_QUEUED_ITEMS = 200_000
MAX_WAIT_FOR_CHECK_INS_S = 4.0  # On a slow machine, the item limits alone allow waits past the timeouts.
MAX_QUEUED_BYTES = 128 * 2**20
MAX_QUEUED_UNPACKED_BYTES = 512 * 2**20  # 2,000 dense batches of the default model, or seconds of work.
MAX_SEGMENT_ITEMS = 20_000
MAX_SEGMENT_BYTES = 16 * 2**20
OVERLOAD_RETRY_FACTORS = (0.5, 2.0)  # Of the queue's wait, or of one second if that is longer.

_decode_report = msgspec.msgpack.Decoder(CheckIns).decode


def build_overload_reply(queue_wait_s: float = 0.0) -> Retry:
    scale_s = min(max(queue_wait_s, 1.0), MAX_WAIT_FOR_CHECK_INS_S)
    return Retry(RetryCause.OVERLOADED, scale_s * random.uniform(*OVERLOAD_RETRY_FACTORS))


class EncodedReport(msgspec.Struct, frozen=True, gc=False):
    """A valid `CheckIns`. It waits as bytes, which take a tenth of the memory of its objects."""

    data: bytes
    item_count: int
    declarations: bytes  # A `CheckIns` with only the check-ins that have a profile; empty without any.


CompactRequest = Connect | Declare | EncodedReport | Batch


def compact_request(request: LoggedRequest) -> CompactRequest:
    if not isinstance(request, CheckIns):
        return request
    item_count = len(request.check_ins) + len(request.lost_jobs) + len(request.releases)
    item_count += len(request.undelivered_jobs)
    declaring = list(filter(attrgetter("profile"), request.check_ins))
    declarations = msgspec.msgpack.encode(CheckIns(request.min_version, declaring)) if declaring else b""
    return EncodedReport(msgspec.msgpack.encode(request), item_count, declarations)


def expand_request(request: CompactRequest) -> LoggedRequest:
    return _decode_report(request.data) if isinstance(request, EncodedReport) else request


class QueuedRequest(msgspec.Struct):
    sender: Identity
    request: CompactRequest
    send_reply: Callable[[Reply], None]
    queued_at_s: float
    digest: bytes | None  # Of a staged batch.
    item_count: int = 1
    update_count: int = 0
    size_bytes: int = 0  # In memory.
    unpacked_bytes: int = 0  # A measure of the work to commit it.


def list_declarations(requests: Iterable[QueuedRequest]) -> list[tuple[Identity, CheckIns]]:
    """Return the parts of `requests` that `build_registration` needs."""
    return [
        (queued.sender, _decode_report(queued.request.declarations))
        for queued in requests
        if isinstance(queued.request, EncodedReport) and queued.request.declarations
    ]


class RequestQueue:
    def __init__(self) -> None:
        self._requests: deque[QueuedRequest] = deque()
        self._size_bytes = 0
        self._unpacked_bytes = 0
        self._gateway_item_counts: dict[str, int] = {}  # By certificate serial; no count is zero.
        self.item_count = 0
        self.update_count = 0
        self.oldest_queued_at_s = math.inf

    @property
    def fills_segment(self) -> bool:
        return self.item_count >= MAX_SEGMENT_ITEMS or self._unpacked_bytes >= MAX_SEGMENT_BYTES / 2

    @property
    def has_room_for_reports(self) -> bool:
        """Whether a report would be far from a refusal."""
        return self.item_count < SHARED_ITEM_COUNT and self._measure_wait() < MAX_WAIT_FOR_CHECK_INS_S - 1

    def add_request(
        self,
        sender: Identity,
        request: CompactRequest,
        send_reply: Callable[[Reply], None],
        digest: bytes | None = None,
    ) -> None:
        """Queue `request`, or reply with a `Retry` if the queue is full."""
        if (
            self.item_count >= self._choose_item_limit(sender, request)
            or self._size_bytes >= MAX_QUEUED_BYTES
            or self._unpacked_bytes >= MAX_QUEUED_UNPACKED_BYTES
        ):
            send_reply(build_overload_reply(self._measure_wait()))
            return
        queued = QueuedRequest(sender, request, send_reply, time.monotonic(), digest)
        if isinstance(request, EncodedReport):
            queued.item_count += request.item_count
            queued.size_bytes = len(request.data) + len(request.declarations)
            queued.unpacked_bytes = len(request.data)
        elif isinstance(request, Batch):
            queued.item_count = queued.update_count = len(request.members)
            queued.size_bytes = measure_content_size(request)
            queued.unpacked_bytes = measure_unpacked_size(request)
        self._requests.append(queued)
        self._adjust_totals(queued, 1)

    def take_requests(self, prefers_batches: bool = False) -> list[QueuedRequest]:
        """Remove the oldest requests, as many as one segment holds."""
        if prefers_batches:
            self._requests = deque(sorted(self._requests, key=lambda queued: not queued.update_count))
        final_item_count = self.item_count - MAX_SEGMENT_ITEMS
        final_bytes = self._unpacked_bytes - MAX_SEGMENT_BYTES
        taken = []
        while self._requests and self.item_count > final_item_count and self._unpacked_bytes > final_bytes:
            taken.append(self._requests.popleft())
            self._adjust_totals(taken[-1], -1)
        return taken

    def restore_requests(self, unanswered: list[QueuedRequest]) -> None:
        """Put `unanswered`, which came from `take_requests`, back at the front."""
        for queued in reversed(unanswered):
            self._requests.appendleft(queued)
            self._adjust_totals(queued, 1)

    def reply_to_all_requests(self, reply: Reply) -> None:
        while self._requests:
            for queued in self.take_requests():
                queued.send_reply(reply)

    def _measure_wait(self) -> float:
        return max(time.monotonic() - self.oldest_queued_at_s, 0.0)

    def _choose_item_limit(self, sender: Identity, request: CompactRequest) -> int:
        if not isinstance(request, EncodedReport):
            return MAX_QUEUED_ITEMS
        if self._measure_wait() > MAX_WAIT_FOR_CHECK_INS_S:
            return 0
        counts = self._gateway_item_counts
        is_within_share = counts.get(sender.serial, 0) * len(counts) < SHARED_ITEM_COUNT
        return MAX_ITEMS_FOR_CHECK_INS if is_within_share else SHARED_ITEM_COUNT

    def _adjust_totals(self, queued: QueuedRequest, sign: int) -> None:
        self.oldest_queued_at_s = self._requests[0].queued_at_s if self._requests else math.inf
        self.item_count += sign * queued.item_count
        self.update_count += sign * queued.update_count
        self._size_bytes += sign * queued.size_bytes
        self._unpacked_bytes += sign * queued.unpacked_bytes
        serial = queued.sender.serial
        if item_count := self._gateway_item_counts.pop(serial, 0) + sign * queued.item_count:
            self._gateway_item_counts[serial] = item_count

"""Which large batches may be sent to a partition now (journal/upload-admission.md). No I/O.

Thousands of simultaneous uploads share a full link with the copies and the swaps that would commit them, so
none completes. A gateway therefore asks first, and its batch waits on the farm, where it costs nothing.

Two limits apply. A rate keeps the uploads below the configured link. A *window* bounds the bytes between
their admission and their reply, and follows any other bottleneck: it shrinks while the link has a standing
queue, and while commits are late. An upload that is slow although the link has no queue is limited by its own
backhaul, so it leaves the window until it arrives.

Times are monotonic real seconds.
"""

import heapq
import itertools
import math
from collections import Counter
from collections.abc import Hashable, Iterator
from dataclasses import dataclass
from enum import Enum, auto

from joulefed.protocol.messages import MAX_GATEWAYS_PER_FARM

INITIAL_WINDOW_BYTES = 2**22
MAX_WINDOW_BYTES = 2**26  # Half of the owner's queue.
MAX_WINDOW_S = 3.5  # At the highest rate.
MIN_COUNTED_UPLOAD_COUNT = 2  # So that one batch is sent while another is committed, whatever their size.
MIN_BACKLOG_FRACTION = (
    0.01  # Of the waiting bytes: the window's floor, since the queue may be of other traffic.
)
MAX_BURST_S = 0.1  # The unused time for which the rate makes up.
COMMIT_TARGET_S = 2.0  # From the arrival of a batch to its reply, beyond the wait for the next commit.
# Each reply changes the window by this many times its batch's size, times the unused part of the target.
WINDOW_GAIN = 2.0
MAX_INCREASE = 1.0
MAX_DECREASE = 0.3
# Soon after an overload, the window is near the right size, and would oscillate if it doubled again.
RECENT_OVERLOAD_S = 10.0
MAX_CAUTIOUS_INCREASE = 0.25
# Without a queue on the link, late commits leave room for this many. They may be late because of their fixed
# cost, which fewer batches in each would only multiply.
EFFICIENT_BATCH_COUNT = 256
MAX_GROWTH = 0.4  # Towards that many, per measurement of the link. Replies would take ten seconds to show it.
MAX_QUEUE_DELAY_S = 0.01  # Above it, the link is congested.
MAX_TOLERANCE_FACTOR = 4.0  # A window below its maximum tolerates a proportionally longer queue, up to this.
# A machine that is short of CPU delays some probes, and a full link delays more than this fraction.
FULL_LINK_FRACTION = 0.6
MEASUREMENT_WEIGHT = 0.1  # Of each measurement in that fraction.
CONGESTION_FACTOR = 0.97  # Per measurement of the link. A long queue shrinks the window further.
DANGEROUS_QUEUE_S = 1.0  # Requests to etcd then time out.
SLOW_BACKHAUL_S = 1.0
CONGESTED_ARRIVAL_TIMEOUT_S = 20.0  # The gateway may be gone.
MAX_ARRIVAL_S = 120.0  # Then the planner no longer expects the batch.


class UploadPhase(Enum):
    WAITING = auto()
    ADMITTED = auto()
    RECEIVED = auto()


@dataclass(slots=True, eq=False)
class Upload:
    key: Hashable  # Equal for all attempts at one batch.
    gateway: int
    size_bytes: int
    update_count: int
    phase: UploadPhase = UploadPhase.WAITING
    changed_at_s: float = math.inf  # When it was admitted or received.


class UploadWindow:
    def __init__(self) -> None:
        self.window_bytes = float(INITIAL_WINDOW_BYTES)
        self.uploads: dict[Hashable, Upload] = {}
        self._waiting: list[tuple[tuple[int, float], int, Upload]] = []  # A heap, also of removed uploads.
        self._upload_counts: Counter[int] = Counter()  # By gateway: waiting or admitted in this round.
        self._numbers = itertools.count()
        self._counted: set[Upload] = set()
        self._counted_bytes = 0
        self._next_admission_s = -math.inf
        self._bytes_per_s = math.inf
        self._is_link_congested = False
        self._overloaded_at_s = -math.inf
        self._congested_fraction = 0.0

    def add_waiting(self, upload: Upload) -> None:
        """Replace any earlier attempt.

        The most updates per byte go first, to reach the quorum soonest. But a gateway's further uploads
        follow the first ones of all others, so that false requests cannot displace them.
        """
        self.remove_upload(upload.key)
        self.uploads[upload.key] = upload
        self._upload_counts[upload.gateway] += 1
        rank = (self._upload_counts[upload.gateway], upload.size_bytes / upload.update_count)
        heapq.heappush(self._waiting, (rank, next(self._numbers), upload))

    def has_backlog(self, now_s: float) -> bool:
        """Return whether more gateways than one farm has wait for an admission or a late commit."""
        gateways = {
            upload.gateway
            for upload in self.uploads.values()
            if upload.phase is UploadPhase.WAITING
            or (upload.phase is UploadPhase.RECEIVED and now_s > upload.changed_at_s + 2 * COMMIT_TARGET_S)
        }
        return len(gateways) > MAX_GATEWAYS_PER_FARM

    @property
    def is_link_full(self) -> bool:
        return self._congested_fraction >= FULL_LINK_FRACTION

    @property
    def may_drop_packets(self) -> bool:
        return self._congested_fraction >= FULL_LINK_FRACTION / 2

    def list_gateways(self) -> list[int]:
        return [upload.gateway for upload in self.uploads.values()]

    def reset_upload_counts(self) -> None:
        self._upload_counts.clear()

    def end_reservation(self, key: Hashable) -> None:
        """Undo the admission of `key`, if any. The batches that it stood for count from their arrival."""
        upload = self.uploads.get(key)
        if upload is not None and upload.phase is UploadPhase.ADMITTED:
            self._next_admission_s -= upload.size_bytes / self._bytes_per_s
            self.remove_upload(key)

    def record_arrival(self, upload: Upload, now_s: float) -> None:
        """Replace the entry of a batch that has arrived, which need not have been admitted."""
        self.end_reservation(upload.key)
        self._next_admission_s += upload.size_bytes / self._bytes_per_s
        self.remove_upload(upload.key)
        self.uploads[upload.key] = upload
        self._count_upload(upload, UploadPhase.RECEIVED, now_s)

    def record_reply(self, upload: Upload, commit_interval_s: float, now_s: float) -> None:
        """A window that is not used does not grow, since the next burst would fill it at once."""
        if self.uploads.get(upload.key) is not upload:
            return
        is_used = 2 * self._counted_bytes >= self.window_bytes
        max_change = MAX_INCREASE
        if self._is_link_congested or not is_used:
            max_change = 0.0
        elif now_s < self._overloaded_at_s + RECENT_OVERLOAD_S:
            max_change = MAX_CAUTIOUS_INCREASE
        target_s = commit_interval_s + COMMIT_TARGET_S
        change = WINDOW_GAIN * (1 - (now_s - upload.changed_at_s) / target_s)
        change = min(max(change, -MAX_DECREASE), max_change)
        if change < 0:
            self._overloaded_at_s = now_s
        min_bytes = min(self._compute_efficient_window(upload.size_bytes), self.window_bytes)
        min_bytes = max(min_bytes, upload.size_bytes)
        window_bytes = self.window_bytes + change * upload.size_bytes
        self.window_bytes = min(max(window_bytes, min_bytes), MAX_WINDOW_BYTES)
        self.remove_upload(upload.key)

    def record_link_state(self, queue_s: float, now_s: float) -> None:
        """Record the shortest queue of the link since the last call."""
        has_queue = queue_s > MAX_QUEUE_DELAY_S
        self._congested_fraction += MEASUREMENT_WEIGHT * (has_queue - self._congested_fraction)
        timeout_s = CONGESTED_ARRIVAL_TIMEOUT_S if has_queue else SLOW_BACKHAUL_S
        # Partitions share the link, and the round ends with the slowest. So the largest windows shrink first.
        tolerance_factor = min(self._get_max_window() / self.window_bytes, MAX_TOLERANCE_FACTOR)
        is_congested = self._is_link_congested = queue_s > tolerance_factor * MAX_QUEUE_DELAY_S
        waiting_bytes = 0
        for upload in list(self.uploads.values()):
            if upload.phase is UploadPhase.WAITING:
                waiting_bytes += upload.size_bytes
            elif upload.phase is UploadPhase.ADMITTED and now_s > upload.changed_at_s + MAX_ARRIVAL_S:
                self.remove_upload(upload.key)
            elif upload.phase is UploadPhase.ADMITTED and now_s > upload.changed_at_s + timeout_s:
                self._discount_upload(upload)
        if is_congested and 2 * self._counted_bytes >= self.window_bytes:
            self.window_bytes *= CONGESTION_FACTOR * math.exp(-queue_s / DANGEROUS_QUEUE_S)
            self._overloaded_at_s = now_s
        elif waiting_bytes and self._counted_bytes >= self.window_bytes:
            growth = MAX_GROWTH * (1 - self._congested_fraction / FULL_LINK_FRACTION)
            efficient_bytes = self._compute_efficient_window(self._counted_bytes / len(self._counted))
            self.window_bytes = max(self.window_bytes, min((1 + growth) * self.window_bytes, efficient_bytes))
        floor_bytes = min(MIN_BACKLOG_FRACTION * waiting_bytes, INITIAL_WINDOW_BYTES)
        self.window_bytes = max(self.window_bytes, floor_bytes)

    def remove_upload(self, key: Hashable) -> None:
        upload = self.uploads.pop(key, None)
        if upload is not None:
            self._discount_upload(upload)
            self._upload_counts[upload.gateway] -= upload.phase is UploadPhase.WAITING

    def get_admission_time(self) -> float:
        """Return when `admit_uploads` can next yield, or infinity if only another event changes that."""
        while self._waiting and self.uploads.get(self._waiting[0][2].key) is not self._waiting[0][2]:
            heapq.heappop(self._waiting)
        is_full = len(self._counted) >= MIN_COUNTED_UPLOAD_COUNT and self._counted_bytes >= self.window_bytes
        return math.inf if is_full or not self._waiting else self._next_admission_s

    def admit_uploads(self, bytes_per_s: float, now_s: float) -> Iterator[Upload]:
        self._bytes_per_s = bytes_per_s
        self.window_bytes = min(self.window_bytes, self._get_max_window())
        while self.get_admission_time() <= now_s:
            upload = heapq.heappop(self._waiting)[2]
            self._count_upload(upload, UploadPhase.ADMITTED, now_s)
            start_s = max(self._next_admission_s, now_s - MAX_BURST_S)
            self._next_admission_s = start_s + upload.size_bytes / bytes_per_s
            yield upload

    def _compute_efficient_window(self, size_bytes: float) -> float:
        if self.is_link_full:
            return 0.0
        return min(EFFICIENT_BATCH_COUNT * size_bytes, MAX_WINDOW_BYTES / 2)

    def _get_max_window(self) -> float:
        return min(MAX_WINDOW_S * self._bytes_per_s, MAX_WINDOW_BYTES)

    def _count_upload(self, upload: Upload, phase: UploadPhase, now_s: float) -> None:
        upload.phase = phase
        upload.changed_at_s = now_s
        self._counted.add(upload)
        self._counted_bytes += upload.size_bytes

    def _discount_upload(self, upload: Upload) -> None:
        if upload in self._counted:
            self._counted.remove(upload)
            self._counted_bytes -= upload.size_bytes

"""When a gateway sums its waiting updates into a batch."""

import math
from collections.abc import Iterator, Sequence

from joulefed.protocol.messages import MAX_ITEMS_PER_REQUEST, RequestUpload
from joulefed.protocol.uploads import MIN_ADMITTED_BYTES

MAX_BATCHES_IN_FLIGHT = 4
MAX_PIPELINED_BYTES = MIN_ADMITTED_BYTES  # Behind more, a batch would only queue, and could not grow.
# Past this many slices of distinct blocks, summing saves little, and the batch takes long to send.
MAX_HELD_SLICE_COUNT = 16
# Fractions of a job's CPU time. A large batch waits for the jobs that are predicted to end within the first
# after its hold, and at most until the second.
AWAITED_JOB_FRACTION = 0.25
LATE_JOB_FRACTION = 0.5
# Past its predicted end. A sensor can fail silently, and the planner takes a late batch for lost jobs and
# extends the hold, so waiting for the hold alone would repeat (journal/dense-batches.md).
OVERDUE_JOB_FRACTION = 0.75


def has_free_slot(in_flight_bytes: Sequence[int]) -> bool:
    """Return whether another batch may follow the unanswered ones, whose sizes are `in_flight_bytes`."""
    return len(in_flight_bytes) < MAX_BATCHES_IN_FLIGHT and sum(in_flight_bytes) <= MAX_PIPELINED_BYTES


class BatchSchedule:
    """When the updates of one round are due, by the coordinator's newest reply."""

    def __init__(self, job_cpu_s: float) -> None:
        self.hold_until_s = -math.inf
        self.gap_s = 0.0  # Positive if batches are large; see `Decisions.batch_gap_s`.
        self._job_cpu_s = job_cpu_s
        self._finish_times_s: dict[str, float] = {}  # Predicted, of the jobs that have no result yet.
        self._sent_at_s = -math.inf  # Of the last batch.
        self._not_before_s = -math.inf

    def record_hold(self, now_s: float, hold_s: float) -> None:
        """A reply states 0 for a hold that has ended. That must not restart the wait for late jobs."""
        if hold_s or not -math.inf < self.hold_until_s <= now_s:
            self.hold_until_s = now_s + hold_s
        # After a batch that left before its hold, a shorter hold must bring the next one forward too.
        self._not_before_s = min(self._not_before_s, max(self._sent_at_s, self.hold_until_s) + self.gap_s)

    def record_job(self, sensor_id: str, finish_at_s: float) -> None:
        self._finish_times_s[sensor_id] = finish_at_s

    def record_result(self, sensor_id: str) -> None:
        self._finish_times_s.pop(sensor_id, None)

    def record_batch(self, now_s: float, close_at_s: float) -> None:
        """The next batch leaves in time for `close_at_s`, whatever the gap."""
        self._sent_at_s = now_s
        if self.gap_s:
            self._not_before_s = min(max(now_s, self.hold_until_s) + self.gap_s, (now_s + close_at_s) / 2)

    def get_due_time(self, may_wait: bool) -> float:
        if not may_wait:
            return -math.inf
        if not self.gap_s:
            return self.hold_until_s
        end_s = self.hold_until_s + AWAITED_JOB_FRACTION * self._job_cpu_s
        finish_times_s = [time_s for time_s in self._finish_times_s.values() if time_s <= end_s]
        overdue_at_s = max(finish_times_s, default=-math.inf) + OVERDUE_JOB_FRACTION * self._job_cpu_s
        due_s = min(overdue_at_s, self.hold_until_s + LATE_JOB_FRACTION * self._job_cpu_s)
        last_start_s = self.hold_until_s - self._job_cpu_s  # Of a job that could join the batch.
        return max(due_s, last_start_s, self._not_before_s)


class WaitingUpdates:
    """The updates that are in no batch."""

    def __init__(self) -> None:
        self.may_wait = True
        self._groups: dict[tuple[int, int, int], list[str]] = {}  # By (round_id, base_version, model_id).
        self._blocks: dict[int, set[int]] = {}  # By model id.
        self._sizes_bytes: dict[int, int] = {}  # By model id: of its largest update, once that is coded.

    def __len__(self) -> int:
        return sum(map(len, self._groups.values()))

    def add_update(
        self, round_id: int, base_version: int, sensor_id: str, blocks: bytes, model_id: int, size_bytes: int
    ) -> None:
        self._sizes_bytes[model_id] = max(self._sizes_bytes.get(model_id, 0), size_bytes)
        self._groups.setdefault((round_id, base_version, model_id), []).append(sensor_id)
        indexes = memoryview(blocks).cast("I")
        model_blocks = self._blocks.setdefault(model_id, set())
        model_blocks.update(indexes)
        self.may_wait &= len(model_blocks) < MAX_HELD_SLICE_COUNT * len(indexes)

    def build_upload_request(self) -> RequestUpload | None:
        """Return the request for the batches that these updates will form, unless all of them are small."""
        sizes_bytes = [size for size in self._sizes_bytes.values() if size >= MIN_ADMITTED_BYTES]
        if not sizes_bytes:
            return None
        round_id = max(round_id for round_id, _, _ in self._groups)
        return RequestUpload(round_id, sum(sizes_bytes), min(len(self), MAX_ITEMS_PER_REQUEST))

    def take_groups(self) -> Iterator[tuple[int, int, list[str]]]:
        """Remove all updates, and return the (round_id, base_version, sensor_ids) of each batch."""
        groups = self._groups
        self._groups = {}
        self._blocks = {}
        self._sizes_bytes = {}
        self.may_wait = True
        return (
            (round_id, base_version, sensor_ids[start : start + MAX_ITEMS_PER_REQUEST])
            for (round_id, base_version, _), sensor_ids in groups.items()
            for start in range(0, len(sensor_ids), MAX_ITEMS_PER_REQUEST)
        )

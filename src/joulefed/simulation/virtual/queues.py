"""The event queues of the virtual-time runner, which take and return arrays of events."""

import heapq
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.simulation.reporting.statistics import order_integers

# Of an interval. Without it, rounding could put the end of an interval in the next one.
TOLERANCE_FRACTION = 1e-6
BUCKET_COUNT = 32
MIN_COMPACTED_FRACTION = 0.125  # A pop of fewer events leaves tombstones instead of copying the others.


class Requests(NamedTuple):
    """Requests of sensors, each with the gateway that answers it."""

    sensors: Indexes
    gateways: Indexes
    asked_s: Floats

    def select_rows(self, rows: Indexes | slice) -> "Requests":
        return Requests(self.sensors[rows], self.gateways[rows], self.asked_s[rows])

    def filter_rows(self, is_kept: Mask) -> "Requests":
        if (count := np.count_nonzero(is_kept)) == len(is_kept):
            return self
        return self.select_rows(is_kept.nonzero()[0]) if count else NO_REQUESTS


NO_REQUESTS = Requests(np.empty(0, np.int64), np.empty(0, np.int64), np.empty(0))


class GatewayQueue:
    """Events that wait for the next report of their gateway."""

    def __init__(self) -> None:
        self._parts: list[Requests] = []

    def add_events(self, events: Requests) -> None:
        if len(events.sensors):
            self._parts.append(events)

    def get_events(self) -> Requests:
        if len(self._parts) > 1:
            self._parts = [Requests(*map(np.concatenate, zip(*self._parts, strict=True)))]
        return self._parts[0] if self._parts else NO_REQUESTS

    def take_events(self, is_selected: Mask, now_s: float) -> Requests:
        """Remove and return the events until `now_s` of the gateways in the mask `is_selected`."""
        if not len((events := self.get_events()).sensors):
            return events
        is_taken, self._parts = is_selected[events.gateways] & (events.asked_s <= now_s), []
        self.add_events(events.filter_rows(~is_taken))
        return events.filter_rows(is_taken)


class DueQueue:
    """Sensors that wait for one kind of event, each with the time at which it is due."""

    def __init__(self) -> None:
        self._chunks: list[tuple[float, Indexes, Floats]] = []  # Each begins with its earliest time.
        self.next_due_s = math.inf

    def push_events(self, sensors: Indexes, due_s: Floats) -> None:
        if len(sensors):
            earliest_s = due_s.item(due_s.argmin())
            self._chunks.append((earliest_s, sensors, due_s))
            self.next_due_s = min(self.next_due_s, earliest_s)

    def pop_due(self, now_s: float) -> tuple[Indexes, Floats]:
        """Remove and return the sensors that are due by `now_s`, with their times. There must be one."""
        chunks = [chunk[1:] for chunk in self._chunks if chunk[0] <= now_s]
        self._chunks = [chunk for chunk in self._chunks if chunk[0] > now_s]
        self.next_due_s = min([math.inf] + [chunk[0] for chunk in self._chunks])
        sensors, due_s = map(np.concatenate, zip(*chunks, strict=True))
        if len(due := (due_s <= now_s).nonzero()[0]) == len(sensors):
            return sensors, due_s
        events, due_s[due] = (sensors[due], due_s[due]), np.inf
        if len(due) >= MIN_COMPACTED_FRACTION * len(sensors):
            waiting = (due_s < np.inf).nonzero()[0]
            sensors, due_s = sensors[waiting], due_s[waiting]
        self.push_events(sensors, due_s)
        return events


@dataclass(frozen=True, slots=True)
class BatchIntervals:
    """Gateways send at the end of each interval. Interval 1 begins at `opened_s`."""

    opened_s: float
    interval_s: float
    end_s: float

    def find_numbers(self, times_s: Floats) -> Floats:
        """Return the number of the interval of each of `times_s`."""
        return np.maximum(np.ceil((times_s - self.opened_s) / self.interval_s - TOLERANCE_FRACTION), 1)

    def find_ends(self, times_s: Floats) -> Floats:
        return self.opened_s + self.find_numbers(times_s) * self.interval_s

    def find_end(self, time_s: float) -> float:
        """Return the end of the interval of `time_s`, which is after `opened_s`; at most `end_s`."""
        number = math.ceil((min(time_s, self.end_s) - self.opened_s) / self.interval_s - TOLERANCE_FRACTION)
        return (
            self.end_s if time_s >= self.end_s else min(self.opened_s + number * self.interval_s, self.end_s)
        )


class BatchQueue:
    """Sensors that wait for the end of an interval. Unlike a DueQueue, it is cheap to pop in every one."""

    def __init__(self, intervals: BatchIntervals) -> None:
        self._intervals = intervals
        self._buckets: dict[float, list[Indexes]] = {}
        self._ends_s = [math.inf]  # A heap of the keys of `_buckets`.
        self._unsorted = DueQueue()  # The events that have no bucket yet, by the end of their interval.
        self.next_due_s = math.inf

    def push_events(self, sensors: Indexes, due_s: Floats) -> None:
        self._unsorted.push_events(sensors, self._intervals.find_ends(due_s))
        self.next_due_s = min(self.next_due_s, self._unsorted.next_due_s)

    def pop_due(self, now_s: float) -> Indexes:
        """Remove and return the sensors whose interval has ended by `now_s`. There must be one."""
        if self._unsorted.next_due_s <= now_s:
            self._fill_buckets(now_s + BUCKET_COUNT * self._intervals.interval_s)
        chunks = []
        while self._ends_s[0] <= now_s:
            chunks += self._buckets.pop(heapq.heappop(self._ends_s))
        self.next_due_s = min(self._ends_s[0], self._unsorted.next_due_s)
        return np.concatenate(chunks) if len(chunks) > 1 else chunks[0]

    def _fill_buckets(self, until_s: float) -> None:
        sensors, ends_s = self._unsorted.pop_due(until_s)
        order = order_integers(self._intervals.find_numbers(ends_s))
        sensors, ends_s = sensors[order], ends_s[order]
        starts = [0, *(1 + (ends_s[1:] != ends_s[:-1]).nonzero()[0]).tolist()]
        for end_s, start, stop in zip(ends_s[starts].tolist(), starts, [*starts[1:], None], strict=True):
            if end_s not in self._buckets:
                self._buckets[end_s] = []
                heapq.heappush(self._ends_s, end_s)
            self._buckets[end_s].append(sensors[start:stop])

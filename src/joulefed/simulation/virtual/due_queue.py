"""The event queue of the virtual-time runner, which handles one batching interval's events at once."""

import math

import numpy as np

from joulefed.planner.types import Floats, Indexes

MAX_UNSORTED_COUNT = 2048
_NO_EVENTS = np.zeros(0, dtype=np.int64), np.zeros(0)


class DueQueue:
    """Sensors that wait for one kind of event, each with the time at which it is due.

    Most events are in a sorted run, so that a pop scans only those that were pushed recently.
    """

    def __init__(self) -> None:
        self._sorted: tuple[Indexes, Floats] = _NO_EVENTS
        self._unsorted: list[tuple[Indexes, Floats]] = []
        self.next_due_s = math.inf

    def push_events(self, sensors: Indexes, due_s: Floats) -> None:
        if len(sensors):
            self._unsorted.append((sensors, due_s))
            self.next_due_s = min(self.next_due_s, due_s.item(due_s.argmin()))

    def pop_due(self, now_s: float) -> tuple[Indexes, Floats]:
        """Remove and return the sensors that are due by `now_s`, with their times."""
        sensors, due_s = self._sorted
        if sum(len(chunk) for chunk, _ in self._unsorted) > MAX_UNSORTED_COUNT:
            sensors, due_s = self._take_unsorted(sensors, due_s)
            order = due_s.argsort(kind="stable")
            sensors, due_s = sensors[order], due_s[order]
        count = due_s.searchsorted(now_s, side="right")
        self._sorted = sensors[count:], due_s[count:]
        self.next_due_s = due_s.item(count) if count < len(due_s) else math.inf
        sensors, due_s = self._take_unsorted(sensors[:count], due_s[:count])
        due, waiting = (due_s <= now_s).nonzero()[0], (due_s > now_s).nonzero()[0]
        self.push_events(sensors[waiting], due_s[waiting])
        return sensors[due], due_s[due]

    def _take_unsorted(self, sensors: Indexes, due_s: Floats) -> tuple[Indexes, Floats]:
        """Remove the unsorted events, and return them after the given ones."""
        sensor_chunks, time_chunks = zip((sensors, due_s), *self._unsorted, strict=True)
        self._unsorted = []
        return np.concatenate(sensor_chunks), np.concatenate(time_chunks)

"""The event queue of the virtual-time runner, which handles one batching interval's events at once."""

import math

import numpy as np

from joulefed.planner.types import Floats, Indexes


class DueQueue:
    """Sensors that wait for one kind of event, each with the time at which it is due."""

    def __init__(self) -> None:
        self._sensors: Indexes = np.zeros(0, dtype=np.int64)
        self._due_s: Floats = np.zeros(0)
        self.next_due_s = math.inf

    def push_events(self, sensors: Indexes, due_s: Floats) -> None:
        if len(sensors):
            self._sensors = np.concatenate((self._sensors, sensors))
            self._due_s = np.concatenate((self._due_s, due_s))
            self.next_due_s = min(self.next_due_s, float(due_s.min()))

    def pop_due(self, now_s: float) -> tuple[Indexes, Floats]:
        """Remove and return the sensors that are due by `now_s`, with their times."""
        is_due = self._due_s <= now_s
        due = self._sensors[is_due], self._due_s[is_due]
        is_waiting = ~is_due
        self._sensors, self._due_s = self._sensors[is_waiting], self._due_s[is_waiting]
        self.next_due_s = float(self._due_s.min(initial=math.inf))
        return due

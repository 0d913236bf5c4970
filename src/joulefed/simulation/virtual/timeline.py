"""The event queue of the virtual-time runner."""

import math
from collections.abc import Iterator
from heapq import heappop, heappush
from itertools import count

# A generator that yields the time at which it is to be resumed.
Process = Iterator[float]


class Timeline:
    """Runs processes in order of time, and in order of scheduling at equal times."""

    def __init__(self, now_s: float) -> None:
        self.now_s = now_s
        self._sequence = count()
        self._heap: list[tuple[float, int, Process]] = []

    def start_process(self, time_s: float, process: Process) -> None:
        heappush(self._heap, (time_s, next(self._sequence), process))

    def get_next_time(self) -> float:
        return self._heap[0][0] if self._heap else math.inf

    def run_until(self, end_s: float) -> None:
        heap, sequence = self._heap, self._sequence
        while heap and heap[0][0] <= end_s:
            self.now_s, _, process = heappop(heap)
            if (resume_s := next(process, None)) is not None:
                heappush(heap, (resume_s, next(sequence), process))
        self.now_s = end_s

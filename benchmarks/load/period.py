"""The replicas' CPU time over a whole period, by phase and by cause."""

import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import NamedTuple

from load.profiles import Profile
from load.resources import ReplicaSamples


class Phase(NamedTuple):
    start_s: float
    end_s: float
    profile: Profile | None


class PeriodMeter:
    """Divides the measured time into phases. The phase `idle` stands for the rest of the period."""

    def __init__(
        self,
        monitors: Mapping[str, ReplicaSamples],
        list_worker_ids: Callable[[], list[int]],
        profile_directory: Path | None,
    ) -> None:
        self.phases: dict[str, Phase] = {}
        self._monitors = monitors
        self._list_worker_ids = list_worker_ids
        self._profile_directory = profile_directory

    @contextmanager
    def measure_phase(self, name: str) -> Iterator[None]:
        start_s, directory = time.monotonic(), self._profile_directory
        profile = directory and Profile(self._list_worker_ids(), directory / name)
        try:
            yield
        finally:
            if profile:
                profile.stop_sampling()
        self.phases[name] = Phase(start_s, time.monotonic(), profile)

    def sum_cpu_times(self, start_s: float, end_s: float, excluded_replicas: Collection[str] = ()) -> Counter:
        """Return the replicas' CPU seconds between two monotonic times, by component."""
        cpu_times_s: Counter[str] = Counter()
        for name, monitor in self._monitors.items():
            if name not in excluded_replicas:
                cpu_times_s.update(monitor.measure_cpu_times(start_s, end_s))
        return cpu_times_s

    def summarize_period(self, period_s: float) -> dict:
        """Without the phase `idle`, the result has no figures of the whole period."""
        by_phase = {name: self._attribute_cpu_time(phase) for name, phase in self.phases.items()}
        figures: dict = {"cpu_s_by_phase": {name: _sort_causes(item) for name, item in by_phase.items()}}
        if idle := self.phases.get("idle"):
            idle_s, idle_cpu_times_s = idle.end_s - idle.start_s, by_phase.pop("idle")
            remaining_s = period_s - (idle.start_s - min(phase.start_s for phase in self.phases.values()))
            scaled = {cause: cpu_s * remaining_s / idle_s for cause, cpu_s in idle_cpu_times_s.items()}
            total = sum(by_phase.values(), Counter(scaled))
            figures |= {
                "idle_core_count": idle_cpu_times_s.total() / idle_s,
                "period_cpu_s": total.total(),
                "period_cpu_s_by_cause": _sort_causes(total),
            }
        return figures

    def _attribute_cpu_time(self, phase: Phase) -> Counter:
        cpu_times_s = self.sum_cpu_times(phase.start_s, phase.end_s)
        if phase.profile:
            loop_cpu_s = cpu_times_s.pop("event_loops", 0.0)
            for cause, fraction in phase.profile.compute_fractions().items():
                cpu_times_s[cause] = fraction * loop_cpu_s
        return cpu_times_s


def _sort_causes(cpu_times_s: Counter) -> dict[str, float]:
    return {cause: round(cpu_s, 2) for cause, cpu_s in cpu_times_s.most_common()}

"""A scenario's events as step functions of farm and time. Time 0 is the opening of round 0."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.simulation.world.sampling import Sampler
from joulefed.simulation.world.scenario import EventKind, Scenario


@dataclass(frozen=True, slots=True)
class ScheduledEvent:
    kind: EventKind
    value: float  # 0 for an outage, which makes it a scale.
    start_s: float
    end_s: float
    is_affected: Mask  # By farm.


class StepFunction:
    """A value per farm that changes only where an event starts or ends."""

    def __init__(
        self, events: Sequence[ScheduledEvent], farm_count: int, default: float | None = None
    ) -> None:
        """Without a `default`, `events` are scales that multiply. With one, the last event wins."""
        self.change_times_s = sorted(
            {time_s for event in events for time_s in (event.start_s, event.end_s)} - {math.inf}
        )
        self._times_s = np.array(self.change_times_s)
        self._values: Floats = np.full(
            (len(self._times_s) + 1, farm_count), 1.0 if default is None else float(default)
        )
        for event in events:
            steps = 1 + np.flatnonzero((event.start_s <= self._times_s) & (self._times_s < event.end_s))
            cells = np.ix_(steps, np.flatnonzero(event.is_affected))
            self._values[cells] = self._values[cells] * event.value if default is None else event.value

    def get_value(self, farm: int, time_s: float) -> float:
        return self._values.item(bisect_right(self.change_times_s, time_s), farm)

    def get_values(self, farms: Indexes, times_s: Floats | float) -> Floats:
        return self._values[self._times_s.searchsorted(times_s, side="right"), farms]

    def find_finish_time(self, farm: int, start_s: float, duration_s: float) -> float:
        """Return when work of `duration_s` at scale 1 ends if it starts at `start_s`; infinity if never."""
        times_s = self.change_times_s
        for step in range(bisect_right(times_s, start_s), len(times_s) + 1):
            scale = self._values.item(step, farm)
            end_s = times_s[step] if step < len(times_s) else math.inf
            if scale > 0:
                if start_s + duration_s / scale <= end_s:
                    return start_s + duration_s / scale
                duration_s -= (end_s - start_s) * scale
            start_s = end_s
        return math.inf

    def find_finish_times(self, farms: Indexes, start_s: Floats, duration_s: Floats) -> Floats:
        """Return `find_finish_time` of each element."""
        finish_s = start_s + duration_s
        if self.change_times_s:
            has_change = self._times_s.searchsorted(start_s) != self._times_s.searchsorted(finish_s)
            for row in np.flatnonzero(has_change | (self.get_values(farms, start_s) != 1)).tolist():
                finish_s[row] = self.find_finish_time(
                    farms.item(row), start_s.item(row), duration_s.item(row)
                )
        return finish_s

    def has_changed(self, earlier_s: float, later_s: float) -> bool:
        return bisect_right(self.change_times_s, earlier_s) != bisect_right(self.change_times_s, later_s)

    def list_values(self, start_s: float = 0.0, end_s: float = math.inf) -> Floats:
        """Return the values (step_count, farm_count) of every step that overlaps [`start_s`, `end_s`)."""
        return self._values[
            bisect_right(self.change_times_s, start_s) : bisect_left(self.change_times_s, end_s) + 1
        ]

    def find_next_zero(self, farms: Indexes, start_s: float, end_s: float) -> Floats:
        """Return each farm's first time in [`start_s`, `end_s`) with the value 0; infinity if none."""
        result = np.full(len(farms), np.inf)
        for time_s in reversed([start_s, *self.list_changes(start_s, end_s)]):
            result[self.get_values(farms, time_s) == 0] = time_s
        return result

    def list_changes(self, start_s: float, end_s: float) -> list[float]:
        """Return the times strictly between `start_s` and `end_s` at which a value may change."""
        return [time_s for time_s in self.change_times_s if start_s < time_s < end_s]


class EventSchedule:
    """The effect of every event of `scenario` on `farm_count` farms."""

    def __init__(self, scenario: Scenario, farm_count: int) -> None:
        events = [_schedule_event(scenario, index, farm_count) for index in range(len(scenario.event))]

        def select_events(*kinds: EventKind) -> list[ScheduledEvent]:
            return [event for event in events if event.kind in kinds]

        outage = EventKind.GATEWAY_OUTAGE
        self.drains = select_events(EventKind.DRAIN)
        self.harvest_scale = StepFunction(select_events(EventKind.HARVEST_SCALE), farm_count)
        self.link_scale = StepFunction(select_events(EventKind.LINK_SCALE), farm_count)
        self.gateway_power = StepFunction(select_events(outage), farm_count)  # 1 while up, 0 while off.
        self.backhaul_scale = StepFunction(select_events(EventKind.BACKHAUL_SCALE, outage), farm_count)
        self.dropout_probability = StepFunction(
            select_events(EventKind.DROPOUT), farm_count, scenario.sensor.dropout_probability
        )
        self.capacity_override = StepFunction(select_events(EventKind.GATEWAY_CAPACITY), farm_count, -1)


def _schedule_event(scenario: Scenario, index: int, farm_count: int) -> ScheduledEvent:
    event = scenario.event[index]
    order = np.argsort(Sampler(scenario.seed, np.arange(farm_count)).draw_uniform(f"event/{index}"))
    is_affected = np.zeros(farm_count, dtype=np.bool_)
    # Rounding first keeps 0.07 * 100, which is 7.000000000000001, at 7 farms.
    is_affected[order[: math.ceil(round(event.farm_fraction * farm_count, 9))]] = True
    start_s = event.start_round * scenario.round.period_s + event.offset_s
    end_s = start_s + (event.duration_s or math.inf)
    return ScheduledEvent(event.kind, event.value or 0.0, start_s, end_s, is_affected)

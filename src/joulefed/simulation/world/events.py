"""A scenario's events as step functions of time. Time 0 is the opening of round 0."""

import math
from bisect import bisect_left, bisect_right
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import cast

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.protocol.sensor_timing import SecondsT
from joulefed.simulation.world.devices import Gateways
from joulefed.simulation.world.sampling import Sampler
from joulefed.simulation.world.scenario import EventKind, Scenario


@dataclass(frozen=True, slots=True)
class ScheduledEvent:
    kind: EventKind
    value: float  # 0 for an outage, which makes it a scale.
    start_s: float
    end_s: float
    is_affected: Mask  # By farm, or by gateway in the functions of gateways.
    gateway_index: int | None


class StepFunction:
    """One column of values per farm or gateway, which change only where an event starts or ends."""

    def __init__(
        self, events: Sequence[ScheduledEvent], column_count: int, default: float | None = None
    ) -> None:
        """Without a `default`, `events` are scales that multiply. With one, the last event wins."""
        self.change_times_s = sorted(
            {time_s for event in events for time_s in (event.start_s, event.end_s)} - {math.inf}
        )
        self._times_s = np.array(self.change_times_s)
        self._values: Floats = np.full(
            (len(self._times_s) + 1, column_count), 1.0 if default is None else float(default)
        )
        for event in events:
            steps = 1 + np.flatnonzero((event.start_s <= self._times_s) & (self._times_s < event.end_s))
            cells = np.ix_(steps, np.flatnonzero(event.is_affected))
            self._values[cells] = self._values[cells] * event.value if default is None else event.value

    def get_value(self, column: int, time_s: float) -> float:
        return self._values.item(bisect_right(self.change_times_s, time_s), column)

    def get_values(self, columns: Indexes, times_s: Floats | float) -> Floats:
        if not self.change_times_s:
            return self._values.take(columns)
        return self._values[self._times_s.searchsorted(times_s, side="right"), columns]

    def find_finish_time(self, column: int, start_s: float, duration_s: float) -> float:
        """Return when work of `duration_s` at scale 1 ends if it starts at `start_s`; infinity if never."""
        times_s = self.change_times_s
        for step in range(bisect_right(times_s, start_s), len(times_s) + 1):
            scale = self._values.item(step, column)
            end_s = times_s[step] if step < len(times_s) else math.inf
            if scale > 0:
                if start_s + duration_s / scale <= end_s:
                    return start_s + duration_s / scale
                duration_s -= (end_s - start_s) * scale
            start_s = end_s
        return math.inf

    def find_finish_times(self, columns: Indexes, start_s: Floats, duration_s: Floats) -> Floats:
        """Return `find_finish_time` of each element."""
        if not self.change_times_s:
            return start_s + duration_s
        with np.errstate(divide="ignore"):
            finish_s: Floats = start_s + duration_s / np.where(
                duration_s > 0, self.get_values(columns, start_s), 1
            )
        has_change = self._times_s.searchsorted(start_s) != self._times_s.searchsorted(finish_s)
        for row in has_change.nonzero()[0].tolist():
            finish_s[row] = self.find_finish_time(columns.item(row), start_s.item(row), duration_s.item(row))
        return finish_s

    def has_zero(self, start_s: float, end_s: float) -> bool:
        """Return whether any column has the value 0 in [`start_s`, `end_s`)."""
        return not self.list_values(start_s, end_s).all()

    def list_values(self, start_s: float = 0.0, end_s: float = math.inf) -> Floats:
        """Return the values (step_count, column_count) of every step that overlaps [`start_s`, `end_s`)."""
        return self._values[
            bisect_right(self.change_times_s, start_s) : bisect_left(self.change_times_s, end_s) + 1
        ]

    def find_next_zero(self, columns: Indexes, start_s: Floats | float, end_s: float) -> Floats:
        """Return each column's first time in [`start_s`, `end_s`) with the value 0; infinity if none."""
        result = np.full(len(columns), np.inf)
        if not self.change_times_s:
            return result
        for time_s in reversed(self.list_changes(np.min(start_s, initial=end_s), end_s)):
            result[(self.get_values(columns, time_s) == 0) & (start_s < time_s)] = time_s
        return np.where(self.get_values(columns, start_s) == 0, start_s, result)

    def list_changes(self, start_s: float, end_s: float) -> list[float]:
        """Return the times strictly between `start_s` and `end_s` at which a value may change."""
        return [time_s for time_s in self.change_times_s if start_s < time_s < end_s]


class EventSchedule:
    """The effect of every event of `scenario`. `gateway_power` and `backhaul_scale` are by gateway."""

    def __init__(self, scenario: Scenario, farm_count: int, gateways: Gateways) -> None:
        events = [schedule_event(scenario, index, farm_count) for index in range(len(scenario.event))]

        def select_events(*kinds: EventKind) -> list[ScheduledEvent]:
            return [event for event in events if event.kind in kinds]

        def build_gateway_function(*kinds: EventKind) -> StepFunction:
            selected = [_select_gateways(event, gateways) for event in select_events(*kinds)]
            return StepFunction(selected, len(gateways.ids))

        outage = EventKind.GATEWAY_OUTAGE
        self.drains = select_events(EventKind.DRAIN)
        self.harvest_scale = StepFunction(select_events(EventKind.HARVEST_SCALE), farm_count)
        self.link_scale = StepFunction(select_events(EventKind.LINK_SCALE), farm_count)
        self.gateway_power = build_gateway_function(outage)  # 1 while up, 0 while off.
        self.backhaul_scale = build_gateway_function(EventKind.BACKHAUL_SCALE, outage)
        self.dropout_probability = StepFunction(
            select_events(EventKind.DROPOUT), farm_count, scenario.sensor.dropout_probability
        )
        self.capacity_override = StepFunction(select_events(EventKind.GATEWAY_CAPACITY), farm_count, -1)
        self.coordinator_outages_s = sorted(
            (event.start_s, event.end_s) for event in select_events(EventKind.COORDINATOR_OUTAGE)
        )

    def find_coordinator_time(self, ready_s: SecondsT, duration_s: float = 0.0) -> SecondsT:
        """Return the first time from `ready_s` on at which the coordinator stays up for `duration_s`."""
        for start_s, end_s in self.coordinator_outages_s:
            is_interrupted = (start_s <= ready_s + duration_s) & (ready_s < end_s)
            ready_s = cast(SecondsT, np.where(is_interrupted, end_s, ready_s)[()])
        return ready_s


def schedule_event(scenario: Scenario, index: int, farm_count: int) -> ScheduledEvent:
    event = scenario.event[index]
    order = np.argsort(Sampler(scenario.seed, np.arange(farm_count)).draw_uniform(f"event/{index}"))
    is_affected = np.zeros(farm_count, dtype=np.bool_)
    fraction = 1.0 if event.farm_fraction is None else event.farm_fraction
    # Rounding first keeps 0.07 * 100, which is 7.000000000000001, at 7 farms.
    is_affected[order[: math.ceil(round(fraction * farm_count, 9))]] = True
    start_s = event.start_round * scenario.round.period_s + event.offset_s
    end_s = start_s + (event.duration_s or math.inf)
    return ScheduledEvent(event.kind, event.value or 0.0, start_s, end_s, is_affected, event.gateway_index)


def _select_gateways(event: ScheduledEvent, gateways: Gateways) -> ScheduledEvent:
    is_affected = event.is_affected[gateways.farm]
    if event.gateway_index is not None:
        is_affected &= gateways.slot == event.gateway_index
    return replace(event, is_affected=is_affected)

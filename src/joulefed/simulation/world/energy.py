"""The true stored energy of each sensor: harvest, idle use, drains, loads, brown-outs and stale gauges."""

from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from joulefed.planner.types import Floats, Indexes, Mask
from joulefed.simulation.world.model import World

NO_MEASUREMENT = -1  # A spare cell that is never read.


class Breakpoints:
    """The instants in one period at which a sensor is drained or measured, or its harvest changes.

    Each sensor's rows are a linked list in order of time. All lists end at one sentinel row, at infinity.
    """

    def __init__(self, world: World, round_index: int, measurements_s: list[Floats]) -> None:
        """`measurements_s` has the sensors' measurement times for each round from `round_index` on."""
        start_s, end_s = round_index * world.period_s, (round_index + 1) * world.period_s
        groups: list[tuple[ArrayLike, ...]] = [
            (*drains, NO_MEASUREMENT) for drains in world.draw_drains(round_index)
        ]
        for report_round, measured_s in enumerate(measurements_s, round_index):
            measured = np.flatnonzero((start_s <= measured_s) & (measured_s < end_s))
            first_cell = report_round % (len(measurements_s) + 1) * len(measured_s)
            groups.append((measured, measured_s[measured], 0.0, first_cell + measured))
        for time_s in world.list_harvest_changes(start_s, end_s):
            groups.append((world.all_sensors, time_s, 0.0, NO_MEASUREMENT))
        sensors, times_s, drain_j, cells = (
            np.concatenate(column)
            for column in zip(*(np.broadcast_arrays(*group) for group in groups), strict=True)
        )
        # Complex numbers compare lexicographically, and the stable sort only merges the sorted groups.
        order = (sensors + 1j * times_s).argsort(kind="stable")
        sensors, times_s, sentinel_row = sensors[order], times_s[order], len(order)
        self.time_s: Floats = np.append(times_s, np.inf)
        self.drain_j: Floats = drain_j[order]
        self.measurement_cell: Indexes = cells[order]  # In the ledger's flat arrays of measurements.
        self.net_w = world.get_net_power(sensors, times_s)
        is_first = np.diff(sensors, prepend=-1, append=-1) != 0
        self.next_row: Indexes = np.where(is_first[1:], sentinel_row, np.arange(1, sentinel_row + 1))
        self.first_row: Indexes = np.full(len(world.all_sensors), sentinel_row)
        first_rows = is_first[:-1].nonzero()[0]
        self.first_row[sensors[first_rows]] = first_rows


class EnergyLedger:
    """Each sensor's store, integrated exactly between breakpoints.

    Every sensor has its own time, which only moves forward; an earlier time in a call means "now". A time
    past the current period first brings all sensors to the period's end. `sensors` never has duplicates.
    """

    def __init__(self, world: World, has_gauges: bool = True) -> None:
        """Without `has_gauges` the ledger is faster, and has no reports."""
        self._world = world
        sensor_count = len(world.all_sensors)
        self.energy_j: Floats = world.sensors.initial_charge * world.sensors.storage_j
        self.is_live: Mask = self.energy_j > 0
        self.boot_count: Indexes = np.zeros(sensor_count, dtype=np.int64)
        # The caller sets this after advancing a sensor to the end of its job, whatever the outcome.
        self.last_job_round_id: Indexes = np.zeros(sensor_count, dtype=np.int64)
        self._time_s = np.zeros(sensor_count)
        # The measurement for round `r` is taken up to `lookahead_count - 1` periods earlier.
        self._lookahead_count = world.report_span_rounds if has_gauges else 0
        self.draw_report_times = lru_cache(self._lookahead_count + 1)(world.draw_report_times)
        self._measured_j = np.append(
            np.tile(self.energy_j, self._lookahead_count + 1), 0.0
        )  # A ring of rounds.
        self._measured_job_round_id = np.zeros(self._measured_j.shape, dtype=np.int64)
        self._load_period(0)

    def open_round(self, round_index: int) -> None:
        """Bring every sensor to the opening of the round, unless the ledger is already past it."""
        while self._round_index < round_index:
            self.advance_time(self._world.all_sensors, (self._round_index + 1) * self._world.period_s)
            self._load_period(self._round_index + 1)

    def get_report(self, sensors: Indexes, round_index: int) -> tuple[Floats, Indexes]:
        """Return the gauge reading and `last_job_round_id` of sensors that have reached their wake time."""
        cells = round_index % (self._lookahead_count + 1) * len(self.energy_j) + sensors
        reported_j = self._world.read_gauges(sensors, self._measured_j[cells], round_index)
        return reported_j, self._measured_job_round_id[cells]

    def advance_time(self, sensors: Indexes, until_s: Floats | float, load_w: Floats | float = 0.0) -> Floats:
        """Run `sensors` until `until_s` with `load_w` on top of idle use. The load ends at a brown-out.

        Return each sensor's first instant without power in the interval, or infinity.
        """
        until_s = np.maximum(self._time_s[sensors], until_s)
        lost_s, off = np.full(len(sensors), np.inf), self._find_off_rows(sensors)
        lost_s[off] = self._time_s[sensors[off]]
        while until_s.max(initial=0) > (period_end_s := (self._round_index + 1) * self._world.period_s):
            self._advance_in_period(sensors, np.minimum(until_s, period_end_s), load_w, lost_s)
            self.open_round(self._round_index + 1)
            until_s = np.maximum(until_s, period_end_s)
        self._advance_in_period(sensors, until_s, load_w, lost_s)
        return lost_s

    def consume_energy(
        self,
        sensors: Indexes,
        start_s: Floats | float,
        duration_s: Floats | float = 0.0,
        power_w: Floats | float = 0.0,
        message_j: Floats | float = 0.0,
    ) -> tuple[Floats, Floats]:
        """Sleep until `start_s`, spend `message_j` at once, then draw `power_w` for `duration_s`.

        Return the joules spent, and the time of a brown-out (infinity if none), after which none are.
        """
        lost_s = self.advance_time(sensors, start_s)
        start_s = self._time_s[sensors]
        spent_j: Floats = np.minimum(self.energy_j[sensors], message_j) * np.isinf(lost_s)
        self._remove_energy(sensors, spent_j)
        np.minimum(lost_s, start_s, out=lost_s, where=~self.is_live[sensors])
        if np.count_nonzero(duration_s):
            lost_s = np.minimum(
                lost_s, self.advance_time(sensors, start_s + duration_s, power_w * np.isinf(lost_s))
            )
            spent_j += power_w * np.minimum(np.maximum(lost_s - start_s, 0), duration_s)
        return spent_j, lost_s

    def _load_period(self, round_index: int) -> None:
        self._round_index = round_index
        report_rounds = range(round_index, round_index + self._lookahead_count)
        measurements_s = [self.draw_report_times(index).measured_s for index in report_rounds]
        self._breakpoints = Breakpoints(self._world, round_index, measurements_s)
        self._next_row = self._breakpoints.first_row
        self._net_w = self._world.get_net_power(self._world.all_sensors, round_index * self._world.period_s)

    def _advance_in_period(
        self, sensors: Indexes, until_s: Floats, load_w: Floats | float, lost_s: Floats
    ) -> None:
        """Advance through the breakpoints up to `until_s`, and lower `lost_s` at each brown-out."""
        points, has_load = self._breakpoints, np.any(load_w > 0)
        due = (points.time_s[self._next_row[sensors]] <= until_s).nonzero()[0]
        while len(due):
            selected = sensors[due]
            rows = self._next_row[selected]
            times_s = points.time_s[rows]
            emptied, empty_s = self._integrate_power(
                selected, times_s, (load_w * np.isinf(lost_s))[due] if has_load else 0.0
            )
            np.minimum.at(lost_s, due[emptied], empty_s)
            self._apply_breakpoints(selected, rows)
            off = self._find_off_rows(selected)
            np.minimum.at(lost_s, due[off], times_s[off])
            due = due[(points.time_s[self._next_row[selected]] <= until_s[due]).nonzero()]
        emptied, empty_s = self._integrate_power(
            sensors, until_s, load_w * np.isinf(lost_s) if has_load else 0.0
        )
        np.minimum.at(lost_s, emptied, empty_s)

    def _apply_breakpoints(self, sensors: Indexes, rows: Indexes) -> None:
        points = self._breakpoints
        drained = (points.drain_j[rows] > 0).nonzero()[0]
        self._remove_energy(sensors[drained], points.drain_j[rows[drained]])
        self._net_w[sensors] = points.net_w[rows]
        self._next_row[sensors] = points.next_row[rows]
        cells = points.measurement_cell[rows]
        self._measured_j[cells] = self.energy_j[sensors]
        self._measured_job_round_id[cells] = self.last_job_round_id[sensors]

    def _integrate_power(
        self, sensors: Indexes, until_s: Floats, load_w: Floats | float
    ) -> tuple[Indexes, Floats]:
        """Apply constant powers until `until_s`. Return the rows whose storage became empty, and when."""
        start_s, start_j, power_w = (
            self._time_s[sensors],
            self.energy_j[sensors],
            self._net_w[sensors] - load_w,
        )
        end_j = start_j + power_w * (until_s - start_s)
        empty_s = start_s[emptied := (end_j < 0).nonzero()[0]]
        if len(emptied):
            empty_s -= start_j[emptied] / power_w[emptied]
            end_j[emptied] = np.maximum(self._net_w[sensors[emptied]] * (until_s[emptied] - empty_s), 0)
            self._power_off(sensors[emptied])
        self.energy_j[sensors] = np.minimum(end_j, self._world.sensors.storage_j[sensors], out=end_j)
        if len(off := self._find_off_rows(sensors)):
            reserve_j = self._world.scenario.round.reserve_j
            self.is_live[sensors[off]] = (end_j[off] >= reserve_j) & (end_j[off] > 0)
        self._time_s[sensors] = until_s
        return emptied, empty_s

    def _find_off_rows(self, sensors: Indexes) -> Indexes:
        return sensors[:0] if self.is_live.all() else (~self.is_live[sensors]).nonzero()[0]

    def _remove_energy(self, sensors: Indexes, energy_j: Floats) -> None:
        remaining_j = np.maximum(self.energy_j[sensors] - energy_j, 0)
        self.energy_j[sensors] = remaining_j
        if len(emptied := (remaining_j == 0).nonzero()[0]):
            self._power_off(sensors[emptied])

    def _power_off(self, sensors: Indexes) -> None:
        self.boot_count[sensors] += self.is_live[sensors]
        self.is_live[sensors] = False

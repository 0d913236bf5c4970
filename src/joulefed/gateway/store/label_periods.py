"""The table `label_periods` of `farm.sqlite`: the plot id under which each sensor has had each period.

A draw depends on the plot id, and a rename looks like a corrected `plot_id`. New draws would randomize a
renamed plot's results twice, and equal draws would reveal where two plots differ. So an observation has a
label only under the plot id that its sensors had first for that time. No observation's value is read here.

A sensor id here is a `SensorRecord.period_key`, so a new device with a retired id has its own periods.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from joulefed.csv_files.ids import normalize_id
from joulefed.learning.plausibility import Mask
from joulefed.learning.series import Times
from joulefed.protocol.fields import Counter

COLUMNS = "sensor_id, end_s, plot_id"
_NO_ID = ""


class Period(NamedTuple):
    """It starts after the `end_s` of the preceding one."""

    end_s: Counter
    plot_id: str  # Normalized, or _NO_ID if no plot has labels for it.


class LabelPeriods(msgspec.Struct):
    by_sensor: dict[str, list[Period]] = {}  # Oldest first.
    # By normalized plot id: the end of the periods that a changed `plot_id` has affected. It applies to a
    # plot whose sensors all are newer than the change.
    withheld_until_s: dict[str, Counter] = {}

    def add_periods(self, shared: "LabelPeriods") -> None:
        """Merge the periods of `shared`, which take precedence."""
        for sensor_id, periods in shared.by_sensor.items():
            self.by_sensor[sensor_id] = _join_periods([*periods, *self.by_sensor.get(sensor_id, ())])
        for key, end_s in shared.withheld_until_s.items():
            self._withhold_until(key, end_s)

    def record_former_plots(self, plot_ids: Mapping[str, str]) -> None:
        """Give each sensor id of `plot_ids` that has no period an empty one, which keeps its plot id."""
        for sensor_id, plot_id in plot_ids.items():
            self.by_sensor.setdefault(sensor_id, [Period(0, normalize_id(plot_id))])

    def extend_empty_periods(self, stored: "LabelPeriods", newest_times_s: Mapping[str, int]) -> None:
        """Add each unknown sensor id whose period in `stored` is empty, up to that plot's newest time."""
        for sensor_id, periods in stored.by_sensor.items():
            end_s, key = periods[-1]
            if end_s == 0 and key in newest_times_s:
                self.by_sensor.setdefault(sensor_id, [Period(newest_times_s[key], key)])

    def extend_periods(self, plot_ids: Mapping[str, str], newest_times_s: Mapping[str, int]) -> None:
        """Extend each sensor id of `plot_ids` to its plot's newest observation, keyed by normalized id."""
        groups = _group_sensors(plot_ids)
        for key, sensor_ids in groups.items():
            for end_s, other_key in self._list_periods(sensor_ids):
                if other_key != key:
                    self._withhold_until(key, end_s)
                    self._withhold_until(other_key, end_s)
        for key, sensor_ids in groups.items():
            periods = self._combine_periods(key, sensor_ids)
            if key in newest_times_s:
                periods.append(Period(newest_times_s[key], key))
            for sensor_id in sensor_ids if periods else ():
                self.by_sensor[sensor_id] = _join_periods([*self.by_sensor.get(sensor_id, ()), *periods])

    def get_plot_periods(self, plot_ids: Mapping[str, str]) -> dict[str, list[Period]]:
        """Return the periods by normalized plot id. `plot_ids` has the plot id of each enrolled sensor id."""
        return {key: self._combine_periods(key, items) for key, items in _group_sensors(plot_ids).items()}

    def _combine_periods(self, key: str, sensor_ids: Sequence[str]) -> list[Period]:
        """A period is of the plot `key` if one of `sensor_ids` has had it there."""
        timelines = {tuple(self.by_sensor.get(sensor_id, ())) for sensor_id in sensor_ids}
        periods = []
        for end_s in sorted({period.end_s for timeline in timelines for period in timeline}):
            keys = {
                next(period.plot_id for period in timeline if period.end_s >= end_s)
                for timeline in timelines
                if timeline and timeline[-1].end_s >= end_s
            }
            periods.append(Period(end_s, key if key in keys else max(keys)))
        if key in self.withheld_until_s:
            periods.append(Period(self.withheld_until_s[key], _NO_ID))
        return _join_periods(periods)

    def _list_periods(self, sensor_ids: Sequence[str]) -> set[Period]:
        return {period for sensor_id in sensor_ids for period in self.by_sensor.get(sensor_id, ())}

    def _withhold_until(self, key: str, end_s: int) -> None:
        if key != _NO_ID and end_s:
            self.withheld_until_s[key] = max(end_s, self.withheld_until_s.get(key, 0))


def find_withheld_rows(
    plot_periods: Mapping[str, Sequence[Period]], plot_id: str, times_s: Times, draw_times_s: Times
) -> Mask:
    """Return which observations of `plot_id` are in a period of another plot id."""
    periods = plot_periods.get(key := normalize_id(plot_id), ())
    indexes = np.searchsorted([period.end_s for period in periods], np.minimum(times_s, draw_times_s))
    is_withheld: Mask = np.array([*(period.plot_id != key for period in periods), False])[indexes]
    return is_withheld


def read_periods(connection: sqlite3.Connection) -> LabelPeriods:
    periods = LabelPeriods()
    for sensor_id, end_s, key in connection.execute(f"SELECT {COLUMNS} FROM label_periods ORDER BY end_s"):
        if sensor_id == _NO_ID:
            periods.withheld_until_s[key] = end_s
        else:
            periods.by_sensor.setdefault(sensor_id, []).append(Period(end_s, key))
    return periods


def update_periods(
    connection: sqlite3.Connection,
    plot_ids: Mapping[str, str],
    shared: LabelPeriods | None = None,
    fallback: LabelPeriods | None = None,
) -> None:
    """Store the periods of the present observations. `plot_ids` has the plot id of each enrolled sensor id.

    Call this after a change of either, and also before it, because earlier releases stored no periods.
    The periods of `shared` take precedence over the stored ones, and those over the ones of `fallback`.
    """
    newest_times_s: dict[str, int] = defaultdict(int)
    for plot_id, time_s in connection.execute(  # The later time covers an import in any time zone.
        "SELECT plot_id, MAX(MAX(time_s, IFNULL(local_time_s, 0))) FROM observations GROUP BY plot_id"
    ):
        key = normalize_id(plot_id)
        newest_times_s[key] = max(newest_times_s[key], time_s)
    periods, stored = LabelPeriods(), read_periods(connection)
    for source in (fallback, stored, shared):
        periods.add_periods(source or LabelPeriods())
    periods.extend_periods(plot_ids, newest_times_s)
    rows, stored_rows = _build_rows(periods), _build_rows(stored)
    connection.executemany(f"DELETE FROM label_periods WHERE ({COLUMNS}) = (?, ?, ?)", stored_rows - rows)
    connection.executemany("INSERT INTO label_periods VALUES (?, ?, ?)", rows - stored_rows)


def _build_rows(periods: LabelPeriods) -> set[tuple[str, int, str]]:
    rows = {(sensor_id, *period) for sensor_id, items in periods.by_sensor.items() for period in items}
    return rows | {(_NO_ID, end_s, key) for key, end_s in periods.withheld_until_s.items()}


def _group_sensors(plot_ids: Mapping[str, str]) -> dict[str, list[str]]:
    groups: dict[str, list[str]] = {}
    for sensor_id, plot_id in plot_ids.items():
        groups.setdefault(normalize_id(plot_id), []).append(sensor_id)
    return groups


def _join_periods(periods: Iterable[Period]) -> list[Period]:
    """Omit each period that the earlier ones cover, and merge adjacent ones of one plot id."""
    joined: list[Period] = []
    for period in periods:
        if joined and period.end_s <= joined[-1].end_s:
            continue
        if joined and period.plot_id == joined[-1].plot_id:
            joined.pop()
        joined.append(period)
    return joined

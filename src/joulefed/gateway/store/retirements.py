"""The table `retirements` of `farm.sqlite`: when each device left its plot (journal/sensor-placements.md).

A row that was written before the cluster had confirmed the clock also has the time of the id's newest stored
reading, and the boot clock. Neither depends on the system clock.

No import can recreate these rows, and `readings.sqlite` is ambiguous without them. So a file has a copy.
"""

import sqlite3
from collections import defaultdict
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from joulefed.csv_files.ids import normalize_id
from joulefed.gateway.store.database import inherit_directory_owner
from joulefed.gateway.store.readings import MAX_CLOCK_SKEW_S, read_newest_times
from joulefed.gateway.wall_clock import BootTime, WallClock, read_boot_time
from joulefed.runtime.fsync import replace_file
from joulefed.runtime.state_files import read_state_file

COPY_FILE_NAME = "retirements.json"
COLUMNS = "id, sensor_id, plot_id, time_s, newest_reading_s, boot_id, uptime_s"


class Retirement(NamedTuple):
    """The end of a device's enrollment on a plot."""

    plot_id: str
    time_s: int


class _Row(NamedTuple):
    id: int
    sensor_id: str
    plot_id: str
    time_s: int
    newest_reading_s: int | None  # None once `time_s` is final.
    boot_id: str
    uptime_s: float

    def estimate_time(self, clock: WallClock) -> int:
        """Return the later of the recorded time and the newest reading's, unless it is in the future."""
        if self.newest_reading_s is None:
            return self.time_s
        now_s = int(clock.get_unix_time())
        recorded_s = int(clock.convert_boot_time(BootTime(self.boot_id, self.uptime_s)) or self.time_s)
        times_s = [item for item in (recorded_s, self.newest_reading_s) if item <= now_s + MAX_CLOCK_SKEW_S]
        if clock.get_offset() is None:  # `now_s` may be too low.
            times_s.append(self.newest_reading_s)
        return max(times_s, default=now_s)


def record_retirements(
    connection: sqlite3.Connection, data_directory: Path, plot_ids: Mapping[str, str]
) -> None:
    """Record that each sensor id of `plot_ids` leaves its plot now."""
    clock = WallClock(data_directory)
    newest_times_s = (
        read_newest_times(data_directory, plot_ids) if plot_ids and clock.get_offset() is None else {}
    )
    now_s, boot_time = int(clock.get_unix_time()), read_boot_time()
    rows = [(key, plot_id, now_s, newest_times_s.get(key), *boot_time) for key, plot_id in plot_ids.items()]
    connection.executemany("INSERT INTO retirements VALUES (NULL, ?, ?, ?, ?, ?, ?)", rows)


def read_retirements(connection: sqlite3.Connection, clock: WallClock) -> dict[str, list[Retirement]]:
    retirements: dict[str, list[Retirement]] = {}
    for row in _read_rows(connection):
        earlier = retirements.setdefault(row.sensor_id, [])
        time_s = max([row.estimate_time(clock), *(item.time_s for item in earlier[-1:])])
        earlier.append(Retirement(row.plot_id, time_s))
    return retirements


def confirm_retirements(connection: sqlite3.Connection, clock: WallClock) -> bool:
    changes = [
        (row.estimate_time(clock), row.id) for row in _read_rows(connection, "newest_reading_s NOT NULL")
    ]
    for change in changes:
        connection.execute("UPDATE retirements SET time_s = ?, newest_reading_s = NULL WHERE id = ?", change)
    return bool(changes)


def rename_plots(
    connection: sqlite3.Connection, former: Mapping[str, str], present: Mapping[str, str]
) -> None:
    """Move the retirements of each plot whose sensors all have got one unused plot id.

    Both arguments have the plot id of each enrolled sensor id.
    """
    rows = _read_rows(connection)
    retired = {(row.sensor_id, normalize_id(row.plot_id)) for row in rows}
    used_keys = {*map(normalize_id, former.values()), *(key for _, key in retired)}
    successors: dict[str, set[str]] = defaultdict(set)
    for sensor_id, plot_id in former.items():
        # An id that was retired from this plot may have moved, and been imported from an outdated file.
        if (sensor_id, normalize_id(plot_id)) not in retired:
            successors[normalize_id(plot_id)].add(present[sensor_id])
    present_keys = set(map(normalize_id, present.values()))
    for row in rows:
        if (key := normalize_id(row.plot_id)) not in present_keys and len(successors[key]) == 1:
            (plot_id,) = successors[key]
            if normalize_id(plot_id) not in used_keys:
                connection.execute("UPDATE retirements SET plot_id = ? WHERE id = ?", (plot_id, row.id))


def write_copy(connection: sqlite3.Connection, data_directory: Path) -> None:
    """Copy the table to its file. `connection` must hold the write lock, which orders the writers."""
    path, rows = data_directory / COPY_FILE_NAME, _read_rows(connection)
    if rows and rows != read_state_file(path, list[_Row]):
        with suppress(OSError):  # A key's removal must not depend on the copy. The next import writes it.
            replace_file(path, msgspec.json.encode(rows))
            inherit_directory_owner(path)


def restore_copy(connection: sqlite3.Connection, data_directory: Path) -> None:
    """Fill an empty table from its file. No row is ever deleted, so such a table replaces a lost one."""
    if not _read_rows(connection):
        rows = read_state_file(data_directory / COPY_FILE_NAME, list[_Row]) or []
        connection.executemany("INSERT OR IGNORE INTO retirements VALUES (?, ?, ?, ?, ?, ?, ?)", rows)


def _read_rows(connection: sqlite3.Connection, condition: str = "TRUE") -> list[_Row]:
    rows = connection.execute(f"SELECT {COLUMNS} FROM retirements WHERE {condition} ORDER BY id")
    return list(map(_Row._make, rows))

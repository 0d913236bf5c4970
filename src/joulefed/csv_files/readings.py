"""CSV files of readings: a time, one column per channel of the trainer, and optionally `sensor_id`."""

from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from datetime import tzinfo
from functools import lru_cache
from pathlib import Path

import numpy as np

from joulefed.csv_files.channels import format_option, parse_channel
from joulefed.csv_files.dates import AmbiguousDateError, DateOrder
from joulefed.csv_files.header import MAX_HEADER_OFFSET, MissingColumnsError
from joulefed.csv_files.ids import normalize_id, resolve_spellings
from joulefed.csv_files.observations import select_farm_rows
from joulefed.csv_files.spreadsheet import Spreadsheet, read_spreadsheet
from joulefed.csv_files.times import (
    DATE_COLUMNS,
    TIME_COLUMNS,
    check_other_time_columns,
    find_time_column,
    parse_times,
)
from joulefed.errors import InputError
from joulefed.learning.field_mapping import FieldSource, parse_mappings
from joulefed.learning.plausibility import ChannelDeclarations, get_channel_ranges
from joulefed.learning.series import MAX_TIME_S, Readings, Times, merge_readings

MIN_DISTINCT_TIME_FRACTION = 0.9
_OTHER_TARGETS: dict[str, Sequence[str]] = {
    name: list(DateOrder) if name in DATE_COLUMNS else [] for name in ("sensor_id", *TIME_COLUMNS)
}
_DEVICE_COLUMNS = [
    f"{noun}{suffix}" for noun in ("device", "station", "node", "logger") for suffix in ("", "_id", "_name")
]


class NoKnownSensorError(InputError):
    """No row of the file belongs to one of `known_ids`."""


def load_readings(
    path: Path,
    trainer: ChannelDeclarations,
    default_sensor_id: str,
    mappings: Sequence[str] = (),
    *,
    known_ids: Iterable[str] = (),
    skip_unknown: bool = False,
    farm_id: str | None = None,
    require_single_farm: bool = False,
    latest_s: float = MAX_TIME_S,
    allow_skipped_times: bool = False,
    notes: list[str] | None = None,
    content: bytes | None = None,
    found_farm_ids: set[str] | None = None,
    time_zone: tzinfo | None = None,
) -> dict[str, Readings]:
    """Return each sensor's readings, with NaN for a missing value. `mappings` are those of `--column`.

    A file without a `sensor_id` column belongs to `default_sensor_id`. Ids take their spelling from
    `known_ids`, and `skip_unknown` leaves out the rows of other sensors. A row without a value is no reading.
    The normalized farm ids of the rows that `farm_id` selects are added to `found_farm_ids`.
    """
    sources = parse_mappings(mappings, trainer.channel_names, _OTHER_TARGETS)
    known_ids = set(known_ids)
    sheet = _read_sheet(path, trainer.channel_names, sources, known_ids, notes, content)
    sheet.keep_rows(select_farm_rows(sheet, farm_id))
    farm_ids = set(map(normalize_id, set(sheet.get_texts("farm_id")))) - {""}
    if found_farm_ids is not None:
        found_farm_ids.update(farm_ids)
    sensor_ids = _select_sensors(sheet, default_sensor_id, known_ids, skip_unknown)
    _check_farms(sheet, sensor_ids)
    if require_single_farm and len(farm_ids) > 1:
        raise InputError(
            f"{path}: has rows of farm_id={min(farm_ids)!r} and of {max(farm_ids)!r}: "
            "set farm_id in the sensor's configuration, or run `sensor import` again"
        )
    times_s = _parse_reading_times(sheet, sources, sensor_ids, latest_s, allow_skipped_times, time_zone)
    row_lists = defaultdict(list)
    for row in times_s.argsort(kind="stable").tolist():
        row_lists[sensor_ids[row]].append(row)
    sensor_rows = {sensor_id: np.array(rows) for sensor_id, rows in row_lists.items()}
    ranges = get_channel_ranges(trainer)
    channels = [
        parse_channel(
            sheet,
            name,
            sources.get(name, FieldSource(name)),
            ranges.get(index),
            times_s,
            sensor_rows.values(),
        )
        for index, name in enumerate(trainer.channel_names)
    ]
    values = np.stack(channels, axis=1, dtype=np.float32)
    has_value = np.asarray(np.isfinite(values).any(axis=1))
    if not has_value.any():
        raise InputError(f"{path}: no row has a value of {' or '.join(trainer.channel_names)}")
    if not has_value.all():
        sheet.add_note(f"skipped {(~has_value).sum()} row(s) without values")
    by_sensor = {
        sensor_id: Readings(times_s[filled_rows], values[filled_rows])
        for sensor_id, rows in sensor_rows.items()
        if len(filled_rows := rows[has_value[rows]])
    }
    _check_repeated_times(sheet, list(by_sensor.values()))
    return {sensor_id: merge_readings(readings) for sensor_id, readings in by_sensor.items()}


def load_sensor_readings(
    path: Path,
    trainer: ChannelDeclarations,
    sensor_id: str,
    mappings: Sequence[str] = (),
    farm_id: str | None = None,
    content: bytes | None = None,
    found_farm_ids: set[str] | None = None,
    time_zone: tzinfo | None = None,
) -> Readings:
    return load_readings(
        path,
        trainer,
        sensor_id,
        mappings,
        known_ids=[sensor_id],
        skip_unknown=True,
        farm_id=farm_id,
        require_single_farm=True,  # Otherwise the only rows with `sensor_id` may be of another farm.
        content=content,
        found_farm_ids=found_farm_ids,
        time_zone=time_zone,
    )[sensor_id]


def has_other_farms(path: Path, farm_id: str) -> bool:
    """Return True if `path` is a readable CSV file with a row of another farm than `farm_id`."""
    with suppress(OSError):
        if path.is_file():
            metadata = path.stat()
            farm_ids = _read_farm_ids(path, (metadata.st_mtime_ns, metadata.st_size))
            return not farm_ids <= {"", normalize_id(farm_id)}
    return False


@lru_cache(1)  # One file can serve all sensors of all farms.
def _read_farm_ids(path: Path, _file_version: tuple[int, int]) -> set[str]:
    with path.open("rb") as file:  # An import can have one file per sensor, and most lack the column.
        if b"farm" not in file.read(MAX_HEADER_OFFSET).lower():
            return set()
    with suppress(InputError):
        sheet = read_spreadsheet(path, ["farm_id"], list(_OTHER_TARGETS))
        return set(map(normalize_id, set(sheet.get_texts("farm_id"))))
    return set()


def _read_sheet(
    path: Path,
    channel_names: Sequence[str],
    sources: Mapping[str, FieldSource],
    known_ids: set[str],
    notes: list[str] | None,
    content: bytes | None,
) -> Spreadsheet:
    # A mapped column of dates takes precedence over those that the file names in the standard way.
    has_mapped_dates = not sources.keys().isdisjoint(("datetime", "date", "time", "day"))
    ignored = {"timestamp", "datetime"} - sources.keys() if has_mapped_dates else set()
    optional = [name for name in ("farm_id", *_OTHER_TARGETS, *_DEVICE_COLUMNS) if name not in ignored]
    names = {target: source.name for target, source in sources.items()}
    try:
        sheet = read_spreadsheet(path, channel_names, optional, sources=names, notes=notes, content=content)
        sheet.remove_unit_rows("sensor_id", known_ids)
        find_time_column(sheet)
    except MissingColumnsError as error:
        options = " ".join(
            f"--column '{column}=NAME{'[:UNIT]' if column in channel_names else ''}'"
            for column in error.columns
        )
        raise InputError(f"{error}: name the file's column with {options}") from error
    return sheet


def _select_sensors(
    sheet: Spreadsheet, default_id: str, known_ids: set[str], skip_unknown: bool
) -> list[str]:
    if "sensor_id" not in sheet:
        for column in _DEVICE_COLUMNS:
            if len(set(sheet.get_texts(column)) - {""}) > 1:
                option = f"sensor_id={sheet.header.cells[sheet.header.positions[column]]}"
                raise InputError(
                    f"{sheet.path}: several devices and no column sensor_id: pass --column {option!r}"
                )
        return [resolve_spellings([default_id], known_ids)[default_id]] * sheet.row_count
    sensor_ids = sheet.parse_ids("sensor_id", known_ids=known_ids)
    if not skip_unknown or not (unknown_ids := set(sensor_ids) - known_ids):
        return sensor_ids
    rows = [row for row, sensor_id in enumerate(sensor_ids) if sensor_id in known_ids]
    if not rows:
        expected = f"sensor_id={min(known_ids)!r}" if len(known_ids) == 1 else "the id of an enrolled sensor"
        raise NoKnownSensorError(f"{sheet.path}: no row has {expected}; the first has {sensor_ids[0]!r}")
    sheet.add_note(
        f"skipped {sheet.row_count - len(rows)} row(s) of {len(unknown_ids)} unenrolled sensor(s), "
        f"such as {min(unknown_ids)!r}"
    )
    sheet.keep_rows(rows)
    return [sensor_ids[row] for row in rows]


def _check_farms(sheet: Spreadsheet, sensor_ids: Sequence[str]) -> None:
    """Raise InputError if two farms use one of `sensor_ids`, since their rows would form one series."""
    if "farm_id" not in sheet:
        return
    farm_ids: dict[str, str] = {}
    for sensor_id, farm_id in dict.fromkeys(zip(sensor_ids, sheet.get_texts("farm_id"), strict=True)):
        if farm_id and normalize_id(farm_ids.setdefault(sensor_id, farm_id)) != normalize_id(farm_id):
            raise InputError(
                f"{sheet.path}: sensor_id={sensor_id!r} has rows of farm_id={farm_ids[sensor_id]!r} and of "
                f"{farm_id!r}: use a file with the rows of one farm"
            )


def _parse_reading_times(
    sheet: Spreadsheet,
    sources: Mapping[str, FieldSource],
    sensor_ids: Sequence[str],
    latest_s: float,
    allow_skipped_times: bool,
    time_zone: tzinfo | None,
) -> Times:
    column = find_time_column(sheet)
    unit = sources[column].unit if column in sources else None
    try:
        times_s = parse_times(
            sheet,
            column,
            date_order=DateOrder(unit) if unit else None,
            series_ids=sensor_ids,
            allow_skipped_times=allow_skipped_times,
            time_zone=time_zone,
        )
    except InputError as error:
        if isinstance(error.__cause__, AmbiguousDateError):
            raise InputError(f"{error}, or pass {format_option(sheet, column, 'ORDER')}") from error
        raise
    if column not in sources:
        remedy = "name the right column with --column 'timestamp=NAME' or --column 'date=NAME'"
        check_other_time_columns(sheet, column, remedy, allow_other_zone=True)
    sheet.check_cells(column, times_s <= latest_s, "is in the future: check the time zone and the clock")
    return times_s


def _check_repeated_times(sheet: Spreadsheet, series: list[Readings]) -> None:
    """Note a sensor's different readings at one time. Many of them mean that a column went unrecognized."""
    conflict_count, min_step_s = 0, MAX_TIME_S
    for times_s, values in series:
        steps_s, words = np.diff(times_s), values.view(np.uint32)
        conflict_count += int(((steps_s == 0) & (words[1:] != words[:-1]).any(axis=1)).sum())
        min_step_s = int(steps_s[steps_s > 0].min(initial=min_step_s))
    causes = ["sensor_id"] * ("sensor_id" not in sheet) + ["time"] * (min_step_s >= 23 * 3600)
    if causes and conflict_count > (1 - MIN_DISTINCT_TIME_FRACTION) * sheet.row_count:
        raise InputError(
            f"{sheet.path}: many rows have the same time, and the header {sheet.header.quote_cells()} has no "
            f"column {' or '.join(causes)} that separates them: name one with --column '{causes[0]}=NAME'"
        )
    if conflict_count:
        sheet.add_note(f"{conflict_count} row(s) were replaced by a later row of the same sensor and time")

"""CSV files of scouting results: `plot_id`, a time, `value`, and optionally `farm_id`."""

import math
from collections.abc import Collection
from datetime import tzinfo
from pathlib import Path
from typing import NamedTuple

from joulefed.csv_files.spreadsheet import Spreadsheet, read_spreadsheet
from joulefed.csv_files.times import TIME_COLUMNS, check_other_time_columns, find_time_column, parse_times
from joulefed.errors import InputError

INSPECTION_HOUR = 12  # For a date without a time of day.
MAX_FUTURE_S = 86400


class Observation(NamedTuple):
    plot_id: str
    time_s: int
    value: float
    # If the file states no zone: the time read as UTC, which is the same on every machine.
    local_time_s: int | None = None


def select_farm_rows(sheet: Spreadsheet, farm_id: str | None) -> list[int]:
    """Return the rows of `farm_id`, which are all rows if it is None or the file has no such column."""
    return list(range(sheet.row_count)) if farm_id is None else group_farm_rows(sheet, [farm_id])[farm_id]


def group_farm_rows(sheet: Spreadsheet, farm_ids: Collection[str]) -> dict[str, list[int]]:
    """Return the rows of each of `farm_ids` that has any. A file without the column is of one farm."""
    if "farm_id" not in sheet:
        if len(farm_ids) > 1:
            raise InputError(f"{sheet.path}: the header {sheet.header.quote_cells()} has no column farm_id")
        return {min(farm_ids): list(range(sheet.row_count))}
    groups: dict[str, list[int]] = {}
    for row, farm_id in enumerate(sheet.parse_ids("farm_id", known_ids=farm_ids)):
        groups.setdefault(farm_id, []).append(row)
    others = {farm_id: groups.pop(farm_id) for farm_id in list(groups) if farm_id not in farm_ids}
    if not groups:
        expected = f"gateway's farm_id={min(farm_ids)!r}" if len(farm_ids) == 1 else "farm_id of a gateway"
        raise InputError(f"{sheet.path}: no row has the {expected}; the first has {next(iter(others))!r}")
    if others:
        farms = "other farms" if len(farm_ids) == 1 else "farms without an enrolled gateway"
        sheet.add_note(f"skipped {sum(map(len, others.values()))} row(s) of {farms}, such as {min(others)!r}")
    return groups


def load_observations(
    path: Path,
    farm_id: str | None,
    value_range: tuple[float, float],
    now_s: float,
    known_plot_ids: Collection[str] = (),
    notes: list[str] | None = None,
    time_zone: tzinfo | None = None,
) -> list[Observation]:
    """Return the distinct observations of `farm_id`, or of the whole file if that is None."""
    sheet = read_spreadsheet(path, ("plot_id", "value"), ("farm_id", *TIME_COLUMNS), notes=notes)
    sheet.remove_unit_rows("plot_id", known_plot_ids)
    sheet.keep_rows(select_farm_rows(sheet, farm_id))
    plot_ids = sheet.parse_ids("plot_id", known_ids=known_plot_ids)
    time_column = find_time_column(sheet)
    local_times_s: list[int | None] = []
    times_s = parse_times(
        sheet, time_column, INSPECTION_HOUR, local_times_s=local_times_s, time_zone=time_zone
    )
    remedy = "rename the column that is not the time of the inspection"
    check_other_time_columns(sheet, time_column, remedy, allow_other_zone=False)
    sheet.check_cells(time_column, times_s <= now_s + MAX_FUTURE_S, "is in the future")
    values = sheet.parse_numbers("value", *value_range, default=math.nan, has_missing_markers=True).tolist()
    rows = [row for row, value in enumerate(values) if not math.isnan(value)]
    if not rows:
        raise InputError(f"{path}: no row has a number in the column value")
    if len(rows) < len(values):
        sheet.add_note(f"skipped {len(values) - len(rows)} row(s) without a value")
    distinct: dict[tuple[str, int], Observation] = {}
    for row in rows:
        observation = Observation(plot_ids[row], int(times_s[row]), values[row], local_times_s[row])
        first_value = distinct.setdefault(observation[:2], observation).value
        if first_value != values[row]:
            problem = (
                f"differs from {first_value:g} for the same plot and time: keep one row, or add times of day"
            )
            raise sheet.build_cell_error("value", row, problem)
    return list(distinct.values())

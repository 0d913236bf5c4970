"""Columns of dates and times, as loggers and spreadsheets write them."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Sequence
from contextlib import suppress
from datetime import UTC, datetime, time, timedelta, tzinfo
from functools import cache, lru_cache, partial
from itertools import groupby, pairwise

import numpy as np

from joulefed.csv_files.dates import DateOrder, find_date_orders, parse_date, parse_time_of_day
from joulefed.csv_files.header import AM_PM_MARKER, MissingColumnsError
from joulefed.csv_files.spreadsheet import MISSING_MARKER, Spreadsheet
from joulefed.csv_files.summer_time import describe_skipped_time, find_second_pass
from joulefed.csv_files.time_zones import ZoneStatement, format_standard_zone, load_local_zone, parse_zone
from joulefed.errors import InputError
from joulefed.learning.series import MAX_TIME_S, Times

DATE_COLUMNS = ("timestamp", "datetime", "date", "time")  # The first that a file has is read.
_DATE_PART_COLUMNS = ("year", "month", "day")
TIME_COLUMNS = (*DATE_COLUMNS, *_DATE_PART_COLUMNS, "hour", "minute", "time_zone", "am_pm")

_MAX_OFFSET_S = 14 * 3600
_UNIX_TIME = re.compile(r"(\d{9,10})(?:[.,]\d*)?|(\d{10})\d{3}")  # Seconds or milliseconds.
_COMPACT_TIME = re.compile(
    r"((?:19|20)\d\d(?:0[1-9]|1[0-2])(?:0[1-9]|[12]\d|3[01]))[T_: ]?([01]\d|2[0-4])(\d\d(?:\d\d)?)?([-+Z].*)?"
)
_TIME_OF_DAY = re.compile(r"[T\s_](\d{1,2}:\d\d.*)")
_TWELVE_HOUR_TIME = re.compile(r"(0?[1-9]|1[0-2]):[\d:.]+")  # Without AM, PM or a UTC offset.
_TWENTY_FOUR_HOUR_TIME = re.compile(r"(?:0?0|1[3-9]|2\d):")
_MIDNIGHT = re.compile(r"[T\s_](?:0?0:00[0:.]*|12:00[0:.]*\s?A\.?M\.?)$", re.IGNORECASE)
_MIN_HALF_DAY_SPAN_HOURS = 8
_MIN_SEQUENCE_LENGTH = 4  # Fewer hours can be evenly spaced by chance.
_MAX_SEQUENCE_STEP_HOURS = 3
_TWELVE_HOUR_REMEDY = "write the times as 14:00, or as 2:00 PM in one cell"


def find_time_column(sheet: Spreadsheet) -> str:
    """Return the column with the date, which is `day` if the year, month and day have a column each."""
    column = next((column for column in DATE_COLUMNS if column in sheet), None)
    if (
        column in (None, "time")
        and all(part in sheet for part in _DATE_PART_COLUMNS)
        and not _has_dates(sheet)
    ):
        return "day"
    if column is None:
        raise MissingColumnsError(
            f"{sheet.path}: the header {sheet.header.quote_cells()} has none of the columns "
            f"{', '.join(DATE_COLUMNS)}",
            DATE_COLUMNS[:1],
        )
    return column


def parse_times(
    sheet: Spreadsheet,
    column: str,
    default_hour: int = 0,
    default_s: int | None = None,
    *,
    date_order: DateOrder | None = None,
    series_ids: Sequence[str] | None = None,
    local_times_s: list[int | None] | None = None,
    allow_skipped_times: bool = False,
    time_zone: tzinfo | None = None,
    ignore_title: bool = False,
) -> Times:
    """Return `column` as Unix seconds. A date alone means `default_hour`, and an empty cell `default_s`.

    With `series_ids`, the order of a series' rows separates the two passes of a repeated local hour.
    `local_times_s` receives each row's cell read as UTC, or None if the machine's zone does not affect it.
    A time that the start of summer time skips is refused, unless `allow_skipped_times` is set.
    `time_zone` replaces the machine's zone, and applies whatever the file may say in free text.
    """
    cells = _join_columns(sheet, column)
    parts = _split_cells(set(cells))
    date_texts = {date_text for date_text, _ in parts.values()}
    orders = [date_order] if date_order else find_date_orders(date_texts, sheet.add_note)
    get_date, get_time_of_day = cache(partial(parse_date, orders=orders)), cache(parse_time_of_day)
    statement = ZoneStatement(_join_headings(sheet, column), () if ignore_title else sheet.header.title_rows)
    get_local_zone = cache(lambda: time_zone or _load_and_note_local_zone(sheet, statement))
    keys = list(zip(cells, _list_zones(sheet, column, statement), strict=True))
    if time_zone and statement.zone not in (None, time_zone):
        sheet.add_note(f"the file states the zone {statement.zone}, so --time-zone {time_zone} was not used")
    times_s: dict[tuple[str, tzinfo | None], int] = {}
    repeated_s: dict[tuple[str, tzinfo | None], int] = {}
    local_s: dict[tuple[str, tzinfo | None], int] = {}
    skipped: dict[tuple[str, tzinfo | None], datetime] = {}
    for key in dict.fromkeys(keys):
        (date_text, time_text), zone = parts[key[0]], key[1]
        try:
            if not date_text and default_s is not None:
                times_s[key] = default_s
            elif not time_text and (match := _UNIX_TIME.fullmatch(date_text)):
                times_s[key] = int(match[1] or match[2])
            else:
                time_of_day, carry = (
                    get_time_of_day(time_text) if time_text else (time(default_hour), timedelta())
                )
                day = get_date(date_text) + carry
                moment = datetime.combine(day, time_of_day, time_of_day.tzinfo or zone or get_local_zone())
                times_s[key] = int(moment.timestamp())
                if local_times_s is not None and not (time_of_day.tzinfo or zone):
                    local_s[key] = int(moment.replace(tzinfo=UTC).timestamp())
                if (folded_s := int(moment.replace(fold=1).timestamp())) > times_s[key]:
                    repeated_s[key] = folded_s
                elif folded_s < times_s[key] and time_text and not allow_skipped_times:
                    skipped[key] = moment
            if not 0 <= times_s[key] <= MAX_TIME_S:
                raise OverflowError
        except (ValueError, OverflowError) as error:
            problem = str(error) if isinstance(error, ValueError) else "is outside the years 1970 to 2105"
            raise sheet.build_cell_error(column, keys.index(key), problem) from error
    result = np.array([times_s[key] for key in keys], np.int64)
    for key, moment in skipped.items():
        if problem := describe_skipped_time(moment, times_s.values()):
            raise sheet.build_cell_error(column, keys.index(key), problem)
    if "am_pm" in sheet:
        _check_am_pm_column(sheet, [parts[cell][1] for cell in cells])
    if series_ids:
        _check_twelve_hour_clock(sheet, column, series_ids, (parts[cell] for cell in cells))
    if series_ids and repeated_s:
        shifts_s = np.array([repeated_s.get(key, times_s[key]) for key in keys]) - result
        rows = find_second_pass(result, shifts_s, series_ids, sheet.add_note)
        result[rows] += shifts_s[rows]
    if local_times_s is not None:
        local_times_s += map(local_s.get, keys)
    return result


def _check_am_pm_column(sheet: Spreadsheet, time_texts: Sequence[str]) -> None:
    """Refuse a time that the column `am_pm` puts into the other half of the day."""
    cells = sheet.get_texts("am_pm")
    markers = {cell: AM_PM_MARKER.match(cell) for cell in set(cells) if cell}
    if not re.search(r"p\W*m|merid", sheet.get_heading("am_pm"), re.IGNORECASE):
        # Under another heading, the cells can be quality flags or initials.
        has_other_codes = any(
            not (marker or MISSING_MARKER.fullmatch(cell)) for cell, marker in markers.items()
        )
        if has_other_codes or any(map(_TWENTY_FOUR_HOUR_TIME.match, time_texts)):
            return
    for row, (time_text, cell) in enumerate(zip(time_texts, cells, strict=True)):
        match = _TWELVE_HOUR_TIME.fullmatch(time_text)
        if (
            match
            and (marker := markers.get(cell))
            and marker[1].upper() == ("A" if match[1] == "12" else "P")
        ):
            problem = f"shows that {time_text!r} is of a 12-hour clock: {_TWELVE_HOUR_REMEDY}"
            raise sheet.build_cell_error("am_pm", row, problem)


def _check_twelve_hour_clock(
    sheet: Spreadsheet, column: str, series_ids: Sequence[str], parts: Iterable[tuple[str, str]]
) -> None:
    """Refuse a file that has only the hours 1 to 12, if a series has them as a 12-hour clock does."""
    rows_by_day: dict[tuple[str, str], list[tuple[int, tuple[str, ...]]]] = defaultdict(list)
    all_cells = zip(*map(sheet.get_texts, sheet.column_names), strict=True)
    for series_id, (date_text, time_text), cells in zip(series_ids, parts, all_cells, strict=True):
        if not (match := _TWELVE_HOUR_TIME.fullmatch(time_text)):
            return
        rows_by_day[series_id, date_text].append((int(match[1]), cells))
    full_day_counts: Counter[str] = Counter()
    for (series_id, date_text), rows in rows_by_day.items():
        hours, distinct_row_hours = (
            [hour for hour, _ in groupby(hour for hour, _ in items)] for items in (rows, dict.fromkeys(rows))
        )
        full_day_counts[series_id] += len(set(hours)) == 12
        if full_day_counts[series_id] > 1 or _has_rollover(hours):
            pattern = "a rollover at 12" if _has_rollover(hours) else "all of 1 to 12, like another date"
            raise InputError(
                f"{sheet.path}: the hours of {date_text!r} in the column {column} have {pattern}, and none "
                f"is above 12, as on a 12-hour clock: {_TWELVE_HOUR_REMEDY}"
            )
        if len(set(distinct_row_hours)) == len(distinct_row_hours):  # Only copies of rows repeat an hour.
            continue
        steps = {(later - earlier) % 12 for earlier, later in pairwise(hours)}
        has_short_steps = min(max(steps), 12 - min(steps)) <= _MAX_SEQUENCE_STEP_HOURS
        is_cyclic = len(steps) == 1 or has_short_steps or hours == 2 * hours[: len(hours) // 2]
        if is_cyclic and max(hours) - min(hours) >= _MIN_HALF_DAY_SPAN_HOURS:
            raise InputError(
                f"{sheet.path}: {date_text!r} in the column {column} has hours twice and none above 12, "
                f"as on a 12-hour clock: {_TWELVE_HOUR_REMEDY}"
            )


def _has_rollover(hours: list[int]) -> bool:
    """Return True if distinct `hours` are evenly spaced modulo 12, and are no morning in sorted order."""
    steps = {(later - earlier) % 12 for earlier, later in pairwise(hours)}
    if len(steps) != 1 or not _MIN_SEQUENCE_LENGTH <= len(hours) == len(set(hours)):
        return False
    step_hours, orders = min(*steps, 12 - min(steps)), [sorted(hours)]
    if max(hours) - min(hours) == step_hours * (len(hours) - 1):  # A morning without a gap, sorted as text.
        orders.append(sorted(hours, key="{}:".format))
    return step_hours <= _MAX_SEQUENCE_STEP_HOURS and hours not in orders and hours[::-1] not in orders


def check_other_time_columns(sheet: Spreadsheet, column: str, remedy: str, *, allow_other_zone: bool) -> None:
    """Refuse a file in which another column of dates disagrees with `column`.

    With `allow_other_zone`, the two can differ by a UTC offset, as can Unix seconds and a written time.
    """
    if column in ("timestamp", "datetime") and "time" in sheet:
        _check_ignored_time_column(sheet, column)
    others = [name for name in DATE_COLUMNS[:-1] if name in sheet] + ["time"] * _has_dates(sheet)
    others += ["day"] * all(part in sheet for part in _DATE_PART_COLUMNS)
    if not (others := [name for name in others if name != column]):
        return
    cells = _join_columns(sheet, column)
    parts = _split_cells(set(cells))
    for other in others:
        other_cells = _list_comparable_cells(sheet, other)
        other_parts = _split_cells(set(other_cells))
        for row, (cell, other_cell) in enumerate(zip(cells, other_cells, strict=True)):
            if other_cell and not any(
                abs(time_s - other_s) <= error_s + other_error_s + allow_other_zone * _MAX_OFFSET_S
                for time_s, error_s in _list_written_times(*parts[cell])
                for other_s, other_error_s in _list_written_times(*other_parts[other_cell], time_s)
            ):
                problem = f"differs from {cell[:80]!r} in the column {column}, so the time is ambiguous"
                raise sheet.build_cell_error(other, row, f"{problem}: {remedy}")
    sheet.add_note(f"the times were read from the column {column}, not {' or '.join(others)}")


def _check_ignored_time_column(sheet: Spreadsheet, column: str) -> None:
    """Refuse a file in which `column` has only dates, and the column `time` has the times of day."""
    parts = _split_cells({_MIDNIGHT.sub("", cell) for cell in set(sheet.get_texts(column))})
    if not any(time_text or _UNIX_TIME.fullmatch(date_text) for date_text, time_text in parts.values()):
        for row, cell in enumerate(sheet.get_texts("time")):
            if _TIME_OF_DAY.match(f" {cell}") and not _MIDNIGHT.match(f" {cell}"):
                problem = f"is a time of day, and the column {column} has none: rename that column to date"
                raise sheet.build_cell_error("time", row, problem)


def _list_comparable_cells(sheet: Spreadsheet, column: str) -> list[str]:
    """Return the times of a `column` that is not read, with an empty text for each row that states none."""
    try:
        cells = _join_columns(sheet, column)
    except InputError:  # Such as `morning` in the column time.
        cells = _join_date_parts(sheet, column)
    if column == "day":  # It may hold a weekday, or the day of the year. A month's name needs the year last.
        cells = [re.sub(r"^(\d+)-([A-Za-z]+)-(\d+)", r"\3-\2-\1", cell) for cell in cells]
        return [cell if _list_midnights(cell.partition(" ")[0]) else "" for cell in cells]
    return ["" if MISSING_MARKER.fullmatch(cell) else cell for cell in cells]


def _list_written_times(
    date_text: str, time_text: str, near_s: float | None = None
) -> list[tuple[float, float]]:
    """Return (seconds, uncertainty) for each order in which a cell is valid, with its zone left out.

    A date without a year is tried in the years around `near_s`.
    """
    if not time_text and (match := _UNIX_TIME.fullmatch(date_text)):
        return [(int(match[1] or match[2]), _MAX_OFFSET_S)]
    time_s = error_s = 86399 / 2
    if time_text:
        try:
            clock, carry = parse_time_of_day(time_text)
        except ValueError:
            return []
        # A spreadsheet writes a date alone as its midnight.
        if clock_s := carry.total_seconds() + 3600 * clock.hour + 60 * clock.minute:
            time_s, error_s = clock_s, 30
    midnights_s = _list_midnights(date_text)
    if not midnights_s and near_s is not None:
        year = 1970 + int(near_s / (365.25 * 86400))
        midnights_s = midnights_s.union(
            *(_list_midnights(f"{date_text} {year + shift}") for shift in (-1, 0, 1))
        )
    return [(midnight_s + time_s, error_s) for midnight_s in midnights_s]


@lru_cache(4096)
def _list_midnights(date_text: str) -> set[float]:
    times_s = set()
    for order in DateOrder:
        with suppress(ValueError):
            times_s.add(datetime.combine(parse_date(date_text, [order]), time(), UTC).timestamp())
    return times_s


def _has_dates(sheet: Spreadsheet) -> bool:
    """Return True if the column `time` holds more than times of day."""
    return any(re.search(r"\d{8}|\d[-/.]\w+[-/.]\d", cell) for cell in sheet.get_texts("time")[:1])


def _join_date_parts(sheet: Spreadsheet, column: str) -> list[str]:
    if column != "day":
        return sheet.get_texts(column)
    return list(map("-".join, zip(*map(sheet.get_texts, _DATE_PART_COLUMNS), strict=True)))


def _join_columns(sheet: Spreadsheet, column: str) -> list[str]:
    """Return each row's date, followed by the time of day if the column `time` or `hour` holds that."""
    cells = _join_date_parts(sheet, column)
    if column == "day":
        sheet.parse_numbers("year", 1970, 2105, is_integer=True)
    clock_column = next((name for name in ("time", "hour") if name in sheet), None)
    if column not in ("date", "day") or clock_column is None:
        return cells
    clocks = sheet.get_texts(clock_column)
    # A spreadsheet writes a date alone as its midnight.
    dates = {cell: _MIDNIGHT.sub("", cell) for cell in set(cells)}
    timed_cells = {cell for cell, date_text in dates.items() if _TIME_OF_DAY.search(date_text)}
    if clock_column == "hour" and timed_cells:
        return cells
    if all(len(clock) <= 2 for clock in clocks):
        minutes = sheet.parse_numbers("minute", 0, 59, default=0, is_integer=True).tolist()
        clocks = [clock and f"{clock}:{minute:02.0f}" for clock, minute in zip(clocks, minutes, strict=True)]
    elif all(clock.isdecimal() for clock in clocks):  # hhmm or hhmmss, which may lack leading zeros.
        width = 4 if max(map(len, clocks)) <= 4 else 6
        clocks = [":".join(re.findall("..?", clock.zfill(width))) for clock in clocks]
    sheet.parse_texts(clock_column, clocks, lambda clock: clock and parse_time_of_day(clock))
    pairs = list(zip(cells, clocks, strict=True))
    sheet.check_cells(
        column,
        np.array([not (clock and cell in timed_cells) for cell, clock in pairs]),
        f"has a time of day, and so has the column {clock_column}: remove one of them",
    )
    return [f"{dates[cell]} {clock}".strip() if clock else cell for cell, clock in pairs]


def _split_cells(cells: set[str]) -> dict[str, tuple[str, str]]:
    """Return the date and the time of day of each cell."""
    # Ten digits are YYYYMMDDhh only if all such cells are. As Unix seconds they would be after 2030.
    has_unix_seconds = any(
        len(cell) == 10 and cell.isdigit() and not _COMPACT_TIME.fullmatch(cell) for cell in cells
    )
    parts = {}
    for cell in cells:
        if not has_unix_seconds and (match := _COMPACT_TIME.fullmatch(cell)):
            parts[cell] = (match[1], f"{match[2]}{match[3] or '00'}{match[4] or ''}")
        else:
            date_text, time_text, *_ = *_TIME_OF_DAY.split(cell, maxsplit=1), ""
            parts[cell] = (date_text.rstrip(", "), time_text)
    return parts


def _list_zones(sheet: Spreadsheet, column: str, statement: ZoneStatement) -> list[tzinfo | None]:
    """Return the zone that the file states for each row, or None."""
    if "time_zone" in sheet and ZoneStatement(_join_headings(sheet, column), ()).zone is None:
        cells = sheet.get_texts("time_zone")
        return sheet.parse_texts(
            "time_zone", cells, lambda cell: parse_zone(cell) if cell else statement.zone
        )
    return [statement.zone] * sheet.row_count


def _join_headings(sheet: Spreadsheet, column: str) -> str:
    names = (column, "time", "hour") if column in ("date", "day") else (column,)
    return ", ".join(filter(None, map(sheet.get_heading, names)))


def _load_and_note_local_zone(sheet: Spreadsheet, statement: ZoneStatement) -> tzinfo | None:
    zone = load_local_zone()
    cells = [cell for cell in dict.fromkeys(sheet.get_texts("time_zone")) if cell and not parse_zone(cell)]
    statement.check_local_zone(zone, cells)
    name = zone or f"{datetime.now().astimezone():%Z, now %z}"
    note = f"times without a UTC offset were read as local time ({name}); pass --time-zone for another zone"
    if standard_zone := format_standard_zone(zone, datetime.now(UTC).year):
        note += f", such as {standard_zone} for a logger that ignores summer time"
    sheet.add_note(note)
    return zone

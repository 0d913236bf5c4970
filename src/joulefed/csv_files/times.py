"""Dates and times as loggers and spreadsheets write them. Without a UTC offset they are local time."""

import re
from contextlib import suppress
from datetime import date, datetime, time
from functools import cache

import numpy as np

from joulefed.csv_files.spreadsheet import Spreadsheet
from joulefed.errors import InputError
from joulefed.learning.series import MAX_TIME_S, Times

# The first that a file has is read. A `time` column beside `date` holds the time of day.
TIME_COLUMNS = ("timestamp", "datetime", "date", "time")

_UNIX_TIME = re.compile(r"(\d{9,10})(?:[.,]\d*)?")
_TIME_OF_DAY = re.compile(r"[T\s](\d{1,2}:\d\d.*)")
_YEAR_LAST = re.compile(r"(\d\d?)[-/](\d\d?)[-/](\d\d|\d{4})")
_DATE_FORMATS = ("%Y %m %d", "%d %b %Y", "%d %B %Y", "%d %b %y", "%b %d %Y", "%B %d %Y")
_DAY_FIRST_FORMATS = ("%d %m %Y", "%d %m %y")
_MONTH_FIRST_FORMATS = ("%m %d %Y", "%m %d %y")
_TIME_FORMATS = ("%H:%M", "%H:%M:%S", "%I:%M%p", "%I:%M:%S%p")


def find_time_column(sheet: Spreadsheet) -> str:
    for column in TIME_COLUMNS:
        if column in sheet:
            return column
    raise InputError(f"{sheet.path}: the header has none of the columns {', '.join(TIME_COLUMNS)}")


def parse_times(
    sheet: Spreadsheet, column: str, default_hour: int = 0, default_s: int | None = None
) -> Times:
    """Return `column` as Unix seconds. A date alone means `default_hour`, and an empty cell `default_s`."""
    cells = sheet.get_texts(column)
    if column == "date" and "time" in sheet:
        sheet.parse_cells("time", lambda cell: cell and _parse_time_of_day(cell))
        cells = [" ".join(pair).strip() for pair in zip(cells, sheet.get_texts("time"), strict=True)]
    parts = {cell: _TIME_OF_DAY.split(cell, maxsplit=1) for cell in dict.fromkeys(cells)}
    year_last_formats = _find_year_last_formats({texts[0] for texts in parts.values()})
    parse_date, parse_time_of_day = cache(_parse_date), cache(_parse_time_of_day)
    times_s: dict[str, int] = {}
    for cell, (date_text, *rest) in parts.items():
        try:
            if not cell and default_s is not None:
                times_s[cell] = default_s
            elif match := _UNIX_TIME.fullmatch(cell):
                times_s[cell] = int(match[1])
            else:
                time_of_day = parse_time_of_day(rest[0]) if rest else time(default_hour)
                moment = datetime.combine(parse_date(date_text, year_last_formats), time_of_day)
                times_s[cell] = int(moment.timestamp())
            if not 0 <= times_s[cell] <= MAX_TIME_S:
                raise ValueError("is outside the years 1970 to 2105")
        except ValueError as error:
            raise sheet.build_cell_error(column, cells.index(cell), str(error)) from error
    return np.array([times_s[cell] for cell in cells], np.int64)


def _find_year_last_formats(date_texts: set[str]) -> tuple[str, ...]:
    """Return the formats of a date like 01/02/2025 if the other dates prove one order, else none."""
    matches = [match for text in date_texts if (match := _YEAR_LAST.fullmatch(text.rstrip(", ")))]
    is_day_first, is_month_first = (any(int(match[group]) > 12 for match in matches) for group in (1, 2))
    if is_day_first == is_month_first:
        return ()
    return _DAY_FIRST_FORMATS if is_day_first else _MONTH_FIRST_FORMATS


def _parse_date(text: str, year_last_formats: tuple[str, ...]) -> date:
    text = text.rstrip(", ")
    formats = year_last_formats if _YEAR_LAST.fullmatch(text) else _DATE_FORMATS + _DAY_FIRST_FORMATS
    if not formats:
        raise ValueError("is ambiguous between day/month and month/day: write the dates as YYYY-MM-DD")
    for date_format in formats:
        with suppress(ValueError):
            return datetime.strptime(re.sub(r"[-/.,\s]+", " ", text), date_format).date()
    raise ValueError("is not a date such as 2025-06-30, 2025-06-30 14:00 or Unix seconds")


def _parse_time_of_day(text: str) -> time:
    text = "".join(text.replace("UTC", "Z").split())
    if ":" in text:
        with suppress(ValueError):
            return time.fromisoformat(text)
    for time_format in _TIME_FORMATS:
        with suppress(ValueError):
            return datetime.strptime(text, time_format).time()
    raise ValueError("has no valid time of day, such as 14:00, 14:00:30+02:00 or 2:00 PM")

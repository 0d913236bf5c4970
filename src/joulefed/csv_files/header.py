"""Finding the header row and the delimiter of a CSV file."""

import csv
import io
import re
from collections.abc import Collection, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from itertools import islice, zip_longest

from joulefed.csv_files.time_zones import UTC_OFFSET
from joulefed.errors import InputError

DELIMITERS = ",;\t|"
SPACES = " "  # The delimiter of aligned columns, in which a run of spaces counts as one.
MAX_HEADER_ROW_NUMBER = 100
MAX_HEADER_OFFSET = 2**18
MAX_QUOTED_HEADER_LENGTH = 1200
# A column under an alias is used only if none has the standard name.
COLUMN_ALIASES = {"sensor_id": "dev_eui"}
_AM_PM_HEADING = re.compile(r"|amorpm|meridiem|meridian")
_DATE_COLUMNS = ("timestamp", "datetime", "date", "year", "time")
_DATE = re.compile(r"\d[-/. ]\w+[-/. ]\d|^\d{8}|^(?:19|20)\d\d$|[A-Za-z]{3}\W\d\d?\W+\d\d")
_NUMBER = re.compile(r"[-+\N{MINUS SIGN}]?[.,]?\d[\d.,]*(?: ?%)?")
AM_PM_MARKER = re.compile(r"([AP])\.? ?(M\b|$)", re.IGNORECASE)


class MissingColumnsError(InputError):
    def __init__(self, message: str, columns: Sequence[str]) -> None:
        super().__init__(message)
        self.columns = columns


@dataclass(frozen=True, slots=True)
class Header:
    delimiter: str
    rows: list[list[str]]  # The file's rows up to and including the header.
    cells: list[str]  # The column names. In a header of two rows, each joins both.
    positions: dict[str, int]  # Of the known columns.
    height: int = 1  # The number of rows that `cells` joins.

    @property
    def title_rows(self) -> list[list[str]]:
        return self.rows[: -self.height]

    @property
    def row_number(self) -> int:
        return len(self.rows)

    @property
    def width(self) -> int:
        """The number of cells up to the last named one."""
        return max(position for position, cell in enumerate(self.cells) if cell.strip()) + 1

    @property
    def date_position(self) -> int:
        return next((self.positions[name] for name in _DATE_COLUMNS[:3] if name in self.positions), 0)

    @property
    def has_dates(self) -> bool:
        return not self.positions.keys().isdisjoint(_DATE_COLUMNS)

    def list_unknown_cells(self) -> list[str]:
        known = set(self.positions.values())
        return [cell for position, cell in enumerate(self.cells) if cell and position not in known]

    def is_data_row(self, row: Sequence[str]) -> bool:
        """Return True if `row` has a date where this header expects one, and a number in another column."""
        cells = {name: row[index].strip() for name, index in self.positions.items() if index < len(row)}
        date_name = next((name for name in _DATE_COLUMNS if name in self.positions), "")
        if not _DATE.search(cells.pop(date_name, "")):
            return False
        return any(map(_NUMBER.fullmatch, cells.values()))

    def quote_cells(self) -> str:
        delimiter = "," if self.delimiter.isspace() else self.delimiter
        return repr(delimiter.join(self.cells)[:MAX_QUOTED_HEADER_LENGTH])


def read_rows(text: str, delimiter: str, *, skipped_count: int | None = None) -> Iterator[list[str]]:
    """With `skipped_count`, omit that many rows, and raise csv.Error for a stray quote in the others."""
    file = io.StringIO(text, newline="")
    lines = (f"{line.strip()}\n" for line in file) if delimiter == SPACES else file
    create_reader = partial(csv.reader, lines, delimiter=delimiter, skipinitialspace=True)
    list(islice(create_reader(), skipped_count or 0))
    return create_reader(strict=skipped_count is not None)


def find_header(
    text: str, columns: Sequence[str], sources: Mapping[str, str], required: Collection[str] = ()
) -> Header:
    """Return the row, above the first data and under any delimiter, that names the most of `columns`.

    `sources` has the file's own name of some columns. Raise ValueError if the row has a column twice, or if
    data precedes every row with the `required` columns.
    """
    candidates = [Header(",", [[]], [], {})]
    for delimiter in DELIMITERS + SPACES:
        for rows, cells, height in _iterate_candidates(text[:MAX_HEADER_OFFSET], delimiter):
            candidates.append(
                Header(delimiter, rows.copy(), cells, match_columns(cells, columns, sources), height)
            )
    best = max(candidates, key=_rank_header)
    complete = [
        item for item in candidates if item.positions.keys() >= set(required) and _rank_header(item)[0]
    ]
    data_row_number = _find_data_above(best, complete, text[:MAX_HEADER_OFFSET])
    if data_row_number:
        earlier = [item for item in complete if item.row_number < data_row_number]
        if not earlier:
            raise ValueError(
                f"row {data_row_number} has data, but the header is in row {best.row_number}: "
                "put a header above that row, or remove the row"
            )
        best = max(earlier, key=_rank_header)
    keys = [_normalize_name(cell) for cell in best.cells]
    for column, position in best.positions.items():
        names = best.cells if best.cells[position] == sources.get(column) else keys
        if names.count(names[position]) > 1:
            raise ValueError(
                f"row {best.row_number}: the header has the column {sources.get(column, column)} twice"
            )
    if "am_pm" in columns and "am_pm" not in best.positions:
        _add_am_pm_column(best, text[:MAX_HEADER_OFFSET])
    return best


def _rank_header(header: Header) -> tuple[int, bool, int]:
    is_delimited = header.delimiter != SPACES
    # Any sentence splits at spaces, so there one known word is no evidence of a header.
    match_count = len(header.positions) if is_delimited or len(header.positions) > 1 else 0
    return match_count, is_delimited, sum(cell[:1].isalpha() for cell in header.rows[-1])


def _find_data_above(best: Header, complete: Sequence[Header], text: str) -> int | None:
    """Return the number of the first row above `best` that is data, under it or under an earlier header."""
    if not any(header is best for header in complete):
        return None
    numbers = []
    for header in complete:
        if header.row_number > best.row_number or header.has_dates != best.has_dates:
            continue
        with suppress(csv.Error):
            rows = islice(read_rows(text, header.delimiter), len(best.title_rows))
            for number, row in enumerate(rows, 1):
                is_below = number > header.row_number
                if header.has_dates:
                    is_data = (is_below or header is best) and (
                        header.is_data_row(row) or _is_numeric_row(row)
                    )
                else:  # Only its position between two headers tells such a row from a title.
                    is_header = (
                        header.positions.keys() == best.positions.keys() or not header.list_unknown_cells()
                    )
                    is_data = is_below and is_header and any(row) and not row[0].startswith("#")
                if is_data:
                    numbers.append(number)
                    break
    return min(numbers, default=None)


def _is_numeric_row(row: Sequence[str]) -> bool:
    """Return True if `row` has only a date and several numbers, in any order and under any delimiter."""
    cells = [cell.strip() for cell in re.split(f"[{DELIMITERS}]", ",".join(row))]
    others = [cell for cell in cells if cell and not _NUMBER.fullmatch(cell)]
    has_date = any(map(_DATE.search, others or cells))
    return has_date and len(others) <= 1 and len(list(filter(None, cells))) > 2


def _add_am_pm_column(header: Header, text: str) -> None:
    """Add the column after the time of day, if its heading or its first cells suggest `AM/PM`."""
    for name in ("minute", "hour", "time", "timestamp", "datetime"):
        if name in header.positions:
            position = header.positions[name] + 1
            has_heading = any(header.cells[position:]) and _AM_PM_HEADING.fullmatch(
                _normalize_name(header.cells[position])
            )
            is_unknown = position < len(header.cells) and position not in header.positions.values()
            if has_heading or (is_unknown and _has_am_pm_cell(header, text, position)):
                header.positions["am_pm"] = position
            return


def _has_am_pm_cell(header: Header, text: str, position: int) -> bool:
    rows = islice(read_rows(text, header.delimiter), header.row_number, 2 * MAX_HEADER_ROW_NUMBER)
    with suppress(csv.Error):
        matches = (AM_PM_MARKER.match(row[position]) for row in rows if position < len(row))
        return any(match and match[2] for match in matches)
    return False


def _iterate_candidates(text: str, delimiter: str) -> Iterator[tuple[list[list[str]], list[str], int]]:
    """Yield (rows so far, names, height) for each early row: alone, then joined with the row above."""
    rows: list[list[str]] = []
    lines = list(islice(io.StringIO(text, newline=""), MAX_HEADER_ROW_NUMBER))
    # Under the wrong delimiter, a row can exceed the csv module's limit on a field.
    with suppress(csv.Error):
        for index, row in enumerate(islice(read_rows(text, delimiter), MAX_HEADER_ROW_NUMBER)):
            rows.append(row)
            if delimiter == SPACES and any(other in lines[index] for other in DELIMITERS):
                continue
            yield rows, [cell.strip() for cell in row], 1
            if index > 0:
                above = _align_words(lines[index - 1], lines[index]) if delimiter == SPACES else rows[-2]
                pairs = zip_longest(above[: len(row)], row, fillvalue="")
                yield rows, [f"{upper.strip()} {lower.strip()}".strip() for upper, lower in pairs], 2


def _align_words(upper_line: str, line: str) -> list[str]:
    """Return, per word of `line`, the first word of `upper_line` that overlaps it horizontally."""
    upper_words = {
        index: word[0] for word in re.finditer(r"\S{1,64}", upper_line) for index in range(*word.span())
    }
    return [
        next((upper_words[index] for index in range(*word.span()) if index in upper_words), "")
        for word in re.finditer(r"\S+", line)
    ]


def match_columns(cells: Sequence[str], columns: Sequence[str], sources: Mapping[str, str]) -> dict[str, int]:
    positions = {_normalize_name(UTC_OFFSET.sub("", cell)): position for position, cell in enumerate(cells)}
    positions |= {_normalize_name(cell): position for position, cell in enumerate(cells)}
    positions.pop("", None)
    matches = {}
    for column in columns:
        names = [sources[column]] if column in sources else [COLUMN_ALIASES.get(column, column), column]
        for key in map(_normalize_name, names):
            if key in positions:
                matches[column] = positions[key]
    return matches | {column: cells.index(name) for column, name in sources.items() if name in cells}


def _normalize_name(name: str) -> str:
    """Return the same key for `energy_j`, `Energy (J)` and `ENERGY-J`, and for `x_percent` and `X (%)`."""
    key = "".join(filter(str.isalnum, name.casefold()))
    return key.removesuffix("percent") + "percent" if "%" in name else key

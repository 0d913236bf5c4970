"""The reader of CSV input. An error names the file, the row as a spreadsheet numbers it, and the column."""

import csv
import math
import re
from collections.abc import Callable, Iterable, Mapping, Sequence
from contextlib import suppress
from dataclasses import replace
from functools import partial
from itertools import islice
from operator import itemgetter
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from joulefed.csv_files.header import (
    COLUMN_ALIASES,
    SPACES,
    Header,
    MissingColumnsError,
    find_header,
    match_columns,
    read_rows,
)
from joulefed.csv_files.ids import normalize_eui, normalize_id, resolve_spellings
from joulefed.csv_files.numbers import AMBIGUOUS_NUMBER, find_decimal_marks, parse_number
from joulefed.errors import InputError
from joulefed.protocol.fields import MAX_QUANTITY

MAX_FILE_BYTES = 128 * 2**20
MAX_ROW_COUNT = 2_000_000
MAX_ID_LENGTH = 64
MAX_UNIT_ROW_COUNT = 3
MISSING_MARKER = re.compile(
    r"-?nan|n\.?a\.?|#?n/a|null|none|missing|no ?data|mm?|[-\u2013\u2014.*?/]+", re.IGNORECASE
)
# What a spreadsheet leaves of a long numeric id, such as 7.03457E+15.
ROUNDED_ID = re.compile(r"^\d(?:[.,]\d+)?E\+\d{2,3}$", re.MULTILINE | re.IGNORECASE)
_NUMBER_OR_DATE = re.compile(
    r"[-+.,]?\d|(?:\w+,? )?(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\W+\d", re.IGNORECASE
)
# In a row's text: an unquoted decimal comma, and a comma between two words.
_SPLIT_NUMBER = re.compile(r"(?:^|,)[-+\N{MINUS SIGN}]?\d+,\d+ ?%?(?:,|$)")
_SPLIT_TEXT = re.compile(r"(?:^|,)[^\W\d][^,]*,[^\W\d]")
_RULER_CHARACTERS = "-=_+ "
ValueT = TypeVar("ValueT")


class Spreadsheet:
    """The known columns of a file, as stripped text. `row` arguments are indexes into these columns."""

    def __init__(
        self,
        path: Path,
        header: Header,
        columns: dict[str, list[str]],
        row_numbers: list[int],
        notes: list[str],
    ) -> None:
        self.path = path
        self.header = header
        self.column_names = list(columns)
        self._columns = columns
        self._row_numbers = row_numbers
        self._notes = notes
        self._unit_cells: dict[str, list[str]] = {}

    @property
    def row_count(self) -> int:
        return len(self._row_numbers)

    def __contains__(self, column: str) -> bool:
        return column in self._columns

    def get_texts(self, column: str) -> list[str]:
        """Return the cells of `column`, which are all empty if the file lacks it."""
        return self._columns.get(column) or [""] * self.row_count

    def get_heading(self, column: str) -> str:
        """Return the file's name of `column`, followed by its cells in the rows of units."""
        name = self.header.cells[self.header.positions[column]] if column in self else ""
        return " ".join((name, *self._unit_cells.get(column, ()))).strip()

    def add_note(self, text: str) -> None:
        """Tell the user what was skipped or assumed."""
        self._notes.append(f"{self.path}: {text}")

    def keep_rows(self, rows: Sequence[int]) -> None:
        if len(rows) < self.row_count:
            self._columns = {name: [cells[row] for row in rows] for name, cells in self._columns.items()}
            self._row_numbers = [self._row_numbers[row] for row in rows]

    def remove_unit_rows(self, id_column: str, known_ids: Iterable[str]) -> None:
        """Remove the rows without a number, a date or an id that a logger writes below the header."""
        rows = list(islice(zip(*self._columns.values(), strict=True), MAX_UNIT_ROW_COUNT + 1))
        count = next((row for row, cells in enumerate(rows) if any(map(_NUMBER_OR_DATE.match, cells))), 0)
        if count:
            ids = self.get_texts(id_column)
            data_ids = set(map(normalize_id, {*known_ids, *ids[count:]})) - {""}
            count = next((row for row in range(count) if normalize_id(ids[row]) in data_ids), count)
        if count:
            text = " ".join(cell for cells in rows[:count] for cell in cells if cell)
            self.add_note(f"skipped {count} row(s) of units below the header: {text[:80]!r}")
            self._unit_cells = {name: cells[:count] for name, cells in self._columns.items()}
            self.keep_rows(range(count, self.row_count))

    def note_ignored_columns(self) -> None:
        if names := self.header.list_unknown_cells():
            self.add_note(f"ignored the column(s) {', '.join(map(repr, names))[:200]}")

    def parse_texts(self, column: str, cells: list[str], parse_cell: Callable[[str], ValueT]) -> list[ValueT]:
        """Parse each distinct cell once. The text of a ValueError continues a sentence about the cell."""
        values = {}
        for cell in dict.fromkeys(cells):
            try:
                values[cell] = parse_cell(cell)
            except ValueError as error:
                raise self.build_cell_error(column, cells.index(cell), str(error)) from error
        return [values[cell] for cell in cells]

    def get_ids(self, column: str) -> list[str]:
        """Return the ids in `column` as they are written. `007` stays text."""
        ids = self.get_texts(column)
        lengths = np.fromiter(map(len, ids), np.int64, len(ids))
        self.check_cells(
            column, (lengths > 0) & (lengths <= MAX_ID_LENGTH), f"exceeds {MAX_ID_LENGTH} characters"
        )
        self.check_cells(
            column, np.array([text.isprintable() for text in ids]), "has a non-printing character"
        )
        if match := ROUNDED_ID.search("\n".join(ids)):
            problem = "is an id that a spreadsheet rounded as a number: format the column as text"
            raise self.build_cell_error(column, ids.index(match[0]), problem)
        return ids

    def parse_ids(self, column: str, *, is_unique: bool = False, known_ids: Iterable[str] = ()) -> list[str]:
        """Return the ids in `column`, each in its known or else its first spelling."""
        ids, known = self.get_ids(column), set(known_ids)
        if is_unique and not known:
            spellings = {}
        else:
            spellings = {
                text: other for text, other in resolve_spellings(ids, known).items() if text != other
            }
        if is_unique:  # Two rows that differ in case are two devices, unless their ids are DevEUIs.
            unlisted = known.difference(ids)
            spellings = {text: other for text, other in spellings.items() if other in unlisted}
        if spellings:
            text, other = next(iter(spellings.items()))
            self.add_note(
                f"{len(spellings)} {column} value(s) have another spelling: {text!r} was read as {other!r}"
            )
            ids = [spellings.get(text, text) for text in ids]
        if is_unique:
            self._check_duplicates(column, list(map(normalize_eui, ids)))
        return ids

    def _check_duplicates(self, column: str, keys: list[str]) -> None:
        if len(set(keys)) < len(keys):
            first_rows: dict[str, int] = {}
            row = next(row for row, key in enumerate(keys) if first_rows.setdefault(key, row) != row)
            raise self.build_cell_error(
                column, row, f"is a duplicate of row {self._row_numbers[first_rows[keys[row]]]}"
            )

    def parse_numbers(
        self,
        column: str,
        minimum: float = 0.0,
        maximum: float = MAX_QUANTITY,
        *,
        default: float | None = None,
        is_integer: bool = False,
        has_missing_markers: bool = False,
    ) -> NDArray[np.float64]:
        """Return the values of `column`. An empty cell takes `default`, which may be NaN, or is an error.

        With `has_missing_markers`, a logger's `NaN` or `n/a` counts as an empty cell.
        """
        if default is not None and column not in self:
            return np.full(self.row_count, default)
        cells = self.get_texts(column)
        if column.endswith("_percent"):
            cells = [cell.removesuffix("%").rstrip() for cell in cells]
        if has_missing_markers:
            markers = set(filter(MISSING_MARKER.fullmatch, set(cells)))
            cells = ["" if cell in markers else cell for cell in cells]
        values = np.array(self._convert_numbers(column, cells))
        is_defaulted = np.array([not cell for cell in cells]) & (default is not None)
        self.check_cells(column, np.isfinite(values) | is_defaulted, "is not a finite number")
        self.check_cells(column, (values >= minimum) | is_defaulted, f"is below the minimum {minimum:g}")
        self.check_cells(column, (values <= maximum) | is_defaulted, f"is above the maximum {maximum:g}")
        if is_integer:
            self.check_cells(column, (values == np.floor(values)) | is_defaulted, "is not an integer")
        if default is not None:
            values[is_defaulted] = default
        return values

    def parse_filled_numbers(
        self, columns: Iterable[str], limits: Mapping[str, tuple[float, float, type]] = {}
    ) -> list[dict[str, Any]]:
        """Return each row's numbers without the empty cells. `limits` holds minimum, maximum and type."""
        rows: list[dict[str, Any]] = [{} for _ in range(self.row_count)]
        for column in filter(self.__contains__, columns):
            minimum, maximum, value_type = limits.get(column, (0.0, MAX_QUANTITY, float))
            values = self.parse_numbers(
                column, minimum, maximum, default=math.nan, is_integer=value_type is int
            )
            for row, value in zip(rows, values.tolist(), strict=True):
                if not math.isnan(value):
                    row[column] = value_type(value)
        return rows

    def check_cells(self, column: str, is_valid: NDArray[np.bool_], problem: str) -> None:
        """Raise the error `problem` for the first row where `is_valid` is false."""
        if not is_valid.all():
            raise self.build_cell_error(column, int(is_valid.argmin()), problem)

    def build_cell_error(self, column: str, row: int, problem: str) -> InputError:
        """Return an error that quotes the cell and continues with `problem`, or says that it is empty."""
        cell = self.get_texts(column)[row]
        detail = f"{cell[:80]!r} {problem}" if cell else "the cell is empty"
        return InputError(f"{self.path}: {self.locate_cell(column, row)}: {detail}")

    def locate_cell(self, column: str, row: int) -> str:
        return f"row {self._row_numbers[row]}, column {column}"

    def _convert_numbers(self, column: str, cells: list[str]) -> list[float]:
        text = "\n".join(cells)
        is_ambiguous = AMBIGUOUS_NUMBER.search(text) is not None
        decimal_mark = self._choose_decimal_mark(cells) if is_ambiguous else None
        if not is_ambiguous or {mark for mark in ".," if mark in text} == {decimal_mark}:
            # The usual column has no digit groups, and needs no regular expression per cell.
            with suppress(ValueError):
                return [float(cell.replace(",", ".") or "nan") for cell in cells]
        return self.parse_texts(column, cells, lambda cell: parse_number(cell or "nan", decimal_mark))

    def _choose_decimal_mark(self, cells: list[str]) -> str | None:
        """Return the mark that the column's cells prove, else the file's, else the delimiter's convention."""
        marks = find_decimal_marks(cells) or find_decimal_marks(
            cell for name, others in self._columns.items() if not name.endswith("_id") for cell in others
        )
        if marks:
            return marks[0] if len(marks) == 1 else None
        usual_mark, other_mark = (",", ".") if self.header.delimiter == ";" else (".", ",")
        return None if any(other_mark in cell for cell in cells) else usual_mark


def read_spreadsheet(
    path: Path,
    required: Sequence[str],
    optional: Sequence[str] = (),
    *,
    keep_unknown: bool = False,
    sources: Mapping[str, str] | None = None,
    notes: list[str] | None = None,
    content: bytes | None = None,
) -> Spreadsheet:
    """Read the named columns of a UTF-8 CSV file that has at least one data row.

    Title rows above the header, empty rows, rulers and repeats of the header are skipped. With
    `keep_unknown`, the other columns are read too, under their names in snake case. `sources` has the
    file's own names of columns. The sheet appends to `notes` what it skips or assumes.
    With `content`, `path` is not read, and only names the file in messages.
    """
    text = _decode_text(path, read_content(path) if content is None else content)
    sources, columns = sources or {}, [*required, *optional]
    try:
        header = find_header(text, columns, sources, required)
        if missing := [name for name in dict.fromkeys([*required, *sources]) if name not in header.positions]:
            listed = ", ".join(_describe_column(column, sources) for column in missing)
            raise MissingColumnsError(
                f"{path}: no column {listed} in the header {header.quote_cells()}", missing
            )
        if keep_unknown:
            names = {
                "_".join(re.findall(r"[^\W_]+", cell.casefold())): cell
                for cell in header.list_unknown_cells()
            }
            names = {name: cell for name, cell in names.items() if name and name not in columns}
            header = find_header(text, [*columns, *names], {**names, **sources}, required)
        match_row = partial(match_columns, columns=columns, sources=sources)
        sheet = Spreadsheet(
            path, header, *_read_columns(text, header, match_row), [] if notes is None else notes
        )
        if titles := list(filter(None, (" ".join(row).strip() for row in header.title_rows))):
            sheet.add_note(f"skipped {len(titles)} title row(s) above the header: {titles[0][:80]!r}")
        return sheet
    except MissingColumnsError:
        raise
    except ValueError as error:
        raise InputError(f"{path}: {error}") from error


def _describe_column(column: str, sources: Mapping[str, str]) -> str:
    if column in sources:
        return f"{sources[column]!r} (for {column})"
    return f"{column} (or {COLUMN_ALIASES[column]})" if column in COLUMN_ALIASES else column


def read_content(path: Path) -> bytes:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_FILE_BYTES + 1)
        if len(data) > MAX_FILE_BYTES:
            raise InputError(f"{path}: the file exceeds the limit of {MAX_FILE_BYTES // 2**20} MiB")
        return data
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def _decode_text(path: Path, content: bytes) -> str:
    try:
        return content.decode("utf-8-sig").replace("\N{NO-BREAK SPACE}", " ")
    except UnicodeDecodeError as error:
        line_number = 1 + error.object.count(b"\n", 0, error.start)
        raise InputError(
            f"{path}: line {line_number} is not UTF-8 text: save the file as 'CSV UTF-8'"
        ) from error


def _read_columns(
    text: str, header: Header, match_row: Callable[[list[str]], dict[str, int]]
) -> tuple[dict[str, list[str]], list[int]]:
    """Return the stripped cells of each known column, and the number of each data row."""
    positions = list(header.positions.values())
    width = header.width
    headings = {header.cells[position] for position in positions}
    cells: list[str] = []
    row_numbers: list[int] = []
    row_number = header.row_number
    repeatable_rows = header.rows[-2:]
    rows = read_rows(text, header.delimiter, skipped_count=header.row_number)
    # A shift before the column of dates would put no date into it, which is an error of its own.
    date_position = header.date_position
    cell_counts: set[int] = set()
    split_rows: dict[int, int] = {}  # Cell counts by row number.
    has_decimal_point = False  # In any column of those rows.
    has_lone_quote = re.search(rf'"(?<=[{header.delimiter}\s]") *[{header.delimiter}\r\n]', text) is not None
    try:
        for row_number, row in enumerate(rows, start=header.row_number + 1):
            if row_number > header.row_number + MAX_ROW_COUNT:
                raise ValueError(f"the file exceeds the limit of {MAX_ROW_COUNT:,} rows")
            if has_lone_quote and _has_ditto_marks(header, row):
                raise ValueError(
                    f"row {row_number} has a lone quote, such as a ditto mark, that joins the cells up to "
                    "the next quote: replace each with its value"
                )
            if not "".join(row).strip().strip(_RULER_CHARACTERS) or row in repeatable_rows:
                continue
            if not headings.isdisjoint(row) and len(match_row(row)) >= min(len(positions), 2):
                header = _follow_later_header(header, row, row_number, match_row(row))
                positions = list(header.positions.values())
                width = header.width
                date_position = header.date_position
                repeatable_rows = [*header.title_rows[-1:], row]
                continue
            if header.delimiter == SPACES and len(row) != width:
                raise ValueError(
                    f"the columns are separated by spaces, and row {row_number} has {len(row)} words under a "
                    f"header of {width}: save the file with commas or tabs"
                )
            if len(row) > len(header.cells) and "".join(row[width:]).strip():
                raise _build_surplus_error(header, row_number, len(row), len(header.cells))
            cell_counts.add(len(row))
            if len(row) > width and header.delimiter == ",":
                if _SPLIT_NUMBER.fullmatch(",".join(row[width - 1 : width + 1])) and width - 1 in positions:
                    raise _build_surplus_error(header, row_number, width + 1, width)
                if len(row) > len(header.cells) and _may_be_split(row[date_position : max(positions) + 2]):
                    split_rows[row_number] = len(row)
                    has_decimal_point = has_decimal_point or "." in find_decimal_marks(row)
            if len(row) < len(header.cells):
                row += [""] * (len(header.cells) - len(row))
            cells += map(row.__getitem__, positions)
            row_numbers.append(row_number)
    except csv.Error as error:
        raise ValueError(
            f"row {row_number + 1} has an unbalanced quote or an oversized cell: {error}"
        ) from error
    if not row_numbers:
        raise ValueError("the file has no rows below its header")
    columns = {
        name: list(map(str.strip, cells[index :: len(positions)]))
        for index, name in enumerate(header.positions)
    }
    # Some loggers end every row with a delimiter. An unquoted comma in every row looks the same, but not
    # beside decimal points, and it would leave the last column empty throughout.
    has_trailing_delimiters = len(cell_counts) == 1 and (
        len(split_rows) < len(row_numbers)
        or (width - 1 in positions and len(row_numbers) > 1)
        or has_decimal_point
    )
    if split_rows and not has_trailing_delimiters:
        raise _build_surplus_error(header, *max(split_rows.items(), key=itemgetter(1)), len(header.cells))
    return columns, row_numbers


def _follow_later_header(header: Header, row: list[str], row_number: int, matches: dict[str, int]) -> Header:
    """Return `header` with the positions in `row`, as after a logger's restart or in joined exports."""
    cells = [cell.lstrip("# ").strip() for cell in row]
    headings = {name: header.cells[position].lstrip("# ") for name, position in header.positions.items()}
    if matches.keys() - headings.keys() or any(cells.count(heading) != 1 for heading in headings.values()):
        raise ValueError(
            f"row {row_number} is a header with other columns than {header.quote_cells()}: "
            "import the rows from there on as a file of their own"
        )
    return replace(
        header, cells=cells, positions={name: cells.index(text) for name, text in headings.items()}
    )


def _has_ditto_marks(header: Header, row: Sequence[str]) -> bool:
    """Return True if a quoted cell of `row` starts at a cell's end, and has the delimiters of other cells."""
    delimiter = header.delimiter
    boundaries = (delimiter, "\r", "\n")
    for position, cell in enumerate(row):
        text = cell if delimiter == SPACES else cell.strip(" ")
        if not (text.startswith(boundaries) and delimiter in text):
            continue
        if line_break_count := len(re.findall(r"\r\n?|\n", text)):
            delimiter_count = text.count(delimiter)
            if delimiter_count == line_break_count * (len(row) - 1) or (
                text.endswith(boundaries) and delimiter_count >= len(row) - 1
            ):
                return True
        elif (
            text.endswith(delimiter)
            and len(row) < len(header.cells)
            and position <= max(header.positions.values())
        ):
            return True
    return False


def _may_be_split(cells: Sequence[str]) -> bool:
    """Return True if two neighbours in `cells` could be one cell with an unquoted comma."""
    text = ",".join(cell.strip().replace(",", ".") for cell in cells)
    return bool(_SPLIT_NUMBER.search(text) or _SPLIT_TEXT.search(text))


def _build_surplus_error(header: Header, row_number: int, cell_count: int, width: int) -> ValueError:
    return ValueError(
        f"row {row_number} has {cell_count} cells and the header has {width}: "
        f"quote each cell that contains {header.delimiter!r}, or remove the surplus ones"
    )

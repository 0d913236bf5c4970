"""Finding the header row and the delimiter of a CSV file."""

import csv
import io
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from itertools import islice

DELIMITERS = ",;\t|"
MAX_HEADER_ROW_NUMBER = 50
# A column under an alias is used only if none has the standard name.
COLUMN_ALIASES = {"sensor_id": "dev_eui"}


@dataclass(frozen=True, slots=True)
class Header:
    delimiter: str
    row_number: int
    cells: list[str]
    positions: dict[str, int]  # Of the known columns.

    def list_unknown_cells(self) -> list[str]:
        known = set(self.positions.values())
        return [cell for position, cell in enumerate(self.cells) if cell and position not in known]


def read_rows(text: str, delimiter: str, *, is_strict: bool = False) -> Iterator[list[str]]:
    return csv.reader(
        io.StringIO(text, newline=""), delimiter=delimiter, skipinitialspace=True, strict=is_strict
    )


def find_header(text: str, required: Sequence[str], optional: Sequence[str]) -> Header:
    """Return the row, among the first ones and under any delimiter, that names the most known columns.

    Raise ValueError if it lacks one of the `required` columns or has a known column twice.
    """
    best = Header(",", 1, [], {})
    for delimiter, row_number, cells in _iterate_candidate_rows(text):
        positions = _match_columns(cells, [*required, *optional])
        if len(positions) > len(best.positions) or not any(best.cells):
            best = Header(delimiter, row_number, cells, positions)
    if missing := [column for column in required if column not in best.positions]:
        names = [
            f"{name} (or {COLUMN_ALIASES[name]})" if name in COLUMN_ALIASES else name for name in missing
        ]
        raise ValueError(
            f"no column {', '.join(names)} in the header {best.delimiter.join(best.cells)[:120]!r}"
        )
    keys = [_normalize_name(cell) for cell in best.cells]
    for column, position in best.positions.items():
        if keys.count(keys[position]) > 1:
            raise ValueError(f"row {best.row_number}: the header has the column {column} twice")
    return best


def _iterate_candidate_rows(text: str) -> Iterator[tuple[str, int, list[str]]]:
    """Yield (delimiter, row_number, cells) for the first rows under each delimiter."""
    for delimiter in DELIMITERS:
        rows = islice(read_rows(text[: 2**20], delimiter), MAX_HEADER_ROW_NUMBER)
        # Under the wrong delimiter, a row can exceed the csv module's limit on a field.
        with suppress(csv.Error):
            for row_number, cells in enumerate(rows, 1):
                yield delimiter, row_number, cells


def _match_columns(cells: Sequence[str], columns: Sequence[str]) -> dict[str, int]:
    positions = {_normalize_name(cell): position for position, cell in enumerate(cells)}
    return {
        column: positions[key]
        for column in columns
        for key in map(_normalize_name, (COLUMN_ALIASES.get(column, column), column))
        if key in positions
    }


def _normalize_name(name: str) -> str:
    """Return the same key for `energy_j`, `Energy (J)` and `ENERGY-J`."""
    return "".join(filter(str.isalnum, name.casefold()))

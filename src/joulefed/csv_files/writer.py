"""CSV output that is safe to open in a spreadsheet."""

import csv
from collections.abc import Sequence
from typing import TextIO

FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r")


class SpreadsheetWriter:
    """Text that a spreadsheet would evaluate as a formula is written with a leading apostrophe.

    A non-printing character is written as its backslash escape.
    """

    def __init__(self, file: TextIO, header: Sequence[str]) -> None:
        self._writer = csv.writer(file, lineterminator="\n")
        self._writer.writerow(header)

    def write_columns(self, *columns: Sequence[object]) -> None:
        """Append the rows that the equally long `columns` form."""
        self._writer.writerows(zip(*(map(_escape_cell, column) for column in columns), strict=True))


def _escape_cell(cell: object) -> object:
    return escape_text(cell) if isinstance(cell, str) else cell


def escape_text(text: str) -> str:
    """Return `text` as it is written. `csv.writer` would not quote a carriage return, which ends a row."""
    is_formula = text.startswith(FORMULA_PREFIXES)
    if not text.isprintable():
        text = "".join(character if character.isprintable() else repr(character)[1:-1] for character in text)
    return f"'{text}" if is_formula else text

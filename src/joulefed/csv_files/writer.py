"""CSV output that is safe to open in a spreadsheet."""

import csv
from collections.abc import Sequence
from typing import TextIO

FORMULA_PREFIXES = ("=", "+", "-", "@", "\t", "\r")


class SpreadsheetWriter:
    """Text that a spreadsheet would evaluate as a formula is written with a leading apostrophe."""

    def __init__(self, file: TextIO, header: Sequence[str]) -> None:
        self._writer = csv.writer(file, lineterminator="\n")
        self._writer.writerow(header)

    def write_columns(self, *columns: Sequence[object]) -> None:
        """Append the rows that the equally long `columns` form."""
        escaped = (
            [
                f"'{cell}" if isinstance(cell, str) and cell.startswith(FORMULA_PREFIXES) else cell
                for cell in column
            ]
            for column in columns
        )
        self._writer.writerows(zip(*escaped, strict=True))

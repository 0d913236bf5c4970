"""Numbers as spreadsheets write them: with a decimal point or comma, and with or without digit groups."""

import re
from collections.abc import Iterable

# A cell such as 1.234 or 96,000, whose one mark may be a decimal mark or a group separator.
AMBIGUOUS_NUMBER = re.compile(r"^[-+]?[1-9]\d{0,2}[.,]\d{3}$", re.MULTILINE)
_SPACING = " '\N{NO-BREAK SPACE}\N{NARROW NO-BREAK SPACE}\N{THIN SPACE}\N{RIGHT SINGLE QUOTATION MARK}"
_GROUP_SEPARATORS = {".": "," + _SPACING, ",": "." + _SPACING}
_PATTERNS = {
    mark: rf"[-+]?(?:[1-9]\d{{0,2}}(?:[{separators}]\d{{3}})+|\d+|(?=[{mark}]\d))"
    rf"(?:[{mark}]\d*)?"
    for mark, separators in _GROUP_SEPARATORS.items()
}
_NUMBERS = {mark: re.compile(pattern) for mark, pattern in _PATTERNS.items()}
_PROOFS = {
    mark: re.compile(rf"^(?!{_PATTERNS[other_mark]}$){_PATTERNS[mark]}$", re.MULTILINE)
    for mark, other_mark in ((".", ","), (",", "."))
}


def find_decimal_marks(cells: Iterable[str]) -> list[str]:
    """Return each decimal mark without which one of `cells` would not be a number."""
    text = "\n".join(cells)
    return [mark for mark, proof in _PROOFS.items() if proof.search(text)]


def parse_number(cell: str, decimal_mark: str | None) -> float:
    """Return the value of `cell`. `decimal_mark` decides only an ambiguous cell, which None refuses."""
    cell = cell.replace("\N{MINUS SIGN}", "-")
    if AMBIGUOUS_NUMBER.fullmatch(cell):
        if decimal_mark is None:
            raise ValueError(f"is ambiguous: write {cell[:-4] + cell[-3:]} or {cell}0")
        marks = [decimal_mark]
    else:
        marks = [mark for mark, number in _NUMBERS.items() if number.fullmatch(cell)]
    if marks:
        cell = re.sub(f"[{_GROUP_SEPARATORS[marks[0]]}]", "", cell)
    try:
        return float(cell.replace(",", "."))
    except ValueError:
        raise ValueError("is not a number") from None

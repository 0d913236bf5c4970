"""Small JSON files whose content can be learned again."""

from pathlib import Path
from typing import TypeVar

import msgspec

MAX_FILE_BYTES = 2**24
ValueT = TypeVar("ValueT")


def read_state_file(path: Path, value_type: type[ValueT]) -> ValueT | None:
    """Return the content of `path`, or None if the file is missing, damaged or oversized."""
    try:
        with path.open("rb") as file:
            return msgspec.json.decode(file.read(min(path.stat().st_size, MAX_FILE_BYTES)), type=value_type)
    except (OSError, msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return None

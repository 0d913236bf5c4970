"""Files with a BLAKE3 checksum and then one MessagePack value, which are replaced atomically."""

from pathlib import Path
from typing import TypeVar

import msgspec
from blake3 import blake3

from joulefed.runtime.fsync import replace_file

_CHECKSUM_BYTES = 32

ValueT = TypeVar("ValueT")


def read_checked_file(path: Path, value_type: type[ValueT]) -> ValueT:
    """Raises OSError, or ValueError for a damaged file."""
    data = path.read_bytes()
    content = data[_CHECKSUM_BYTES:]
    if blake3(content).digest() != data[:_CHECKSUM_BYTES]:
        raise ValueError("the checksum differs")
    try:
        return msgspec.msgpack.decode(content, type=value_type)
    except msgspec.DecodeError as error:
        raise ValueError(str(error)) from error


def write_checked_file(path: Path, value: object) -> None:
    content = msgspec.msgpack.encode(value)
    replace_file(path, blake3(content).digest() + content)

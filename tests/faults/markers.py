"""Markers: two small float32 values that identify a batch's payload, or readings, in any file format."""

import re
import struct

_PREFIX = b"\x5a\xc3\x1f\x3c"
_FIRST_SERIAL_BITS = 0x3C000000  # 0.0078125 as float32.
_PATTERN = re.compile(re.escape(_PREFIX) + b"...\x3c", re.DOTALL)


def create_marker(serial: int) -> bytes:
    return _PREFIX + struct.pack("<I", _FIRST_SERIAL_BITS + serial)


def find_markers(data: bytes) -> list[bytes]:
    return _PATTERN.findall(data)


READING_MARKER = create_marker(0xFFFFFF)

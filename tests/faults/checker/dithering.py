"""Dithered arrays, written from docs/reference/rounding.md without the product's code."""

import struct

import numpy as np
import zstandard
from blake3 import blake3

_SEGMENT_LENGTH = 2**14  # Of a step, in a model without tensors.
_LEVELS_PER_SPACING = 16
_STEP_SPACING_RATIO = 4.6
_BATCH_SPACING_RATIO = 2.6
_MAX_LEVEL_ERROR = 9  # Half a spacing, and half of the gap between two dithers.
_LEVEL_TOLERANCE = 0.01  # For the float32 sum of the predecessor and the step.
_ESCAPE = 3


def decode_dithered(data: bytes, value_count: int) -> np.ndarray:
    """Return float32 (value_count,), for a `value_count` that is a multiple of 4."""
    content = zstandard.decompress(data)
    seed, segment_count = struct.unpack_from("<8sI", content)
    lengths = np.frombuffer(content, "<u4", segment_count, 12)
    scales = np.frombuffer(content, "<f4", segment_count, 12 + 4 * segment_count)
    rest = np.frombuffer(content, np.uint8, offset=12 + 8 * segment_count)
    codes, escape_planes = np.split(rest, [value_count // 4])
    signs, slots = _draw_dithers(seed, value_count)
    symbols = codes.repeat(4) >> 2 * slots & 3
    multiples = signs * np.array([0, 1, -1, 0])[symbols]
    multiples[symbols == _ESCAPE] = np.frombuffer(escape_planes.reshape(2, -1).T.tobytes(), "<i2")
    levels = _LEVELS_PER_SPACING * multiples - signs * (2 * slots + 1)
    with np.errstate(all="ignore"):
        return levels.astype(np.float32) * scales.repeat(lengths)


@np.errstate(all="ignore")
def encode_dithered(values: np.ndarray, seed: bytes) -> bytes:
    """Return the uncompressed content of one segment without escapes. It starts with the 8 bytes `seed`."""
    spacing = _BATCH_SPACING_RATIO * np.sqrt(np.mean(np.square(values, dtype=float)))
    signs, slots = _draw_dithers(seed, len(values))
    multiples = np.rint(signs * values / spacing + (2 * slots + 1) / _LEVELS_PER_SPACING)
    symbols = (multiples > 0) + 2 * (multiples < 0)
    codes = (symbols << 2 * slots).reshape(-1, 4).sum(axis=1).astype(np.uint8)
    return struct.pack("<8sIIf", seed, 1, len(values), spacing / _LEVELS_PER_SPACING) + codes.tobytes()


def is_dithered_step(step: np.ndarray, average: np.ndarray) -> bool:
    """Return whether the flat `step` can code `average`, for a model without tensors.

    Each value must be an odd number of levels, and near its average. The size of a level follows from the
    norm of the segment's average, so one missing batch moves all values off their levels.
    """
    averages = average.reshape(-1, _SEGMENT_LENGTH)
    spacings = _STEP_SPACING_RATIO * np.sqrt(np.square(averages).mean(axis=1, keepdims=True))
    scales = spacings / _LEVELS_PER_SPACING
    levels = step.reshape(averages.shape) / scales
    is_odd = np.abs(levels % 2 - 1) <= _LEVEL_TOLERANCE
    is_near = np.abs(levels - averages / scales) <= _MAX_LEVEL_ERROR + _LEVEL_TOLERANCE
    return bool(is_odd.all() and is_near.all())


def _draw_dithers(seed: bytes, value_count: int) -> tuple[np.ndarray, np.ndarray]:
    """Return each value's sign, and its slot in its group's byte, which also sets the dither's magnitude."""
    draws = np.frombuffer(blake3(seed).digest(value_count // 4), np.uint8).astype(int).repeat(4) % 64
    positions = np.arange(value_count) % 4
    return 1 - 2 * (draws >> positions & 1), (positions + draws // 16) % 4

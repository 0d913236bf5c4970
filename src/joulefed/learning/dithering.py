"""Unbiased coding of a dense array in about one bit per value, by subtractive dithering.

Encoder and decoder draw the same random offset, the *dither*, for each value. The encoder adds it and rounds
to a multiple of the segment's `spacing`, and the decoder subtracts it again. The error has mean 0 and the
variance `spacing ** 2 / 12`, whatever the value. Plain stochastic rounding has four times that at one bit.

The rounded multiples are cheap to store only if the entropy coder knows each one's dither. So the four values
of a *group* get the four dither magnitudes, in a random rotation and with random signs, and their 2-bit
symbols fill one byte in the order of those magnitudes. Huffman coding of the bytes then exploits the dither,
and decoding is one table lookup per group. docs/reference/rounding.md specifies the format.
"""

import math
import struct
from collections.abc import Sequence
from functools import cache
from itertools import groupby
from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.learning.blocks import VALUE_DTYPE, Floats, Values
from joulefed.protocol.compression import compress_bytes, decompress_bytes
from joulefed.protocol.settings import ModelLayout

MAX_SEGMENT_COUNT = 2**15
MIN_DENSE_VALUE_COUNT = 2**15  # At 4 bits, a smaller model costs no more than a round's other messages.
# A short segment, such as a bias, costs few bytes, and its errors do not average out. So its spacing ratio is
# at most this factor times the root of its length, which keeps its norm predictable.
SHORT_SEGMENT_FACTOR = 1 / 18
MIN_SPACING_RATIO = 0.5
MIN_SCALE = 1e-30  # Smaller ones become 0, so that no processor's handling of subnormal numbers matters.

_GROUP_SIZE = 4
_LEVELS_PER_SPACING = 16  # The dither magnitudes are 1, 3, 5 and 7 levels.
_DRAW_COUNT = 64  # Per group: four signs in the low bits, and the rotation above them.
_ESCAPE = 3  # The symbol of a multiple outside -1 to 1, which is stored separately.
_HEADER = struct.Struct("<8sI")  # The seed of the draws, and the segment count.
_LENGTH_DTYPE = np.dtype("<u4")
_ESCAPE_DTYPE = np.dtype("<i2")


class _Tables(NamedTuple):
    signs: NDArray[np.int8]  # (draw, position)
    dithers: NDArray[np.float32]  # (draw, position): the magnitude, in spacings.
    levels: NDArray[np.uint32]  # (draw * 256 + code,): four int8, in which an escape counts as multiple 0.
    is_escape: NDArray[np.bool_]  # (draw * 256 + code, position)


@cache
def _get_tables() -> _Tables:
    draws = np.arange(_DRAW_COUNT)[:, None]
    positions = np.arange(_GROUP_SIZE)
    signs = 1 - 2 * (draws >> positions & 1)
    slots = (positions + (draws >> 4)) % _GROUP_SIZE
    magnitudes = 2 * slots + 1
    symbols = np.arange(256)[:, None] >> 2 * slots[:, None] & 3  # (draw, code, position)
    multiples = np.array([0, 1, -1, 0])[symbols]
    levels = signs[:, None] * (_LEVELS_PER_SPACING * multiples - magnitudes[:, None])
    return _Tables(
        signs.astype(np.int8),
        (magnitudes / _LEVELS_PER_SPACING).astype(np.float32),
        levels.astype(np.int8).view(np.uint32).ravel(),
        (symbols == _ESCAPE).reshape(-1, _GROUP_SIZE),
    )


class DitheredValues(NamedTuple):
    """A flat array whose values are integer levels times one scale per segment."""

    lengths: list[int]  # By segment.
    scales: Values  # By segment.
    levels: NDArray[np.int8]
    escape_indexes: NDArray[np.intp]
    escape_levels: Values  # Whole numbers, which replace the levels at `escape_indexes`.

    def to_values(self) -> Values:
        values = self.levels.astype(np.float32)
        values[self.escape_indexes] = self.escape_levels
        start = 0
        first = 0
        # One product per run of equal lengths: in a worker's threads, each NumPy call hands over the GIL.
        for length, run in groupby(self.lengths):
            count = len(list(run))
            segments = values[start : start + count * length].reshape(count, length)
            segments *= self.scales[first : first + count, None]
            start += segments.size
            first += count
        return values


def is_dense(weights: Floats, total_weight: float, layout: ModelLayout) -> bool:
    """Return whether to dither the sums with the blocks' `weights`: if every update has the whole model."""
    return (
        len(weights) == layout.block_count
        and layout.block_count * layout.block_size >= MIN_DENSE_VALUE_COUNT
        and bool(np.allclose(weights, total_weight, rtol=1e-9, atol=0))
    )


def encode_dithered(values: Values, lengths: Sequence[int], spacing_ratio: float, seed: bytes) -> bytes:
    """Encode the flat, finite `values`, which consist of segments of the positive `lengths`.

    A segment's spacing is `spacing_ratio` times its RMS value, so a segment of zeros stays zero.
    Arrays that are later added together need different seeds, or their errors are correlated.
    """
    group_count = -(-len(values) // _GROUP_SIZE)
    multiples = np.zeros((group_count, _GROUP_SIZE), np.float32)
    scales = _normalize_segments(values, lengths, spacing_ratio, multiples.reshape(-1))
    random_bytes = blake3(seed).digest(8 + 2 * multiples.size)
    draw_seed = random_bytes[:8]
    draws = _draw_dithers(draw_seed, group_count)
    tables = _get_tables()
    signs = tables.signs.take(draws, axis=0)
    multiples *= signs
    multiples += tables.dithers.take(draws, axis=0)
    # The shared dither has eight values. This fills the gaps between them, which removes all bias.
    fine_dithers = np.frombuffer(random_bytes, "<u2", offset=8).reshape(multiples.shape) * np.float32(2**-19)
    fine_dithers += np.float32(7 / 16 + 2**-20)
    multiples += fine_dithers
    np.floor(multiples, out=multiples)

    is_escape = np.abs(multiples) > 1
    symbols = (multiples > 0).view(np.uint8) + (multiples < 0).view(np.uint8) * np.uint8(2)
    symbols |= is_escape.view(np.uint8) * np.uint8(_ESCAPE)
    words = symbols.view("<u4").ravel()
    codes = (words | words >> 6 | words >> 12 | words >> 18).astype(np.uint8).astype(np.uint16)
    codes <<= draws >> 4 << 1
    codes |= codes >> 8  # With the shift, a rotation of the byte.
    escape_indexes = np.flatnonzero(is_escape)
    escapes = (multiples.ravel()[escape_indexes] * signs.ravel()[escape_indexes]).astype(_ESCAPE_DTYPE)
    header = _HEADER.pack(draw_seed, len(lengths)) + np.array(lengths, _LENGTH_DTYPE).tobytes()
    escape_planes = escapes.view(np.uint8).reshape(-1, 2).T
    return compress_bytes(
        header + scales.tobytes(),
        codes.astype(np.uint8).tobytes(),
        *(plane.tobytes() for plane in escape_planes),
        has_repetitions=False,
    )


def _normalize_segments(
    values: Values, lengths: Sequence[int], spacing_ratio: float, multiples: Values
) -> Values:
    """Write `values` to `multiples` in units of their segment's spacing, and return each segment's scale."""
    scales = np.zeros(len(lengths), VALUE_DTYPE)
    start = 0
    for index, length in enumerate(lengths):
        segment = values[start : start + length]
        ratio = max(min(spacing_ratio, SHORT_SEGMENT_FACTOR * math.sqrt(length)), MIN_SPACING_RATIO)
        # Unlike a BLAS product, this sum has the same order on every processor, so an audit can repeat it.
        rms = np.sqrt(np.square(segment, dtype=np.float64).sum() / length)
        scale = np.float32(ratio * rms / _LEVELS_PER_SPACING)
        if scale >= MIN_SCALE:
            scales[index] = scale
            np.divide(segment, scale * np.float32(_LEVELS_PER_SPACING), out=multiples[start : start + length])
        start += length
    return scales


def decode_dithered(data: bytes, value_count: int) -> DitheredValues:
    """Decode `value_count` values, or raise InputError. Memory use depends on that count alone."""
    group_count = -(-value_count // _GROUP_SIZE)
    max_segment_count = min(MAX_SEGMENT_COUNT, value_count)
    max_bytes = _HEADER.size + 8 * max_segment_count + group_count + _ESCAPE_DTYPE.itemsize * value_count
    try:
        content = decompress_bytes(data, max_bytes)
        draw_seed, segment_count = _HEADER.unpack_from(content)
        lengths = np.frombuffer(content, _LENGTH_DTYPE, segment_count, _HEADER.size)
        scales = np.frombuffer(content, VALUE_DTYPE, segment_count, _HEADER.size + lengths.nbytes)
        codes_offset = _HEADER.size + lengths.nbytes + scales.nbytes
        codes = np.frombuffer(content, np.uint8, group_count, codes_offset)
    except (ValueError, struct.error) as error:
        raise InputError(f"the encoding of {value_count} dithered values is invalid: {error}") from error
    if segment_count > max_segment_count or lengths.sum(dtype=np.int64) != value_count:
        raise InputError(f"the lengths of {segment_count} segments do not describe {value_count} values")
    if not ((scales >= 0) & (scales < np.inf)).all():
        raise InputError("a segment's scale is negative or non-finite")

    tables = _get_tables()
    keys = np.left_shift(_draw_dithers(draw_seed, group_count), 8, dtype=np.uint16)
    keys |= codes
    levels = tables.levels.take(keys, mode="wrap").view(np.int8)[:value_count]
    groups = np.flatnonzero((codes & codes >> 1 & 0b01010101) != 0)
    offsets = np.flatnonzero(tables.is_escape.take(keys[groups], axis=0))
    escape_indexes = groups[offsets >> 2] * _GROUP_SIZE + (offsets & 3)
    planes = np.frombuffer(content, np.uint8, offset=codes_offset + group_count)
    if len(planes) != 2 * len(escape_indexes) or (escape_indexes[-1:] >= value_count).any():
        raise InputError(f"{len(planes)} bytes of escapes do not match {len(escape_indexes)} escape symbols")
    low_bytes, high_bytes = planes.reshape(2, -1)
    multiples = high_bytes.view(np.int8) * np.float32(256) + low_bytes
    escape_levels = multiples * np.float32(_LEVELS_PER_SPACING) + levels[escape_indexes]
    return DitheredValues(lengths.tolist(), scales, levels, escape_indexes, escape_levels)


def _draw_dithers(draw_seed: bytes, group_count: int) -> NDArray[np.uint8]:
    return np.frombuffer(blake3(draw_seed).digest(group_count), np.uint8) & np.uint8(_DRAW_COUNT - 1)

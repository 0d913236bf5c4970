"""Seeded stochastic rounding of blocks to 8 or 4 bits, and their compressed encoding.

docs/reference/rounding.md specifies both, so that an independent program obtains the same bytes.
"""

from typing import NamedTuple

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.learning.blocks import VALUE_DTYPE, Values
from joulefed.protocol.compression import compress_bytes, decompress_bytes

ROUNDED_PRECISIONS = (8, 4)

Levels = NDArray[np.int8]


class RoundedBlocks(NamedTuple):
    """Blocks whose values are integer multiples of one scale per block."""

    precision_bits: int
    scales: Values  # (k,)
    levels: Levels  # (k, block_size), within +-get_max_level(precision_bits).

    def to_values(self) -> Values:
        """Return float32 (k, block_size)."""
        values = self.levels.astype(np.float32)
        values *= self.scales[:, None]
        return values


def get_max_level(precision_bits: int) -> int:
    if precision_bits not in ROUNDED_PRECISIONS:
        raise InputError(f"precision_bits={precision_bits}, expected one of {ROUNDED_PRECISIONS}")
    return (1 << (precision_bits - 1)) - 1


def round_blocks(values: NDArray[np.floating], precision_bits: int, seed: bytes) -> RoundedBlocks:
    """Round finite `values` (k, block_size) up or down, with the probabilities that keep their mean.

    Arrays that are later added together need different seeds, or their errors are correlated.
    """
    max_level = get_max_level(precision_bits)
    values = values.astype(np.float32, copy=False)
    scales = np.abs(values).max(axis=1) / np.float32(max_level)
    draws = np.frombuffer(blake3(seed).digest(2 * values.size), "<u2").reshape(values.shape)
    levels = values / np.where(scales > 0, scales, np.float32(np.inf))[:, None]
    levels += draws * np.float32(2**-16)
    np.floor(levels, out=levels).clip(-max_level, max_level, out=levels)
    return RoundedBlocks(precision_bits, scales, levels.astype(np.int8))


def encode_rounded(rounded: RoundedBlocks, header: bytes = b"") -> bytes:
    """Return one Zstandard frame of `header`, the scales and the levels."""
    levels = rounded.levels.ravel().view(np.uint8)
    if rounded.precision_bits == 4:
        # The halves share bytes, not neighbouring levels, so that unpacking needs no strided write.
        low_count = (len(levels) + 1) // 2
        levels, second_half = levels[:low_count] & np.uint8(15), levels[low_count:]
        levels[: len(second_half)] |= second_half * np.uint8(16)
    return compress_bytes(header + rounded.scales.astype(VALUE_DTYPE).tobytes(), levels.tobytes())


def count_packed_bytes(block_count: int, block_size: int, precision_bits: int) -> int:
    """Return the size of the scales and levels before compression."""
    get_max_level(precision_bits)
    return block_count * VALUE_DTYPE.itemsize + (block_count * block_size * precision_bits + 7) // 8


def decode_rounded(data: bytes, block_count: int, block_size: int, precision_bits: int) -> RoundedBlocks:
    """Decode `block_count` blocks, or raise InputError. Memory use depends on that shape alone."""
    try:
        content = decompress_bytes(data, count_packed_bytes(block_count, block_size, precision_bits))
    except ValueError as error:
        raise InputError(f"the encoding of {block_count} rounded blocks is invalid: {error}") from error
    return unpack_rounded(content, block_count, block_size, precision_bits)


def unpack_rounded(
    content: bytes | memoryview, block_count: int, block_size: int, precision_bits: int
) -> RoundedBlocks:
    """Parse decompressed scales and levels, or raise InputError."""
    value_count, scale_bytes = block_count * block_size, block_count * VALUE_DTYPE.itemsize
    expected_bytes = count_packed_bytes(block_count, block_size, precision_bits)
    if len(content) != expected_bytes:
        raise InputError(f"{block_count} rounded blocks have {len(content)} bytes, expected {expected_bytes}")
    scales = np.frombuffer(content, VALUE_DTYPE, block_count)
    if not ((scales >= 0) & (scales < np.inf)).all():
        raise InputError("a rounded block's scale is negative or non-finite")
    levels = np.frombuffer(content, np.int8, offset=scale_bytes)
    if precision_bits == 4:
        packed, levels = levels, np.empty(2 * len(levels), np.int8)
        np.multiply(packed, np.int8(16), out=levels[: len(packed)])
        levels[len(packed) :] = packed
        levels >>= 4  # An arithmetic shift, which extends the sign.
    return RoundedBlocks(precision_bits, scales, levels[:value_count].reshape(block_count, block_size))

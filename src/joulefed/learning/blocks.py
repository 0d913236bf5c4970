"""Block indexes and model slices."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from joulefed.errors import InputError
from joulefed.protocol.settings import ModelLayout

Blocks = NDArray[np.uint32]  # (k,), strictly increasing.
Values = NDArray[np.float32]
Floats = NDArray[np.float64]

BLOCK_DTYPE = np.dtype("<u4")
VALUE_DTYPE = np.dtype("<f4")


class ModelSlice(NamedTuple):
    """The blocks of the model that one sensor trains."""

    blocks: Blocks
    values: Values  # (k, block_size)


def count_slice_blocks(layout: ModelLayout, slice_bytes: int) -> int:
    """Return how many blocks fit `slice_bytes`: at least one, and at most the whole model."""
    return min(max(slice_bytes // (layout.block_size * VALUE_DTYPE.itemsize), 1), layout.block_count)


def count_blocks(data: bytes) -> int:
    """Return the number of encoded block indexes in `data`, or raise InputError unless it is positive."""
    if not data or len(data) % BLOCK_DTYPE.itemsize:
        raise InputError(f"blocks has {len(data)} bytes, expected a positive multiple of 4")
    return len(data) // BLOCK_DTYPE.itemsize


def parse_blocks(data: bytes, layout: ModelLayout) -> Blocks:
    """Decode one or more strictly increasing block indexes of `layout`, or raise InputError."""
    blocks: Blocks = np.frombuffer(data, BLOCK_DTYPE, count_blocks(data))
    if (blocks[1:] <= blocks[:-1]).any():
        raise InputError("blocks is not strictly increasing")
    _check_last_block(blocks[-1], layout)
    return blocks


def compute_block_gaps(blocks: Blocks) -> tuple[int, ...]:
    """Return how many block indexes are skipped before each of `blocks`."""
    return tuple((np.diff(blocks.astype(np.int64), prepend=-1) - 1).tolist())


def parse_block_gaps(gaps: tuple[int, ...], layout: ModelLayout) -> Blocks:
    """Invert `compute_block_gaps` for one or more gaps that are not negative, or raise InputError."""
    blocks = (np.fromiter(gaps, np.int64, len(gaps)) + 1).cumsum() - 1
    _check_last_block(blocks[-1], layout)
    return np.asarray(blocks, BLOCK_DTYPE)


def _check_last_block(block: int, layout: ModelLayout) -> None:
    if block >= layout.block_count:
        raise InputError(f"block {block} is out of range for block_count={layout.block_count}")


def parse_values(data: bytes, block_count: int, layout: ModelLayout) -> Values:
    """Decode float32 (block_count, layout.block_size), or raise InputError if the length differs."""
    expected_bytes = block_count * layout.block_size * VALUE_DTYPE.itemsize
    if len(data) != expected_bytes:
        raise InputError(f"{block_count} blocks have {len(data)} bytes of values, expected {expected_bytes}")
    return np.frombuffer(data, VALUE_DTYPE).reshape(block_count, layout.block_size)

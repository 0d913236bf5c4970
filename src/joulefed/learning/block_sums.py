"""The arrays of a batch, as float32 or rounded (docs/reference/rounding.md)."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from joulefed.errors import InputError
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, Floats, Values, count_blocks, parse_values
from joulefed.learning.rounding import (
    RoundedBlocks,
    count_packed_bytes,
    encode_rounded,
    round_blocks,
    unpack_rounded,
)
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.compression import decompress_bytes, read_content_size
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import MAX_PARAMETER_COUNT, ModelLayout, PrecisionBits

MAX_CACHED_VALUE_BYTES = 2**17  # A larger batch is cached as levels, which take a quarter of the memory.
WEIGHT_DTYPE = np.dtype("<f8")
_HEADER_BYTES = WEIGHT_DTYPE.itemsize + BLOCK_DTYPE.itemsize  # Per block of a rounded batch.


class BlockSums(NamedTuple):
    blocks: Blocks
    weights: Floats  # (k,): total weight of the updates that touch each block.
    sums: Values  # (k, block_size): sum of weight * delta.


def round_batch(batch: Batch, layout: ModelLayout, precision_bits: PrecisionBits, clip_norm: float) -> Batch:
    """Return the float32 `batch` at `precision_bits`. It is valid if `batch` is."""
    if precision_bits == batch.precision_bits:
        return batch
    blocks, weights, sums = decode_block_sums(batch, layout)
    rounded = round_blocks(sums, precision_bits, compute_batch_digest(batch))
    # Rounding can lengthen an update. Clipping it again keeps the coordinator's bounds as tight as before.
    values = rounded.to_values()
    weighted_squares = np.einsum("ij,ij->i", values, values, dtype=np.float64) / weights
    total_weight = sum(member.weight for member in batch.members)
    norm = math.sqrt(max(weighted_squares.sum() / total_weight, (weighted_squares / weights).max()))
    if norm > clip_norm:
        rounded = rounded._replace(scales=rounded.scales * np.float32(clip_norm / norm))
    header = weights.tobytes() + np.diff(blocks, prepend=0).astype(BLOCK_DTYPE).tobytes()
    encoded = encode_rounded(rounded, header)
    return replace(batch, blocks=b"", weights=b"", sums=encoded, precision_bits=precision_bits)


def decode_block_sums(batch: Batch, layout: ModelLayout) -> BlockSums:
    """Return the arrays of `batch`, or raise InputError. `find_batch_errors` checks their values."""
    if batch.precision_bits != 32:
        blocks, weights, rounded = _decode_rounded_batch(batch, layout)
        return BlockSums(blocks, weights, rounded.to_values())
    block_count = count_blocks(batch.blocks)
    expected_bytes = block_count * WEIGHT_DTYPE.itemsize
    if len(batch.weights) != expected_bytes:
        raise InputError(f"weights has {len(batch.weights)} bytes, expected {expected_bytes}")
    return BlockSums(
        np.frombuffer(batch.blocks, BLOCK_DTYPE),
        np.frombuffer(batch.weights, WEIGHT_DTYPE),
        parse_values(batch.sums, block_count, layout),
    )


class BatchDecoder:
    """`decode_block_sums` with a cache, so that validating and then summing a batch decompress it once."""

    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        # By `id(batch)`. Each entry refers to its batch, so that the id is not reused.
        self._entries: dict[int, tuple[Batch, Blocks, Floats, Values | RoundedBlocks]] = {}

    def decode_sums(self, batch: Batch) -> BlockSums:
        if batch.precision_bits == 32:
            blocks, weights, sums = decode_block_sums(batch, self._layout)
            self._entries[id(batch)] = (batch, blocks, weights, sums)
        else:
            blocks, weights, rounded = _decode_rounded_batch(batch, self._layout)
            sums = rounded.to_values()
            is_small = sums.nbytes <= MAX_CACHED_VALUE_BYTES
            self._entries[id(batch)] = (batch, blocks, weights, sums if is_small else rounded)
        return BlockSums(blocks, weights, sums)

    def take_sums(self, batch: Batch) -> BlockSums | None:
        """Remove `batch` from the cache, and return its arrays. Return None if it was not decoded."""
        if id(batch) not in self._entries:
            return None
        _, blocks, weights, sums = self._entries.pop(id(batch))
        return BlockSums(blocks, weights, sums.to_values() if isinstance(sums, RoundedBlocks) else sums)

    def clear(self) -> None:
        self._entries.clear()


def measure_unpacked_size(batch: Batch) -> int:
    """Return the bytes of the arrays after decompression, which bound the work of validating `batch`."""
    content_bytes = read_content_size(batch.sums) if batch.precision_bits != 32 else 0
    return (
        len(batch.blocks) + len(batch.weights) + max(len(batch.sums), min(content_bytes, MAX_PARAMETER_COUNT))
    )


def _decode_rounded_batch(batch: Batch, layout: ModelLayout) -> tuple[Blocks, Floats, RoundedBlocks]:
    if batch.blocks or batch.weights:
        raise InputError(f"blocks and weights must be empty at precision_bits={batch.precision_bits}")
    # Two blocks have a whole number of bytes at any precision.
    pair_bytes = 2 * _HEADER_BYTES + count_packed_bytes(2, layout.block_size, batch.precision_bits)
    try:
        content = decompress_bytes(batch.sums, (layout.block_count * pair_bytes + 1) // 2)
    except ValueError as error:
        raise InputError(f"sums: {error}") from error
    block_count = max(2 * len(content) // pair_bytes, 1)
    packed = memoryview(content)[block_count * _HEADER_BYTES :]
    rounded = unpack_rounded(packed, block_count, layout.block_size, batch.precision_bits)
    weights = np.frombuffer(content, WEIGHT_DTYPE, block_count)
    block_gaps = np.frombuffer(content, BLOCK_DTYPE, block_count, weights.nbytes)
    return block_gaps.cumsum(dtype=BLOCK_DTYPE), weights, rounded

"""The arrays of a batch, as float32, rounded or dithered (docs/reference/rounding.md)."""

import math
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from joulefed.errors import InputError
from joulefed.learning.blocks import BLOCK_DTYPE, Blocks, Floats, Values, count_blocks, parse_values
from joulefed.learning.buffer_coding import (
    NO_BUFFERS,
    BufferValues,
    decode_buffers,
    encode_buffers,
    split_buffers,
)
from joulefed.learning.dithering import DitheredValues, decode_dithered, encode_dithered, is_dense
from joulefed.learning.rounding import (
    RoundedBlocks,
    count_packed_bytes,
    encode_rounded,
    round_blocks,
    unpack_rounded,
)
from joulefed.learning.tensors import TensorTable, get_table
from joulefed.protocol.codec import compute_batch_digest
from joulefed.protocol.compression import decompress_bytes, read_content_size
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import (
    DITHERED_BITS,
    MAX_PARAMETER_COUNT,
    SLICED_BITS,
    ModelLayout,
    PrecisionBits,
)

BATCH_SPACING_RATIO = 2.7  # One bit per value (journal/dense-coding.md).
MAX_CACHED_VALUE_BYTES = 2**17  # A larger batch is cached as levels, which take a quarter of the memory.
WEIGHT_DTYPE = np.dtype("<f8")
_HEADER_BYTES = WEIGHT_DTYPE.itemsize + BLOCK_DTYPE.itemsize  # Per block of a rounded batch.


class BlockSums(NamedTuple):
    blocks: Blocks
    weights: Floats  # (k,): total weight of the updates that touch each block.
    sums: Values  # (k, block_size): sum of weight * delta.


class _CodedSums(NamedTuple):
    """A decompressed batch, at one byte per value."""

    blocks: Blocks
    weights: Floats
    gradients: RoundedBlocks | DitheredValues
    buffers: BufferValues = NO_BUFFERS

    def expand_sums(self) -> BlockSums:
        sums = self.gradients.to_values().reshape(len(self.blocks), -1)
        if self.buffers is not NO_BUFFERS:
            sums.put(*self.buffers)
        return BlockSums(self.blocks, self.weights, sums)


def round_batch(
    batch: Batch, table: TensorTable | ModelLayout, precision_bits: PrecisionBits, clip_norm: float
) -> Batch:
    """Return the float32 `batch` coded for a round at `precision_bits`. It is valid if `batch` is.

    A layout stands for the table of a model without named tensors.
    """
    if precision_bits == batch.precision_bits:
        return batch
    table = get_table(table) if isinstance(table, ModelLayout) else table
    blocks, weights, sums = decode_block_sums(batch, table.layout)
    seed = compute_batch_digest(batch)
    gradients, buffers = split_buffers(sums, blocks, table, seed)
    total_weight = _sum_weights(batch)
    if precision_bits == DITHERED_BITS and is_dense(weights, total_weight, table.layout):
        lengths = table.list_segment_lengths(0, table.value_count)
        encoded = encode_dithered(gradients.ravel(), lengths, BATCH_SPACING_RATIO, seed)
    else:
        precision_bits = max(precision_bits, SLICED_BITS)
        rounded = round_blocks(gradients, precision_bits, seed)
        if not batch.noise_std:
            rounded = _clip_rounded(rounded, weights, total_weight, clip_norm)
        header = weights.tobytes() + np.diff(blocks, prepend=0).astype(BLOCK_DTYPE).tobytes()
        encoded = encode_rounded(rounded, header)
    buffer_data = encode_buffers(buffers)
    return replace(
        batch, blocks=b"", weights=b"", sums=encoded, precision_bits=precision_bits, buffers=buffer_data
    )


def _clip_rounded(
    rounded: RoundedBlocks, weights: Floats, total_weight: float, clip_norm: float
) -> RoundedBlocks:
    """Rounding can lengthen an update. Clipping it again lets the coordinator's bounds stay tight."""
    values = rounded.to_values()
    weighted_squares = np.einsum("ij,ij->i", values, values, dtype=np.float64) / weights
    norm = math.sqrt(max(weighted_squares.sum() / total_weight, (weighted_squares / weights).max()))
    if norm <= clip_norm:
        return rounded
    return rounded._replace(scales=rounded.scales * np.float32(clip_norm / norm))


def decode_block_sums(batch: Batch, layout: ModelLayout) -> BlockSums:
    """Return the arrays of `batch`, or raise InputError. `find_batch_errors` checks their values."""
    if batch.precision_bits != 32:
        return _decode_coded_batch(batch, layout).expand_sums()
    if batch.buffers:
        raise InputError("buffers must be empty at precision_bits=32")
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
        self._entries: dict[int, tuple[Batch, BlockSums | _CodedSums]] = {}

    def decode_sums(self, batch: Batch) -> BlockSums:
        cached: BlockSums | _CodedSums
        if batch.precision_bits == 32:
            cached = block_sums = decode_block_sums(batch, self._layout)
        else:
            cached = _decode_coded_batch(batch, self._layout)
            block_sums = cached.expand_sums()
            if block_sums.sums.nbytes <= MAX_CACHED_VALUE_BYTES:
                cached = block_sums
        self._entries[id(batch)] = (batch, cached)
        return block_sums

    def take_sums(self, batch: Batch) -> BlockSums | None:
        """Remove `batch` from the cache, and return its arrays. Return None if it was not decoded."""
        if id(batch) not in self._entries:
            return None
        _, cached = self._entries.pop(id(batch))
        return cached.expand_sums() if isinstance(cached, _CodedSums) else cached

    def clear(self) -> None:
        self._entries.clear()


def measure_unpacked_size(batch: Batch) -> int:
    """Return the bytes of the arrays at no less than 4 bits, which bound the work of validating `batch`."""
    size_bytes = len(batch.blocks) + len(batch.weights) + len(batch.sums) + len(batch.buffers)
    if batch.precision_bits == 32:
        return size_bytes
    content_bytes = read_content_size(batch.sums) * (2 if batch.precision_bits == DITHERED_BITS else 1)
    if batch.buffers:
        content_bytes += max(read_content_size(batch.buffers), 0)
    return max(size_bytes, min(content_bytes, MAX_PARAMETER_COUNT))


def _sum_weights(batch: Batch) -> float:
    return math.fsum(member.weight for member in batch.members)


def _decode_coded_batch(batch: Batch, layout: ModelLayout) -> _CodedSums:
    if batch.blocks or batch.weights:
        raise InputError(f"blocks and weights must be empty at precision_bits={batch.precision_bits}")
    if batch.precision_bits == DITHERED_BITS:
        coded = _CodedSums(
            np.arange(layout.block_count, dtype=BLOCK_DTYPE),
            np.full(layout.block_count, _sum_weights(batch)),
            decode_dithered(batch.sums, layout.block_count * layout.block_size),
        )
    else:
        coded = _decode_rounded_sums(batch, layout)
    if not batch.buffers:
        return coded
    return coded._replace(buffers=decode_buffers(batch.buffers, len(coded.blocks) * layout.block_size))


def _decode_rounded_sums(batch: Batch, layout: ModelLayout) -> _CodedSums:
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
    return _CodedSums(block_gaps.cumsum(dtype=BLOCK_DTYPE), weights, rounded)

"""The changes of running statistics and counters, which travel beside a batch's or a step's gradients.

Each value keeps its own exponent, because one layer's variances can differ by a factor of a million.
"""

from typing import NamedTuple

import numpy as np
from blake3 import blake3

from joulefed.errors import InputError
from joulefed.learning.blocks import VALUE_DTYPE, Blocks, Values
from joulefed.learning.tensors import Indexes, TensorTable
from joulefed.protocol.compression import compress_bytes, decompress_bytes
from joulefed.protocol.tensors import STATISTIC_KINDS, TensorKind

DROPPED_MANTISSA_BITS = 19  # A statistic's change keeps four, so its error is below a sixteenth.
_ITEM_BYTES = 8  # An index gap and a value.


class BufferValues(NamedTuple):
    indexes: Indexes  # Strictly increasing, in the flattened blocks.
    values: Values

    def select_range(self, start: int, end: int) -> "BufferValues":
        """Return the values at the indexes from `start` to `end`, counted from `start`."""
        rows = slice(*self.indexes.searchsorted((start, end)))
        return BufferValues(self.indexes[rows] - start, self.values[rows])


NO_BUFFERS = BufferValues(np.zeros(0, np.intp), np.zeros(0, np.float32))


def split_buffers(
    values: Values, blocks: Blocks, table: TensorTable, seed: bytes
) -> tuple[Values, BufferValues]:
    """Return `values` with zeros for the buffers, and the counters and stochastically rounded statistics."""
    if not table.has_buffers:
        return values, NO_BUFFERS
    gradients = values.copy()
    flat_values = gradients.reshape(-1)
    statistics = table.find_indexes(blocks, *STATISTIC_KINDS)
    draws = np.frombuffer(blake3(b"buffers " + seed).digest(4 * len(statistics)), "<u4")
    bits = flat_values[statistics].view(np.uint32) + (draws >> 32 - DROPPED_MANTISSA_BITS)
    flat_values[statistics] = (bits >> DROPPED_MANTISSA_BITS << DROPPED_MANTISSA_BITS).view(np.float32)
    indexes = table.find_indexes(blocks, *STATISTIC_KINDS, TensorKind.COUNTER)
    buffers = BufferValues(indexes, flat_values[indexes])
    flat_values[indexes] = 0
    return gradients, buffers


def encode_buffers(buffers: BufferValues) -> bytes:
    """Return one Zstandard frame of byte planes, or nothing if there are no values."""
    if not len(buffers.indexes):
        return b""
    gaps = np.diff(buffers.indexes, prepend=-1) - 1
    items = np.column_stack((gaps.astype("<u4"), buffers.values.astype(VALUE_DTYPE).view("<u4")))
    planes = items.view(np.uint8).T
    return compress_bytes(planes[:-2].tobytes(), planes[-2].tobytes(), planes[-1].tobytes())


def decode_buffers(data: bytes, value_count: int) -> BufferValues:
    """Decode the buffers of an array of `value_count` values, or raise InputError."""
    if not data:
        return NO_BUFFERS
    try:
        content = decompress_bytes(data, _ITEM_BYTES * value_count)
        items = np.frombuffer(content, np.uint8).reshape(_ITEM_BYTES, -1).T.copy().view("<u4")
    except ValueError as error:
        raise InputError(f"the encoding of buffers is invalid: {error}") from error
    indexes = (items[:, 0].astype(np.intp) + 1).cumsum() - 1
    if (indexes[-1:] >= value_count).any():
        raise InputError(f"a buffer's index {indexes[-1]} is out of range for {value_count} values")
    return BufferValues(indexes, items[:, 1].view(VALUE_DTYPE))

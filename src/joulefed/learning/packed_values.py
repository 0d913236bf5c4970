"""Lossless compression of a model's float32 values, for the first copy of a gateway.

A *piece* is one Zstandard frame of its values' byte planes. Only the plane with the signs and exponents
shrinks, which saves a sixth of typical weights (journal/reconnection-storms.md).
"""

from collections.abc import Iterable

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.blocks import VALUE_DTYPE, Values
from joulefed.protocol.compression import compress_bytes, decompress_bytes

PIECE_VALUE_COUNT = 4096
PACKED_FRACTION = 0.84  # Of the size of normally distributed values.


class PackedValues:
    """Compresses each piece of `weights` (block_count, block_size) once, when it is first needed."""

    def __init__(self, weights: Values) -> None:
        self.weights = weights
        self._piece_block_count = max(PIECE_VALUE_COUNT // weights.shape[1], 1)
        self._pieces: dict[int, bytes] = {}  # By first block.

    def estimate_size(self, blocks: range) -> float:
        starts = self._list_starts(blocks)
        covered_count = min(starts[-1] + starts.step, len(self.weights)) - starts[0]
        return sum(len(self._get_piece(start)) for start in starts) * len(blocks) / covered_count

    def select_pieces(self, blocks: range) -> list[bytes]:
        """Return pieces of exactly `blocks`. Only the first and the last may be compressed anew."""
        pieces = []
        for start in self._list_starts(blocks):
            end = min(start + self._piece_block_count, len(self.weights))
            if blocks.start <= start and end <= blocks.stop:
                pieces.append(self._get_piece(start))
            else:
                pieces.append(_pack_values(self.weights[max(start, blocks.start) : min(end, blocks.stop)]))
        return pieces

    def _list_starts(self, blocks: range) -> range:
        step = self._piece_block_count
        return range(blocks.start - blocks.start % step, blocks.stop, step)

    def _get_piece(self, start: int) -> bytes:
        if start not in self._pieces:
            self._pieces[start] = _pack_values(self.weights[start : start + self._piece_block_count])
        return self._pieces[start]


def _pack_values(values: Values) -> bytes:
    planes = np.frombuffer(values.astype(VALUE_DTYPE).tobytes(), np.uint8).reshape(-1, VALUE_DTYPE.itemsize).T
    return compress_bytes(planes[:-1].tobytes(), planes[-1].tobytes(), has_repetitions=False)


def unpack_values(pieces: Iterable[bytes], max_bytes: int) -> bytes:
    """Return the float32 values of `pieces`. Raise InputError if they are malformed or exceed `max_bytes`."""
    parts = []
    for piece in pieces:
        try:
            content = decompress_bytes(piece, max_bytes)
            planes = np.frombuffer(content, np.uint8).reshape(VALUE_DTYPE.itemsize, -1)
        except ValueError as error:
            raise InputError(f"invalid packed_values: {error}") from error
        max_bytes -= len(content)
        parts.append(np.stack(tuple(planes), axis=1).tobytes())
    return b"".join(parts)

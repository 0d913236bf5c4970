"""What a version adds to its predecessor, coded once for all clients (docs/reference/rounding.md).

A step of gradients at 4 or 8 bits is one `Step` of every block, from which a replica selects a gateway's.
Any other is a series of *chunks*, each a self-contained `Step` of consecutive blocks, which is sent as it is.
"""

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.aggregation import Accumulator
from joulefed.learning.blocks import Blocks, Floats, Values
from joulefed.learning.buffer_coding import decode_buffers, encode_buffers, split_buffers
from joulefed.learning.dithering import decode_dithered, encode_dithered, is_dense
from joulefed.learning.rounding import RoundedBlocks, decode_rounded, encode_rounded, round_blocks
from joulefed.learning.tensors import TensorTable
from joulefed.protocol.messages import Step
from joulefed.protocol.settings import DITHERED_BITS, SLICED_BITS, ModelLayout

STEP_SPACING_RATIO = 4.6  # 0.63 bits per value, since every gateway fetches it (journal/dense-coding.md).
CHUNK_VALUE_COUNT = 2**17  # About 10 kB when dithered, which a slow link can repeat after a break.


def count_chunk_blocks(layout: ModelLayout) -> int:
    return max(CHUNK_VALUE_COUNT // layout.block_size, 1)


def compute_change(sums: Accumulator, base: Values | None, table: TensorTable) -> Floats:
    """Return what the round with `sums` adds to `base` before coding. Only statistics need `base`."""
    change = sums.compute_mean()
    if table.has_buffers:
        table.convert_mean(change, base)
    return change


def encode_step(
    sums: Accumulator, base: Values | None, table: TensorTable, precision_bits: int, round_id: int
) -> tuple[Step, ...]:
    """Return the parts of the step of round `round_id`, at a `precision_bits` below 32."""
    layout = table.layout
    seed = f"step {round_id}".encode()
    change = compute_change(sums, base, table).astype(np.float32)
    gradients, buffers = split_buffers(change, table.all_blocks, table, seed)
    if precision_bits == DITHERED_BITS and not is_dense(sums.weights, sums.weights.max(), layout):
        precision_bits = SLICED_BITS
    if precision_bits != DITHERED_BITS:
        rounded = round_blocks(gradients, precision_bits, seed)
        if not table.has_buffers:
            return (Step(precision_bits, encode_rounded(rounded)),)
    chunks = []
    for first_block in range(0, layout.block_count, count_chunk_blocks(layout)):
        rows = slice(first_block, first_block + count_chunk_blocks(layout))
        values = gradients[rows]
        start = first_block * layout.block_size
        end = start + values.size
        if precision_bits == DITHERED_BITS:
            lengths = table.list_segment_lengths(start, end)
            data = encode_dithered(
                values.ravel(), lengths, STEP_SPACING_RATIO, b"%b %d" % (seed, first_block)
            )
        else:
            data = encode_rounded(RoundedBlocks(precision_bits, rounded.scales[rows], rounded.levels[rows]))
        buffer_data = encode_buffers(buffers.select_range(start, end))
        chunks.append(Step(precision_bits, data, first_block, len(values), buffer_data))
    return tuple(chunks)


def extend_to_chunk_end(blocks: Blocks, count: int, layout: ModelLayout) -> int:
    """Return `count`, raised until the first that many of `blocks` include all those of their last chunk."""
    chunk_blocks = count_chunk_blocks(layout)
    last_chunk = blocks.item(min(count, len(blocks)) - 1) // chunk_blocks
    return int(blocks.searchsorted((last_chunk + 1) * chunk_blocks))


class StepParts:
    """The result of `encode_step`, from which a replica answers any number of gateways."""

    def __init__(self, parts: tuple[Step, ...], layout: ModelLayout) -> None:
        self._parts = parts
        self._layout = layout
        self.is_chunked = parts[0].block_count > 0
        if not self.is_chunked:
            (step,) = parts
            self._rounded = decode_rounded(
                step.data, layout.block_count, layout.block_size, step.precision_bits
            )
            self._block_bytes = len(step.data) / max(int(np.count_nonzero(self._rounded.scales)), 1)

    def estimate_size(self, blocks: Blocks) -> float:
        """Return the bytes of `select_steps`, without compressing anything."""
        if not self.is_chunked:
            return self._block_bytes * len(blocks)
        return sum(len(chunk.data) + len(chunk.buffers) for chunk in self.select_steps(blocks))

    def select_steps(self, blocks: Blocks) -> tuple[Step, ...]:
        """Return what a client passes to `add_step` for its `blocks`."""
        if len(blocks) == self._layout.block_count:
            return self._parts
        if self.is_chunked:
            boundaries = [chunk.first_block for chunk in self._parts] + [self._layout.block_count]
            counts = np.diff(blocks.searchsorted(boundaries))
            return tuple(chunk for chunk, count in zip(self._parts, counts, strict=True) if count)
        precision_bits, scales, levels = self._rounded
        selected = RoundedBlocks(precision_bits, scales.take(blocks), levels.take(blocks, axis=0))
        return (Step(precision_bits, encode_rounded(selected)),)


def add_step(values: Values, blocks: Blocks, step: Step, layout: ModelLayout) -> None:
    """Add `step` to `values`, which are `blocks` of its predecessor. Raises InputError if it is malformed."""
    if not step.block_count:
        values += _decode_values(step, len(blocks), layout.block_size)
        return
    end_block = step.first_block + step.block_count
    if end_block > layout.block_count:
        raise InputError(f"a step ends at block {end_block}, but block_count={layout.block_count}")
    change = _decode_values(step, step.block_count, layout.block_size)
    rows = slice(*blocks.searchsorted((step.first_block, end_block)))
    if len(blocks[rows]) < step.block_count:
        change = change[blocks[rows] - step.first_block]
    values[rows] += change


def add_whole_step(weights: Values, parts: tuple[Step, ...]) -> None:
    """Add the result of `encode_step` to the whole model `weights`."""
    blocks = np.arange(len(weights), dtype=np.uint32)
    for step in parts:
        add_step(weights, blocks, step, ModelLayout(*weights.shape))


def _decode_values(step: Step, block_count: int, block_size: int) -> Values:
    if step.precision_bits == DITHERED_BITS:
        values = decode_dithered(step.data, block_count * block_size).to_values()
    else:
        values = decode_rounded(step.data, block_count, block_size, step.precision_bits).to_values()
    if step.buffers:
        values.put(*decode_buffers(step.buffers, values.size))
    return values.reshape(block_count, block_size)


def compute_version(
    base: Values, sums: Accumulator, table: TensorTable, precision_bits: int, round_id: int
) -> Values:
    """Return the version that the round `round_id` with `sums` publishes."""
    if precision_bits == 32:
        version = compute_change(sums, base, table)
        version += base
        return version.astype(np.float32)
    values = base.copy()
    add_whole_step(values, encode_step(sums, base, table, precision_bits, round_id))
    return values

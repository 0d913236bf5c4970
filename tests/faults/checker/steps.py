"""A version's rounded step, written from docs/reference/rounding.md without the product's code."""

import numpy as np
import zstandard
from blake3 import blake3

from joulefed.protocol.messages import FetchModel, ModelBlocks
from joulefed.protocol.settings import ModelLayout
from tests.faults.checker.dithering import decode_dithered


def round_step(average: np.ndarray, precision_bits: int, round_id: int) -> np.ndarray:
    """Return what round `round_id` adds to its base version, given the average update of each block."""
    if precision_bits == 32:
        return average
    if precision_bits == 1:  # A round with slices. `is_dithered_step` checks one without.
        precision_bits = 4
    step, limit = average.astype(np.float32), 2 ** (precision_bits - 1) - 1
    draws = np.frombuffer(blake3(b"step %d" % round_id).digest(2 * step.size), "<u2").reshape(step.shape)
    for values, block_draws in zip(step, draws.astype(np.float32), strict=True):
        scale = np.abs(values).max() / np.float32(limit)
        values[:] = scale and np.floor(values / scale + block_draws / 65536).clip(-limit, limit) * scale
    return step


def decode_levels(content: bytes, block_count: int, block_size: int, precision_bits: int) -> np.ndarray:
    """Return float32 (block_count, block_size) from the scales and the levels in `content`."""
    levels = np.frombuffer(content, np.uint8, offset=4 * block_count).astype(int)
    if precision_bits == 4:
        levels = np.concatenate((levels % 16, levels // 16))[: block_count * block_size]
    levels[levels >= 2 ** (precision_bits - 1)] -= 2**precision_bits
    scales = np.frombuffer(content, "<f4", block_count)
    with np.errstate(all="ignore"):
        return levels.reshape(block_count, block_size).astype(np.float32) * scales[:, None]


def _unpack_values(piece: bytes) -> bytes:
    """`piece` is a Zstandard frame of the four byte planes of float32 values."""
    return np.frombuffer(zstandard.decompress(piece), np.uint8).reshape(4, -1).T.tobytes()


def decode_fetch(
    request: FetchModel,
    reply: ModelBlocks,
    layout: ModelLayout,
    known_blocks: dict[tuple[int, int], bytes],
    base_version: int | None,
) -> dict[int, bytes]:
    """Return the bytes of each block that `reply` delivers. `known_blocks` is by version and block."""
    blocks = list(range(layout.block_count))
    if request.block_gaps:
        blocks = (np.cumsum(request.block_gaps) + np.arange(len(request.block_gaps))).tolist()
    elif request.blocks is not None:
        blocks = np.frombuffer(request.blocks, "<u4").tolist()
    if request.base_id is not None:
        blocks = blocks[: reply.block_count]
    values = reply.values or b"".join(map(_unpack_values, reply.packed_values))
    values = values or b"".join(known_blocks[base_version, block] for block in blocks)
    rows = np.frombuffer(values, "<f4").reshape(len(blocks), layout.block_size)
    for step in reply.steps:
        if step.block_count:
            change = np.zeros((layout.block_count, layout.block_size), np.float32)
            chunk = change[step.first_block : step.first_block + step.block_count]
            chunk[:] = decode_dithered(step.data, chunk.size).reshape(chunk.shape)
            rows = rows + change[blocks]
        else:
            rows = rows + decode_levels(zstandard.decompress(step.data), *rows.shape, step.precision_bits)
    return {block: row.tobytes() for block, row in zip(blocks, rows, strict=True)}

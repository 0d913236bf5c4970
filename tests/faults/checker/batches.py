"""Rounded batches, written from docs/reference/rounding.md without the product's code."""

import numpy as np
import zstandard
from msgspec.structs import replace

from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelLayout
from tests.faults.checker.dithering import decode_dithered, encode_dithered
from tests.faults.checker.steps import decode_levels


def decode_batch(batch: Batch, layout: ModelLayout) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the block indexes (k,), the weights (k,) and the float32 sums (k, block_size)."""
    if batch.precision_bits == 32:
        sums = np.frombuffer(batch.sums, "<f4").reshape(-1, layout.block_size)
        return np.frombuffer(batch.blocks, "<u4"), np.frombuffer(batch.weights, "<f8"), sums
    if batch.precision_bits == 1:
        sums = decode_dithered(batch.sums, layout.block_count * layout.block_size)
        weights = np.full(layout.block_count, sum(member.weight for member in batch.members))
        return np.arange(layout.block_count), weights, sums.reshape(-1, layout.block_size)
    content = zstandard.decompress(batch.sums)
    count = 8 * len(content) // (128 + layout.block_size * batch.precision_bits)
    sums = decode_levels(content[12 * count :], count, layout.block_size, batch.precision_bits)
    blocks = np.frombuffer(content, "<u4", count, 8 * count).cumsum().astype(int)
    return blocks, np.frombuffer(content, "<f8", count), sums


def measure_batch_error(batch: Batch, layout: ModelLayout, exact_sums: np.ndarray) -> float:
    """Return the error, per unit of weight, that rounding `exact_sums` of the whole model cannot explain."""
    blocks, _, block_sums = decode_batch(batch, layout)
    sums = np.zeros(exact_sums.shape)
    sums[blocks] = block_sums
    peaks, exact_peaks, errors = (np.abs(item).max(axis=1) for item in (sums, exact_sums, sums - exact_sums))
    # Rounding moves a value by at most one level, even the largest, whose magnitude the top level keeps.
    max_level = 2 ** (batch.precision_bits - 1) - 1
    if batch.precision_bits != 32:
        scales = np.frombuffer(zstandard.decompress(batch.sums), "<f4", len(blocks), 12 * len(blocks))
        peaks[blocks] = max_level * scales
    excess = np.maximum(errors - peaks / max_level, np.abs(peaks - exact_peaks))
    return float(excess.max()) / sum(member.weight for member in batch.members)


@np.errstate(all="ignore")
def encode_rounded_batch(batch: Batch, layout: ModelLayout, precision_bits: int, marker: bytes) -> Batch:
    """Round the float32 `batch`, and overwrite its first levels with `marker`, which stays readable."""
    blocks, weights, sums = decode_batch(batch, layout)
    scales = np.abs(sums).max(axis=1) / (2 ** (precision_bits - 1) - 1)
    levels = np.rint(sums / scales[:, None]).astype(int).ravel() % 2**precision_bits
    if precision_bits == 4:
        low, high = levels.reshape(2, -1)
        levels = low + 16 * high
    arrays = (weights, np.diff(blocks, prepend=0).astype("<u4"), scales)
    content = b"".join(map(np.ndarray.tobytes, arrays)) + marker + bytes(levels[len(marker) :].tolist())
    return replace(batch, blocks=b"", weights=b"", sums=_store_frame(content), precision_bits=precision_bits)


def encode_dithered_batch(batch: Batch, marker: bytes) -> Batch:
    """Dither the dense float32 `batch`, with `marker` as the seed, which stays readable."""
    content = encode_dithered(np.frombuffer(batch.sums, "<f4"), marker)
    return replace(batch, blocks=b"", weights=b"", sums=_store_frame(content), precision_bits=1)


def _store_frame(content: bytes) -> bytes:
    """Return a Zstandard frame (RFC 8878) of one raw block, with a 4-byte content size."""
    header = zstandard.FRAME_HEADER + b"\xa0" + len(content).to_bytes(4, "little")
    return header + (len(content) << 3 | 1).to_bytes(3, "little") + content

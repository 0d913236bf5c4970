"""Synthetic updates that are cheap to build, and the version that they must produce.

In each block of its slice, a sensor's update is one scale factor times a fixed pattern.
"""

from collections.abc import Iterable, Sequence
from typing import NamedTuple

import numpy as np

from joulefed.errors import JoulefedError
from joulefed.protocol.messages import Batch, Member, RoundStatus
from joulefed.protocol.settings import ModelLayout


class UpdateTotals(NamedTuple):
    blocks: np.ndarray  # uint32 (k,)
    weights: np.ndarray  # float64 (k,)
    weighted_scales: np.ndarray  # float64 (k,)


def create_pattern(block_size: int) -> np.ndarray:
    """Return float32 (block_size,) with an L2 norm of 1."""
    pattern = np.random.default_rng(0).standard_normal(block_size, np.float32)
    return pattern / np.linalg.norm(pattern)


class UpdateSource:
    """The updates of one gateway's sensors. `slices` is uint32 (sensor_count, slice_block_count)."""

    def __init__(self, sensor_ids: Sequence[str], slices: np.ndarray, layout: ModelLayout, seed: int) -> None:
        self.used_blocks = np.unique(slices)
        self._sensor_ids = sensor_ids
        self._slices = slices
        self._pattern = create_pattern(layout.block_size)
        self._random = np.random.default_rng(seed)
        self.draw_updates()

    def draw_updates(self) -> None:
        """Give every sensor a new update with an L2 norm of at most 1."""
        sensor_count, slice_block_count = self._slices.shape
        self._weights = self._random.integers(1, 50, sensor_count).astype(np.float64)
        self._weighted_scales = (
            self._weights * self._random.uniform(-1, 1, sensor_count) / slice_block_count**0.5
        )

    def sum_updates(self, sensors: list[int]) -> UpdateTotals:
        indexes = np.array(sensors, np.intp)
        touched, repeat_count = self._slices[indexes].ravel(), self._slices.shape[1]
        weights = np.bincount(touched, self._weights[indexes].repeat(repeat_count))
        scales = np.bincount(touched, self._weighted_scales[indexes].repeat(repeat_count))
        (blocks,) = (weights > 0).nonzero()
        return UpdateTotals(blocks.astype("<u4"), weights[blocks], scales[blocks])

    def build_batch(self, status: RoundStatus, sensors: list[int]) -> Batch:
        """Return the batch of `sensors` for the open round that `status` describes."""
        totals = self.sum_updates(sensors)
        sums = totals.weighted_scales.astype("<f4")[:, None] * self._pattern
        members = [Member(self._sensor_ids[sensor], self._weights.item(sensor)) for sensor in sensors]
        return Batch(
            status.round_id,
            status.version,
            members,
            totals.blocks.tobytes(),
            totals.weights.tobytes(),
            sums.tobytes(),
        )


def verify_version(base: np.ndarray, published: np.ndarray, acknowledged: Iterable[UpdateTotals]) -> None:
    """Raise JoulefedError unless `published` is `base` plus the weighted mean of `acknowledged`."""
    weights, weighted_scales = np.zeros((2, len(base)))
    for totals in acknowledged:
        weights[totals.blocks] += totals.weights
        weighted_scales[totals.blocks] += totals.weighted_scales
    expected = base + np.outer(weighted_scales / np.maximum(weights, 1), create_pattern(base.shape[1]))
    error = np.abs(published - expected).max()
    if not error <= 1e-6 * max(np.abs(expected).max(), np.abs(base).max()):
        raise JoulefedError(f"the published version differs from the acknowledged updates' mean by {error:g}")

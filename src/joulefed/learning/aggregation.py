"""Per-block federated averaging: clip and sum at a gateway, accumulate at the coordinator."""

import copy
import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from joulefed.errors import InputError
from joulefed.learning.block_sums import WEIGHT_DTYPE, BlockSums
from joulefed.learning.blocks import (
    BLOCK_DTYPE,
    VALUE_DTYPE,
    Blocks,
    Floats,
    Values,
)
from joulefed.protocol.messages import Batch, Member
from joulefed.protocol.settings import ModelLayout

# Below this weight a float32 sum or its square can underflow, which would bypass the norm check.
MIN_WEIGHT = 1e-6


class Update(NamedTuple):
    """One sensor's trained slice minus the slice that it started from."""

    blocks: Blocks
    delta: Values  # (k, block_size)
    weight: float


def clip_update(update: Update, clip_norm: float, max_weight: float) -> Update:
    """Scale `update` to an L2 norm of at most `clip_norm`, and cap its weight at `max_weight`.

    Raises InputError for a non-finite value, or a weight below MIN_WEIGHT.
    """
    if not MIN_WEIGHT <= update.weight < math.inf:
        raise InputError(f"update weight={update.weight} is not a finite number of at least {MIN_WEIGHT}")
    norm = math.sqrt(np.einsum("ij,ij->", update.delta, update.delta, dtype=np.float64))
    if not math.isfinite(norm):
        raise InputError("update contains a non-finite value")
    delta = update.delta
    if norm > clip_norm:
        delta = (delta * np.float64(clip_norm / norm)).astype(np.float32)
    return Update(update.blocks, delta, float(min(update.weight, max_weight)))


def sum_updates(updates: Collection[Update | BlockSums]) -> BlockSums:
    """Return the per-block weighted sums of one or more `updates`, computed in float64 and rounded once."""
    first = next(iter(updates))
    if len(updates) == 1 and isinstance(first, Update):
        # The same result without float64 temporaries, which dominate a dense update's cost.
        blocks, delta, weight = first
        product = np.multiply(delta, np.float64(weight), out=np.empty(delta.shape, np.float32))
        return BlockSums(blocks, np.full(len(blocks), weight, np.float64), product)
    blocks = np.unique(np.concatenate([update.blocks for update in updates])).astype(np.uint32, copy=False)
    block_size = (first.delta if isinstance(first, Update) else first.sums).shape[1]
    weights = np.zeros(len(blocks))
    sums = np.zeros((len(blocks), block_size))
    for update in updates:
        rows = slice(None) if len(update.blocks) == len(blocks) else blocks.searchsorted(update.blocks)
        if isinstance(update, Update):
            weights[rows] += update.weight
            sums[rows] += np.float64(update.weight) * update.delta
        else:
            weights[rows] += update.weights
            sums[rows] += update.sums
    return BlockSums(blocks, weights, sums.astype(np.float32))


def build_batch(round_id: int, base_version: int, updates: Mapping[str, Update]) -> Batch:
    """Return the batch of the clipped `updates`, which are keyed by sensor id."""
    members = [Member(sensor_id, float(update.weight)) for sensor_id, update in updates.items()]
    return pack_batch(round_id, base_version, members, sum_updates(updates.values()))


def pack_batch(round_id: int, base_version: int, members: list[Member], block_sums: BlockSums) -> Batch:
    return Batch(
        round_id=round_id,
        base_version=base_version,
        members=members,
        blocks=np.asarray(block_sums.blocks, BLOCK_DTYPE).tobytes(),
        weights=np.asarray(block_sums.weights, WEIGHT_DTYPE).tobytes(),
        sums=np.asarray(block_sums.sums, VALUE_DTYPE).tobytes(),
    )


class Accumulator:
    """The float64 sums of a round's accepted batches."""

    def __init__(self, layout: ModelLayout) -> None:
        self.sums: Floats = np.zeros((layout.block_count, layout.block_size))
        self.weights: Floats = np.zeros(layout.block_count)

    def add_sums(self, block_sums: BlockSums) -> None:
        blocks = block_sums.blocks
        rows = slice(None) if len(blocks) == len(self.weights) else blocks.astype(np.intp)
        self.sums[rows] += block_sums.sums
        self.weights[rows] += block_sums.weights

    def to_bytes(self) -> bytes:
        """Return all weights, and the sums of the blocks whose weight is not zero."""
        sums = self.sums if self.weights.all() else self.sums[self.weights != 0]
        return b"".join((self.weights.data, sums.data))

    @classmethod
    def from_bytes(cls, data: bytes | memoryview, layout: ModelLayout) -> "Accumulator":
        """Invert `to_bytes`. The result may be a read-only view of `data`."""
        accumulator = cls(layout)
        accumulator.weights, sums = np.split(np.frombuffer(data, "<f8"), [layout.block_count])
        sums = sums.reshape(-1, layout.block_size)
        if len(sums) == layout.block_count:
            accumulator.sums = sums
        else:
            accumulator.sums[accumulator.weights != 0] = sums
        return accumulator

    @classmethod
    def from_parts(cls, parts: Sequence["Accumulator"]) -> "Accumulator":
        """Return the sum of one or more `parts`, which are added in order."""
        total = copy.deepcopy(parts[0])
        for part in parts[1:]:
            total.merge(part)
        return total

    def merge(self, other: "Accumulator") -> None:
        self.sums += other.sums
        self.weights += other.weights

    def compute_mean(self) -> Floats:
        """Return each block's weighted mean update, which is zero for a block without updates."""
        return self.sums / np.where(self.weights > 0, self.weights, 1.0)[:, None]

    def compute_version(self, base: Values) -> Values:
        """Return `base` plus the mean update, rounded once to float32."""
        version = self.compute_mean()
        version += base
        return version.astype(np.float32)

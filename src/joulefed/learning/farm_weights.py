"""Bounds each farm's share of the weight in each block of a version (journal/farm-weights.md).

A farm's limit depends on the weights of all partitions, so it is known only after the round has closed. Each
owner therefore sums its batches unscaled, and reports the two heaviest farms of each block with its sums. The
leader computes the factors of the few farms above their limit. Their owners, which have kept the batches,
then return a *correction*: what to add to the unscaled sums.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from joulefed.learning.aggregation import Accumulator
from joulefed.learning.block_sums import WEIGHT_DTYPE, BlockSums, decode_block_sums
from joulefed.learning.blocks import BLOCK_DTYPE
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelLayout

FarmScales = dict[int, dict[int, float]]  # By farm, then by block.

MAX_KEPT_BYTES = 96 * 2**20  # Per partition: 300 dense batches of the default model, at 4 bits.

_FARM_DTYPE = np.dtype([("farm", "<i8"), ("update_count", "<i8"), ("weight", "<f8")])
# One row per block. No limit is below a third, so only a block's two heaviest farms can exceed theirs.
_SHARES_DTYPE = np.dtype(
    [
        ("heaviest", _FARM_DTYPE, 2),  # In any order.
        ("other_weight", "<f8"),
        ("farm_count", "<i8"),
        ("round_farm_count", "<i8"),  # This column and the next are the same in every row.
        ("round_update_count", "<i8"),
    ]
)


class PartitionSums(NamedTuple):
    """What the leader needs of one partition's updates."""

    accumulator: Accumulator
    shares: NDArray[np.void]  # _SHARES_DTYPE (block_count,)

    def to_bytes(self) -> bytes:
        return self.shares.tobytes() + self.accumulator.to_bytes()

    @classmethod
    def from_bytes(cls, data: bytes, layout: ModelLayout) -> "PartitionSums":
        shares = np.frombuffer(data, _SHARES_DTYPE, layout.block_count)
        return cls(Accumulator.from_bytes(memoryview(data)[shares.nbytes :], layout), shares)


class PartitionAccumulator:
    """A partition's accepted batches of one round. A standby only keeps them, until it needs their sums."""

    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        self._total = Accumulator(layout)
        self._unsummed: list[tuple[int, Batch]] = []
        self._kept: defaultdict[int, list[Batch]] = defaultdict(list)  # By farm. Empty past MAX_KEPT_BYTES.
        self._size_bytes = 0
        self._update_counts: Counter[int] = Counter()  # By farm.
        # One item per block of each summed batch.
        self._farms, self._blocks, self._weights = bytearray(), bytearray(), bytearray()

    def add_batch(self, farm: int, batch: Batch, block_sums: BlockSums | None = None) -> None:
        """With its decoded `block_sums`, sum `batch` now. A negative `farm` is unknown, and has no limit."""
        self._size_bytes += len(batch.sums)
        if is_kept := self._size_bytes <= MAX_KEPT_BYTES:
            self._kept[farm].append(batch)
        else:
            self._kept.clear()
        if block_sums is None and is_kept:
            self._unsummed.append((farm, batch))
        else:
            self._sum_earlier_batches()
            self._sum_batch(farm, batch, block_sums)

    def summarize_sums(self) -> PartitionSums:
        self._sum_earlier_batches()
        block_count = self._layout.block_count
        keys = np.frombuffer(self._farms, "<i8") * block_count + np.frombuffer(self._blocks, BLOCK_DTYPE)
        keys, key_indexes = np.unique(keys, return_inverse=True)
        farms, blocks = np.divmod(keys, block_count)
        weights = np.bincount(key_indexes, np.frombuffer(self._weights, WEIGHT_DTYPE))
        shares = np.zeros(block_count, _SHARES_DTYPE)
        for heaviest in shares["heaviest"].T:
            max_weights, rows = np.zeros(block_count), np.full(block_count, -1)
            np.maximum.at(max_weights, blocks, weights)
            tied_rows = np.flatnonzero((weights == max_weights[blocks]) & (weights > 0))
            np.maximum.at(rows, blocks[tied_rows], tied_rows)
            rows = rows[rows >= 0]
            heaviest["weight"], heaviest["farm"][blocks[rows]] = max_weights, farms[rows]
            heaviest["update_count"] = [self._update_counts[farm] for farm in heaviest["farm"].tolist()]
            weights[rows] = 0
        shares["other_weight"] = np.bincount(blocks, weights, block_count)
        shares["farm_count"] = np.bincount(blocks, minlength=block_count)
        shares["round_farm_count"] = len(self._update_counts)
        shares["round_update_count"] = self._update_counts.total()
        return PartitionSums(self._total, shares)

    def find_batches(self, farms: Iterable[int]) -> list[tuple[int, Batch]] | None:
        """Return each batch of `farms` with its farm, or None if the batches were too large to keep."""
        if self._size_bytes > MAX_KEPT_BYTES:
            return None
        return [(farm, batch) for farm in farms for batch in self._kept.get(farm, ())]

    def _sum_earlier_batches(self) -> None:
        """Every replica adds the batches in the log's order, and so obtains the same bits."""
        for farm, batch in self._unsummed:
            self._sum_batch(farm, batch)
        self._unsummed.clear()

    def _sum_batch(self, farm: int, batch: Batch, block_sums: BlockSums | None = None) -> None:
        block_sums = block_sums or decode_block_sums(batch, self._layout)
        self._total.add_sums(block_sums)
        if farm >= 0:
            self._farms += farm.to_bytes(8, "little") * len(block_sums.blocks)
            self._blocks += block_sums.blocks.tobytes()
            self._weights += block_sums.weights.tobytes()
            self._update_counts[farm] += len(batch.members)


def add_correction(correction: Accumulator, batches: Iterable[tuple[int, Batch]], scales: FarmScales) -> None:
    """Add to `correction` what applying `scales` changes in the sums of `batches`, each with its farm."""
    for farm, batch in batches:
        blocks, weights, sums = decode_block_sums(batch, ModelLayout(*correction.sums.shape))
        changes = np.array([scales[farm].get(block, 1.0) for block in blocks.tolist()]) - 1
        rows = np.flatnonzero(changes)
        correction.sums[blocks[rows]] += changes[rows, None] * sums[rows]
        correction.weights[blocks[rows]] += changes[rows] * weights[rows]


def compute_farm_scales(
    parts: Sequence[PartitionSums],
    connected_farm_count: int,
    compute_fraction: Callable[[int], float],
    has_fleet_limit: bool = True,
) -> list[FarmScales]:
    """For each of `parts`, return the factor of each farm in each block in which it exceeds its limit.

    The limit is a fraction of the block's scaled weight: the greatest of `compute_fraction` of the connected
    farms, the farm's fraction of the round's updates, and an equal part among the farms that train the block.
    `has_fleet_limit=False` recomputes a version of release 0.3.0 or earlier, which passed only the block's
    farms to `compute_fraction`, unless every farm of the round trained it.
    """
    shares = np.array([part.shares for part in parts])
    farm_counts = shares["farm_count"].sum(axis=0)
    fractions = np.full(len(farm_counts), compute_fraction(connected_farm_count))
    # In any other block, the fractions of the updates already sum to 1.
    rows = np.flatnonzero(farm_counts != shares["round_farm_count"].sum(axis=0))
    if has_fleet_limit:
        fractions[rows] = np.maximum(fractions[rows], 1 / farm_counts[rows].clip(1))
    else:
        fractions[rows] = list(map(compute_fraction, farm_counts[rows].tolist()))
    farms = np.concatenate(shares["heaviest"], axis=1).T  # (2 * len(parts), block_count)
    limits = np.maximum(farms["update_count"] / shares["round_update_count"].sum(axis=0).clip(1), fractions)
    weights, is_limited = farms["weight"], np.zeros(farms.shape, bool)
    # Limiting one farm lowers the total, which can put another above its limit. A block's limits sum to at
    # least 1, so one of its farms always stays unlimited.
    while True:
        free_weights = shares["other_weight"].sum(axis=0) + weights.sum(axis=0, where=~is_limited)
        allowed_weights = limits * free_weights / (1 - limits.sum(axis=0, where=is_limited))
        if not (is_above := ~is_limited & (weights > allowed_weights * (1 + 1e-9))).any():
            break
        is_limited |= is_above
    scales: list[dict[int, dict[int, float]]] = [{} for _ in parts]
    for row, block in np.argwhere(is_limited).tolist():
        by_block = scales[row // 2].setdefault(farms["farm"].item(row, block), {})
        by_block[block] = allowed_weights.item(row, block) / weights.item(row, block)
    return scales

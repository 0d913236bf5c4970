"""Bounds each farm's share of the weight in each block of a version (journal/farm-weights.md).

A farm's limit depends on the weights of all partitions, so it is known only after the round has closed. Each
owner therefore sums its batches unscaled, and reports the two heaviest farms of each block: its *shares*. The
leader computes the factors of the few farms above their limit. Their owners then read those farms' batches
again, and return a *correction*: what to add to the unscaled sums.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from joulefed.learning.aggregation import Accumulator
from joulefed.learning.block_sums import WEIGHT_DTYPE, BlockSums, decode_block_sums
from joulefed.learning.blocks import BLOCK_DTYPE, Floats
from joulefed.protocol.messages import Batch
from joulefed.protocol.settings import ModelLayout

Shares = NDArray[np.void]  # SHARES_DTYPE (block_count,), or (1,) if all blocks have the same row.
FarmScales = dict[int, float | dict[int, float]]  # By farm: one factor for all blocks, or factors by block.

# A batch with at least this fraction of the blocks is *wide*. Sorting its blocks would cost more than a row.
WIDE_BLOCK_FRACTION = 1 / 8

_FARM_DTYPE = np.dtype([("farm", "<i8"), ("update_count", "<i8"), ("weight", "<f8")])
# No limit is below a third, so only a block's two heaviest farms can exceed theirs.
SHARES_DTYPE = np.dtype(
    [
        ("heaviest", _FARM_DTYPE, 2),  # In any order.
        ("other_weight", "<f8"),
        ("farm_count", "<i8"),
        ("round_farm_count", "<i8"),  # This column and the next are the same in every row.
        ("round_update_count", "<i8"),
    ]
)


class _Entries(NamedTuple):
    """Three arrays of one length: the weight that a farm has in a block."""

    farms: NDArray[np.int64]
    blocks: NDArray[np.integer]
    weights: Floats


class FarmWeights:
    """The weight of each farm in each block."""

    def __init__(self, block_count: int) -> None:
        self._block_count = block_count
        self._update_counts: Counter[int] = Counter()  # By farm.
        # By farm, of its wide batches: one number while it holds for all blocks, else (block_count,).
        self._wide_weights: dict[int, float | NDArray[np.floating]] = {}
        # The `_Entries` of the other batches.
        self._farms = bytearray()
        self._blocks = bytearray()
        self._weights = bytearray()

    def add_batch(self, farm: int, block_sums: BlockSums, update_count: int) -> None:
        blocks = block_sums.blocks
        weights = block_sums.weights
        self._update_counts[farm] += update_count
        if len(blocks) < WIDE_BLOCK_FRACTION * self._block_count:
            self._farms += farm.to_bytes(8, "little") * len(blocks)
            self._blocks += blocks.tobytes()
            self._weights += weights.tobytes()
            return
        is_uniform = len(blocks) == self._block_count and (weights == weights[0]).all()
        increase = weights.item(0) if is_uniform else np.bincount(blocks, weights, self._block_count)
        self._wide_weights[farm] = self._wide_weights.get(farm, 0.0) + increase

    def compute_shares(self) -> Shares:
        """Farms are added in ascending order, and the higher index wins a tie, as in every release."""
        wide_farms, table, entries = self._build_table()
        row_count = self._block_count if len(entries.farms) else table.shape[1]
        shares = np.zeros(row_count, SHARES_DTYPE)
        if len(wide_farms):
            candidates = [_pop_heaviest(wide_farms, table, row_count) for _ in range(2)]
            entries = _Entries(*map(np.concatenate, zip(entries, *candidates, strict=True)))
            # `sum` would add a single column pairwise, which can change the last bit.
            shares["other_weight"] = table.cumsum()[-1] if table.shape[1] == 1 else table.sum(axis=0)
            shares["farm_count"] = np.count_nonzero(table, axis=0)
        self._add_entries(shares, entries)
        shares["round_farm_count"] = len(self._update_counts)
        shares["round_update_count"] = self._update_counts.total()
        return shares

    def _build_table(self) -> tuple[NDArray[np.int64], Floats, _Entries]:
        """Return the n farms with a wide batch, all their weights (n, 1 or block_count), and other farms'."""
        entries = _Entries(
            np.frombuffer(self._farms, "<i8"),
            np.frombuffer(self._blocks, BLOCK_DTYPE),
            np.frombuffer(self._weights, WEIGHT_DTYPE),
        )
        farms = np.array(sorted(self._wide_weights), np.int64)
        is_wide = np.isin(entries.farms, farms)
        is_uniform = not is_wide.any() and all(map(np.isscalar, self._wide_weights.values()))
        table = np.empty((len(farms), 1 if is_uniform else self._block_count))
        for row, farm in enumerate(farms.tolist()):
            table[row] = self._wide_weights[farm]
        rows = farms.searchsorted(entries.farms[is_wide])
        np.add.at(table, (rows, entries.blocks[is_wide]), entries.weights[is_wide])
        return farms, table, _Entries._make(column[~is_wide] for column in entries)

    def _add_entries(self, shares: Shares, entries: _Entries) -> None:
        """Name each block's two heaviest farms among `entries`, and count the others."""
        row_count = len(shares)
        keys, key_indexes = np.unique(entries.farms * row_count + entries.blocks, return_inverse=True)
        farms, blocks = np.divmod(keys, row_count)
        weights = np.bincount(key_indexes, entries.weights)
        for heaviest in shares["heaviest"].T:
            max_weights = np.zeros(row_count)
            np.maximum.at(max_weights, blocks, weights)
            tied_rows = np.flatnonzero((weights == max_weights[blocks]) & (weights > 0))
            rows = np.full(row_count, -1)
            np.maximum.at(rows, blocks[tied_rows], tied_rows)
            rows = rows[rows >= 0]
            heaviest["weight"] = max_weights
            heaviest["farm"][blocks[rows]] = farms[rows]
            heaviest["update_count"] = [self._update_counts[farm] for farm in heaviest["farm"].tolist()]
            weights[rows] = 0
        shares["other_weight"] += np.bincount(blocks, weights, row_count)
        shares["farm_count"] += np.bincount(blocks, minlength=row_count)


def _pop_heaviest(farms: NDArray[np.int64], table: Floats, block_count: int) -> _Entries:
    """Set the greatest weight in each column of `table` to zero, and return those that were positive."""
    columns = np.arange(table.shape[1])
    max_weights = table.max(axis=0)
    rows = len(table) - 1 - (table == max_weights)[::-1].argmax(axis=0)
    table[rows, columns] = 0
    entries = np.broadcast_arrays(farms[rows], np.arange(block_count), max_weights)
    return _Entries(*(column[entries[2] > 0] for column in entries))


class PartitionSums(NamedTuple):
    """What a version needs of one partition's updates."""

    accumulator: Accumulator
    shares: Shares


class PartitionAccumulator:
    """The sums and the farms' weights of a partition's accepted batches of one round. It keeps no batch."""

    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        self.total = Accumulator(layout)
        self._farm_weights = FarmWeights(layout.block_count)

    def add_batch(self, farm: int, batch: Batch, block_sums: BlockSums | None = None) -> None:
        """`block_sums` is the decoded `batch`, if known. A negative `farm` is unknown, and has no limit."""
        block_sums = block_sums or decode_block_sums(batch, self._layout)
        self.total.add_sums(block_sums)
        if farm >= 0:
            self._farm_weights.add_batch(farm, block_sums, len(batch.members))

    def summarize_sums(self) -> PartitionSums:
        return PartitionSums(self.total, self._farm_weights.compute_shares())


def add_correction(
    correction: Accumulator, batches: Iterable[tuple[int, Batch]], scales: FarmScales, layout: ModelLayout
) -> None:
    """Add to `correction` what applying `scales` changes in the sums of `batches`, each with its farm."""
    for farm, batch in batches:
        blocks, weights, sums = decode_block_sums(batch, layout)
        farm_scales = scales[farm]
        if isinstance(farm_scales, dict):
            changes = np.array([farm_scales.get(block, 1.0) for block in blocks.tolist()]) - 1
        else:
            changes = np.full(len(blocks), farm_scales - 1)
        rows = np.flatnonzero(changes)
        correction.sums[blocks[rows]] += changes[rows, None] * sums[rows]
        correction.weights[blocks[rows]] += changes[rows] * weights[rows]


def compute_farm_scales(
    parts: Sequence[Shares],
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
    if not parts:
        return []
    shares = np.array(np.broadcast_arrays(*parts))
    farm_counts = shares["farm_count"].sum(axis=0)
    fractions = np.full(len(farm_counts), compute_fraction(connected_farm_count))
    # In any other block, the fractions of the updates already sum to 1.
    rows = np.flatnonzero(farm_counts != shares["round_farm_count"].sum(axis=0))
    if has_fleet_limit:
        fractions[rows] = np.maximum(fractions[rows], 1 / farm_counts[rows].clip(1))
    else:
        fractions[rows] = list(map(compute_fraction, farm_counts[rows].tolist()))
    farms = np.concatenate(shares["heaviest"], axis=1).T  # (2 * len(parts), len(farm_counts))
    limits = np.maximum(farms["update_count"] / shares["round_update_count"].sum(axis=0).clip(1), fractions)
    weights = farms["weight"]
    is_limited = np.zeros(farms.shape, bool)
    # Limiting one farm lowers the total, which can put another above its limit. A block's limits sum to at
    # least 1, so one of its farms always stays unlimited.
    while True:
        free_weights = shares["other_weight"].sum(axis=0) + weights.sum(axis=0, where=~is_limited)
        allowed_weights = limits * free_weights / (1 - limits.sum(axis=0, where=is_limited))
        is_above = ~is_limited & (weights > allowed_weights * (1 + 1e-9))
        if not is_above.any():
            break
        is_limited |= is_above
    scales: list[dict[int, dict[int, float]]] = [{} for _ in parts]
    for row, block in np.argwhere(is_limited).tolist():
        by_block = scales[row // 2].setdefault(farms["farm"].item(row, block), {})
        by_block[block] = allowed_weights.item(row, block) / weights.item(row, block)
    return [
        {farm: _merge_factors(factors, len(farm_counts)) for farm, factors in by_farm.items()}
        for by_farm in scales
    ]


def _merge_factors(factors: dict[int, float], block_count: int) -> float | dict[int, float]:
    is_uniform = len(factors) == block_count and len(set(factors.values())) == 1
    return factors[0] if is_uniform else factors

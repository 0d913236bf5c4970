"""A farm's running average of its updates, which a noised batch carries instead of its own mean.

The noise's clip keeps only a batch's direction. Most of one batch's direction is the sampling error of a few
plots and days, which the average removes at no cost in privacy (journal/update-noise.md).
"""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np

from joulefed.learning.aggregation import sum_updates
from joulefed.learning.block_sums import BlockSums
from joulefed.learning.noise import WeightedDays, merge_members

DECAY_FACTOR = 0.8  # Of the earlier updates' weight, per round or batch.
MAX_AGE_ROUND_COUNT = 32  # Their weight is then below 0.1%.


class UpdateAverage(NamedTuple):
    round_id: int  # Of the newest batch.
    sums: BlockSums
    days: WeightedDays  # Of all updates in `sums`.

    def is_expired(self, round_id: int) -> bool:
        return abs(round_id - self.round_id) > MAX_AGE_ROUND_COUNT

    def scale_to_batch(self, batch_sums: BlockSums) -> BlockSums:
        """Return the average as sums with the blocks and weights of `batch_sums`, the newest batch."""
        blocks, weights, _ = batch_sums
        rows = self.sums.blocks.searchsorted(blocks)
        factors = (weights / self.sums.weights[rows]).astype(np.float32)
        return BlockSums(blocks, weights, self.sums.sums[rows] * factors[:, None])


def extend_average(
    average: UpdateAverage | None, round_id: int, batch_sums: BlockSums, members: Collection[WeightedDays]
) -> UpdateAverage:
    if average is None:
        return UpdateAverage(round_id, batch_sums, merge_members(members))
    factor = DECAY_FACTOR ** max(round_id - average.round_id, 1)
    blocks, weights, sums = average.sums
    earlier_sums = BlockSums(blocks, factor * weights, np.float32(factor) * sums)
    earlier_days = average.days._replace(weight=factor * average.days.weight)
    return UpdateAverage(
        round_id, sum_updates([earlier_sums, batch_sums]), merge_members([earlier_days, *members])
    )

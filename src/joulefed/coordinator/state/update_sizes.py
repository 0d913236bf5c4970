"""Each gateway's mean update of block 0 over the last rounds. Only the operator's view depends on it.

It is not in a checkpoint, so it starts again after a takeover.
"""

import numpy as np

from joulefed.learning.block_sums import BlockSums
from joulefed.learning.blocks import Floats
from joulefed.protocol.settings import ModelLayout

DECAY_PER_ROUND = 0.8
MAX_PARAMETER_COUNT = 64  # Bounds the cost per batch and per gateway.


class UpdateSizes:
    def __init__(self, layout: ModelLayout) -> None:
        self._width = min(layout.block_size, MAX_PARAMETER_COUNT)
        self._table = np.zeros((0, 2 + self._width))  # By gateway: the update count, the weight and the sums.

    def add_batch(self, gateway: int, block_sums: BlockSums, update_count: int) -> None:
        if block_sums.blocks[0] == 0:
            self._reserve_rows(gateway + 1)
            row = self._table[gateway]
            row[0] += update_count
            row[1] += block_sums.weights[0]
            row[2:] += block_sums.sums[0, : self._width]

    def decay_sums(self) -> None:
        self._table *= DECAY_PER_ROUND

    def measure_sizes(self, gateway_count: int) -> tuple[Floats, Floats]:
        """Return each gateway's decayed update count, and the norm of its mean update."""
        self._reserve_rows(gateway_count)
        table = self._table[:gateway_count]
        return table[:, 0], np.linalg.norm(table[:, 2:], axis=1) / np.where(table[:, 1] > 0, table[:, 1], 1.0)

    def _reserve_rows(self, row_count: int) -> None:
        if row_count > len(self._table):
            self._table = np.pad(self._table, ((0, 2 * row_count - len(self._table)), (0, 0)))

"""Each gateway's mean update of a model's block 0 over the last rounds. Only the operator's view needs it.

It is not in a checkpoint, so it starts again after a takeover.
"""

import numpy as np

from joulefed.learning.block_sums import BlockSums
from joulefed.learning.blocks import Floats

DECAY_PER_ROUND = 0.8
MAX_PARAMETER_COUNT = 64  # Bounds the cost per batch and per gateway.
MIN_UPDATE_COUNT = 0.01  # Once every decayed count is lower, as for a retired model, its table is freed.


class UpdateSizes:
    def __init__(self) -> None:
        # By model id, and then by gateway: the update count, the weight and the sums.
        self._tables: dict[int, Floats] = {}

    def add_batch(self, model_id: int, gateway: int, block_sums: BlockSums, update_count: int) -> None:
        if block_sums.blocks[0] == 0:
            sums = block_sums.sums[0, :MAX_PARAMETER_COUNT]
            row = self._reserve_rows(model_id, gateway + 1)[gateway]
            row[0] += update_count
            row[1] += block_sums.weights[0]
            row[2 : 2 + len(sums)] += sums

    def decay_sums(self) -> None:
        self._tables = {
            model_id: DECAY_PER_ROUND * table
            for model_id, table in self._tables.items()
            if table[:, 0].max(initial=0.0) >= MIN_UPDATE_COUNT
        }

    def measure_sizes(self, model_id: int, gateway_count: int) -> tuple[Floats, Floats]:
        """Return each gateway's decayed update count, and the norm of its mean update."""
        if model_id not in self._tables:
            return np.zeros(gateway_count), np.zeros(gateway_count)
        table = self._reserve_rows(model_id, gateway_count)[:gateway_count]
        return table[:, 0], np.linalg.norm(table[:, 2:], axis=1) / np.where(table[:, 1] > 0, table[:, 1], 1.0)

    def _reserve_rows(self, model_id: int, row_count: int) -> Floats:
        table = self._tables.get(model_id)
        if table is None:
            table = np.zeros((0, 2 + MAX_PARAMETER_COUNT))
        if row_count > len(table):
            table = self._tables[model_id] = np.pad(table, ((0, 2 * row_count - len(table)), (0, 0)))
        return table

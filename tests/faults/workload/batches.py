"""Valid batches with random content, and defective variants of them."""

import itertools
from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from joulefed.protocol.messages import Batch, Member
from joulefed.protocol.settings import ModelLayout
from tests.faults.checker.batches import encode_dithered_batch, encode_rounded_batch
from tests.faults.markers import create_marker

_OWN_BLOCK_COUNT = 3
_UPDATE_SCALE = 0.05


class BatchFactory:
    def __init__(
        self, layout: ModelLayout, seed: int, precision_bits: int, dense_fraction: float = 0.0
    ) -> None:
        self._dense_fraction = dense_fraction
        self._precision_bits = precision_bits
        self.layouts = {0: layout}  # By model id.
        self.job_models: dict[tuple[int, str], int] = {}  # By round and sensor, unless it is model 0.
        self._generator = np.random.default_rng(seed)
        self._serials = itertools.count()

    def create_batch(
        self, round_id: int, base_version: int, sensor_ids: Sequence[str], weight: float | None = None
    ) -> Batch:
        """Return a batch with new content and a unique marker. Without `weight`, each member's is random."""
        return self._apply_precision(self._create_float32_batch(round_id, base_version, sensor_ids, weight))

    def create_defective_batch(
        self, defect, round_id: int, base_version: int, sensor_ids: Sequence[str]
    ) -> Batch:
        batch = defect(self._create_float32_batch(round_id, base_version, sensor_ids))
        return self._apply_precision(batch)

    def _apply_precision(self, batch: Batch) -> Batch:
        """One batch in four stays float32, as from a gateway of release 0.1.0."""
        marker = batch.sums[:8]
        if self._precision_bits == 32 or marker[4] % 4 == 0:
            return batch
        if self._precision_bits == 1 and self._dense_fraction == 1 and batch.model_id == 0:
            return encode_dithered_batch(batch, marker)
        return encode_rounded_batch(batch, self.layouts[batch.model_id], max(self._precision_bits, 4), marker)

    def _create_float32_batch(
        self, round_id: int, base_version: int, sensor_ids: Sequence[str], weight: float | None = None
    ) -> Batch:
        model_id = self.job_models.get((round_id, sensor_ids[0]), 0)
        layout = self.layouts[model_id]
        members = [
            Member(sensor_id, weight or self._generator.uniform(2.0, 50.0)) for sensor_id in sensor_ids
        ]
        sums: dict[int, np.ndarray] = {}
        weights: dict[int, float] = {}
        is_dense = self._dense_fraction and self._generator.random() < self._dense_fraction
        for member in members:
            own_blocks = self._generator.integers(layout.block_count, size=_OWN_BLOCK_COUNT)
            if is_dense or model_id:
                own_blocks = np.arange(layout.block_count)
            for block in {0, *own_blocks.tolist()}:
                update = self._generator.uniform(-_UPDATE_SCALE, _UPDATE_SCALE, layout.block_size)
                sums[block] = sums.get(block, 0.0) + member.weight * update
                weights[block] = weights.get(block, 0.0) + member.weight
        blocks = sorted(sums)
        marker = create_marker(next(self._serials))
        return Batch(
            round_id=round_id,
            base_version=base_version,
            members=members,
            blocks=np.array(blocks, "<u4").tobytes(),
            weights=np.array([weights[block] for block in blocks], "<f8").tobytes(),
            sums=marker + np.array([sums[block] for block in blocks], "<f4").tobytes()[len(marker) :],
            model_id=model_id,
        )


def _replace_last_sum(batch: Batch, value: float) -> Batch:
    return replace(batch, sums=batch.sums[:-4] + np.array(value, "<f4").tobytes())


def _replace_first_weight(batch: Batch, weight: float) -> Batch:
    return replace(batch, members=[Member(batch.members[0].sensor_id, weight), *batch.members[1:]])


# Each returns a batch that the coordinator must not accept.
DEFECTS = (
    lambda batch: _replace_last_sum(batch, float("nan")),
    lambda batch: _replace_last_sum(batch, float("-inf")),
    lambda batch: _replace_last_sum(batch, 3e38),
    lambda batch: _replace_last_sum(batch, 1e7),
    lambda batch: _replace_first_weight(batch, float("nan")),
    lambda batch: _replace_first_weight(batch, 1e300),
    lambda batch: _replace_first_weight(batch, -1.0),
    lambda batch: replace(batch, members=[*batch.members, batch.members[0]]),
    lambda batch: replace(batch, members=[*batch.members, Member("unregistered", 1.0)]),
    lambda batch: replace(batch, base_version=abs(batch.base_version - 1)),
)

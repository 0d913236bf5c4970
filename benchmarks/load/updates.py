"""The generated gateways' updates, and the version that they must produce. No update is sent twice."""

import asyncio
import itertools
from abc import ABC, abstractmethod
from collections.abc import Iterable, Sequence
from functools import cache

import numpy as np

from joulefed.errors import JoulefedError
from joulefed.learning.aggregation import Accumulator, Update, build_batch
from joulefed.learning.block_sums import round_batch
from joulefed.learning.blocks import ModelSlice
from joulefed.learning.disease import create_trainer
from joulefed.learning.farm_weights import PartitionAccumulator, PartitionSums, compute_farm_scales
from joulefed.learning.series import Observations, Readings, decode_readings
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_model_table
from joulefed.planner.quorum import compute_farm_fraction
from joulefed.protocol.messages import Batch, RoundStatus
from joulefed.protocol.operator import ModelStatus, RoundSummary
from joulefed.protocol.settings import ModelLayout
from joulefed.simulation.dataset import Dataset

DATA_SET_COUNT = 256  # Per generator process: the readings and labels that its sensors share.
READINGS_BYTES = 2**14
TRAINING_PROBABILITY = 0.05  # To keep the generator fast, other jobs rescale their data's last result.


class UpdateSource(ABC):
    """The updates of one gateway's sensors. `slices` is uint32 (sensor_count, slice_block_count)."""

    def __init__(self, sensor_ids: Sequence[str], slices: np.ndarray, layout: ModelLayout, seed: int) -> None:
        self.used_blocks = np.unique(slices)
        self._sensor_ids = sensor_ids
        self.slices = slices
        self._layout = layout
        self._random = np.random.default_rng(seed)

    @abstractmethod
    def create_update(self, blocks: np.ndarray) -> Update:
        """Return a new update whose L2 norm is well below the default `clip_norm`."""

    def build_batch(self, status: RoundStatus, sensors: list[int], precision_bits: int) -> Batch:
        """Return the batch of `sensors` for the open round that `status` describes."""
        updates = {self._sensor_ids[sensor]: self.create_update(self.slices[sensor]) for sensor in sensors}
        batch = build_batch(status.round_id, status.version, updates)
        return round_batch(batch, self._layout, precision_bits, status.clip_norm)


class NormalUpdates(UpdateSource):
    """Independent normal values, which compress least."""

    def create_update(self, blocks: np.ndarray) -> Update:
        delta = self._random.standard_normal((len(blocks), self._layout.block_size), np.float32)
        delta *= delta.size**-0.5
        return Update(blocks, delta, float(self._random.integers(1, 50)))


class TrainedUpdates(UpdateSource):
    """The built-in trainer's output on the stand-in's data, from a partly trained slice."""

    def __init__(self, sensor_ids: Sequence[str], slices: np.ndarray, layout: ModelLayout, seed: int) -> None:
        super().__init__(sensor_ids, slices, layout, seed)
        self._training = _get_training(layout, slices.shape[1])

    def create_update(self, blocks: np.ndarray) -> Update:
        choice, draw = self._random.random(2).tolist()
        index = int(choice * DATA_SET_COUNT)
        if draw < TRAINING_PROBABILITY:
            self._training.updates[index] = self._training.train_slice(blocks, index)
        update = self._training.updates[index]
        return Update(blocks, update.delta * (1 - draw / 4), update.weight)


class _Training:
    """Each job moves the shared block a little, so two jobs on the same data give different updates."""

    def __init__(self, layout: ModelLayout, slice_block_count: int) -> None:
        self._trainer, blocks = create_trainer(layout), np.arange(slice_block_count, dtype=np.uint32)
        dataset = Dataset(1, layout, np.arange(DATA_SET_COUNT), lambda _: blocks)
        self._examples: list[tuple[Readings, Observations]] = [
            (
                decode_readings(dataset.encode_readings(index, 0.0, READINGS_BYTES), 2),
                dataset.get_observations(index),
            )
            for index in range(DATA_SET_COUNT)
        ]
        self._values = np.zeros((slice_block_count, layout.block_size), np.float32)
        self.updates = [self.train_slice(blocks, index) for index in range(DATA_SET_COUNT)]

    def train_slice(self, blocks: np.ndarray, index: int) -> Update:
        trained = self._trainer.train_slice(ModelSlice(blocks, self._values), *self._examples[index])
        delta = trained.values - self._values
        self._values[0] += 0.05 * delta[0]
        return Update(blocks, delta, float(trained.example_count))


_get_training = cache(_Training)
_farm_indexes = itertools.count()
_process_sums: dict[int, PartitionAccumulator] = {}  # By model id.


async def sum_per_process(
    batches: Iterable[Batch], layouts: dict[int, ModelLayout]
) -> dict[int, PartitionSums]:
    """Of the actors that call this together, one gets the sums of all, by model id, and the others none."""
    farm = next(_farm_indexes)
    for batch in batches:
        if batch.model_id not in _process_sums:
            _process_sums[batch.model_id] = PartitionAccumulator(layouts[batch.model_id])
        _process_sums[batch.model_id].add_batch(farm, batch)
    await asyncio.sleep(0)
    return {model_id: _process_sums.pop(model_id).summarize_sums() for model_id in list(_process_sums)}


def verify_version(
    base: np.ndarray,
    published: np.ndarray,
    acknowledged: Sequence[PartitionSums | None],
    summary: RoundSummary,
    status: ModelStatus,
) -> float:
    """Raise JoulefedError unless `published` is `base` plus the coded weighted mean of `acknowledged`.

    Return the fraction of the blocks that were checked. Only the audit checks a block in which a farm exceeds
    its share of the weight.
    """
    precision_bits = status.settings.precision_bits
    total = Accumulator(status.specification.layout)
    parts = list(filter(None, acknowledged))
    is_checked = np.ones(len(base), bool)
    part_scales = compute_farm_scales(
        [part.shares for part in parts], summary.farm_count, compute_farm_fraction
    )
    for part, scales in zip(parts, part_scales, strict=True):
        total.merge(part.accumulator)
        for farm_scales in scales.values():
            is_checked[list(farm_scales) if isinstance(farm_scales, dict) else slice(None)] = False
    expected = compute_version(
        base, total, get_model_table(status.specification), precision_bits, summary.round_id
    )
    errors = np.abs(published - expected)[is_checked]
    tolerance = 1e-6 * max(np.abs(published).max(), np.abs(base).max())
    # Another order of summation can move a value across a rounding threshold, about once in 10 million.
    allowed_count = 0 if precision_bits == 32 else 2 + base.size // 10**6
    different_count = np.count_nonzero(~(errors <= tolerance))
    if different_count > allowed_count or (errors > 2 * np.abs(expected - base).max()).any():
        raise JoulefedError(
            f"{different_count} values of version {summary.version} differ from the acknowledged updates' "
            f"mean, by up to {errors.max():g}"
        )
    return float(is_checked.mean())

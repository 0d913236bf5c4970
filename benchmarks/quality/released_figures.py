"""What a gateway's own code releases, split into its signal and its noise. Requires PyTorch.

Nothing here uses the formulas of the budgets: the signal is the output with the random bytes replaced.
"""

import math
import sys
import tempfile
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple
from unittest.mock import patch

import numpy as np
import torch
from torch import Tensor

from joulefed.gateway.backhaul.sealing import SealTerms
from joulefed.gateway.config import ModelConfig
from joulefed.gateway.jobs import score_noise
from joulefed.gateway.store.update_pool import PartialSum
from joulefed.learning.aggregation import Update, sum_updates
from joulefed.learning.block_sums import decode_block_sums
from joulefed.learning.blocks import Values
from joulefed.learning.dithering import MIN_DENSE_VALUE_COUNT
from joulefed.learning.noise import REFILL_INTERVAL_S, WeightedDays
from joulefed.learning.tensors import get_table
from joulefed.protocol.messages import ModelTerms
from joulefed.protocol.models import DEFAULT_LABEL_KIND
from joulefed.protocol.settings import ModelLayout, ModelSettings
from joulefed.protocol.tensors import Tensor as NamedTensor
from quality.federation import BLOCK_SIZE, DEFAULT_SETTINGS
from quality.memory_ledger import MemoryLedger

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))
from tests.support.sealing import create_sealer, create_zero_bytes

START_UNIX_S = 1e9
MODEL = ModelSettings(trainer="custom:Trainer")


class Schedule(NamedTuple):
    """How one gateway seals the same updates, in a fleet of `farm_count` farms like its own."""

    round_count: int
    precision_bits: int = 32
    batches_per_round: int = 1  # More are resealed ones, or those of further models.
    has_further_models: bool = False
    restarts: bool = False  # Before each batch.
    farm_count: int = 100
    tensors: tuple[NamedTensor, ...] = ()


def sum_sensors(updates: Tensor, day_count: int, layout: ModelLayout) -> PartialSum:
    """`updates` (sensor, value) may be shorter than `layout`."""
    blocks = get_table(layout).all_blocks
    deltas = np.zeros((len(updates), layout.block_count * layout.block_size), np.float32)
    deltas[:, : updates.shape[1]] = updates
    members = {f"s{index}": WeightedDays(day_count, day_count) for index in range(len(updates))}
    rows = [Update(blocks, delta.reshape(len(blocks), -1), day_count) for delta in deltas]
    return PartialSum(members, sum_updates(rows))


def seal_means(updates: Tensor, day_count: int, schedule: Schedule, total_ratio: float) -> Iterator[Values]:
    """Yield the mean update (value,) of each batch, as the coordinator decodes it."""
    layout = ModelLayout(math.ceil(updates.shape[1] / BLOCK_SIZE), BLOCK_SIZE)
    table = get_table(layout, schedule.tensors)
    part = sum_sensors(updates, day_count, layout)
    model_terms = ModelTerms(quorum=schedule.farm_count * len(updates))
    unix_time_s = START_UNIX_S
    sealer = None

    def get_unix_time() -> float:
        return unix_time_s

    with tempfile.TemporaryDirectory() as directory:
        for index in range(schedule.round_count * schedule.batches_per_round):
            round_index, batch_index = divmod(index, schedule.batches_per_round)
            unix_time_s = START_UNIX_S + REFILL_INTERVAL_S * round_index
            if sealer is None or schedule.restarts:
                sealer = create_sealer(Path(directory), get_unix_time, update_signal_ratio=total_ratio)
            model_id = batch_index if schedule.has_further_models else 0
            config = ModelConfig(
                model_id, f"model-{model_id}", DEFAULT_LABEL_KIND, MODEL, Path(directory), "farm", True
            )
            clip_norm = DEFAULT_SETTINGS.clip_norm
            terms = SealTerms(
                round_index + 1, 0, schedule.precision_bits, clip_norm, table, model_terms, config
            )
            batch = sealer.seal_batch([part], terms)
            assert batch.precision_bits == schedule.precision_bits
            _, weights, sums = decode_block_sums(batch, layout)
            yield (sums / weights[:, None].astype(np.float32)).ravel()


def seal_signals(updates: Tensor, day_count: int, schedule: Schedule, total_ratio: float) -> Tensor:
    """Return what `seal_means` yields (batch, value) if the noise is 0 and the precision is 32 bits."""
    with patch("joulefed.gateway.backhaul.sealing.os") as sealing_os:
        sealing_os.urandom = create_zero_bytes
        means = seal_means(updates, day_count, schedule._replace(precision_bits=32), total_ratio)
        return torch.from_numpy(np.array(list(means)))


def measure_signal_ratios(
    sensor_count: int, day_count: int, schedule: Schedule, total_ratio: float, batch_counts: Sequence[int]
) -> list[float]:
    """Return the ratio of the best linear combination of the first n batches, for n in `batch_counts`.

    The covariance between the batches' noise is measured, so noise that a difference cancels would show.
    """
    update = torch.randn(MIN_DENSE_VALUE_COUNT)
    updates = (update * DEFAULT_SETTINGS.clip_norm / update.norm()).expand(sensor_count, -1)
    signals = seal_signals(updates, day_count, schedule, total_ratio)
    noise = torch.from_numpy(np.array(list(seal_means(updates, day_count, schedule, total_ratio)))) - signals
    scatter = (noise @ noise.T).double()
    norms = signals.norm(dim=1).double()
    ratios = []
    for count in batch_counts:
        covariance = scatter[:count, :count] / (len(update) - count - 1)  # So that its inverse is unbiased.
        ratios.append(math.sqrt(norms[:count] @ torch.linalg.solve(covariance, norms[:count])))
    return ratios


@dataclass
class _ScoreSignals(score_noise.ScoreNoise):
    """Adds no noise, and keeps each change in units of the noise that it would get."""

    figures: list[float] = field(default_factory=list)
    last_std: float = 0.0

    def release_change(self, change: float, day_count: int) -> float:
        released = super().release_change(change, day_count)
        self.figures.append(released / self.last_std)
        return released

    def draw_noise(self, std: float) -> float:
        self.last_std = std
        return 0.0


def release_score_signals(
    losses: Sequence[float], metrics: Sequence[float], day_count: int, total_ratio: float
) -> list[float]:
    """Score one version per round against version 0. Return changes, levels and metrics over their noise."""
    time_s = START_UNIX_S
    signals = _ScoreSignals(MemoryLedger(lambda: time_s), total_ratio)
    series = score_noise.ScoreSeries(signals)

    def get_metrics(version: int) -> dict[str, float]:
        return {"bias": metrics[version]}

    for version, loss in enumerate(losses):
        time_s += REFILL_INTERVAL_S
        scores = series.release_scores({0: losses[0], version: loss}, 0, day_count, get_metrics)
        if scores[version].metrics:
            level_std = signals.last_std / score_noise.METRIC_NOISE_FACTOR
            signals.figures += [loss / level_std, scores[version].metrics["bias"] / signals.last_std]
    return signals.figures

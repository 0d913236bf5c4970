"""Federated rounds of a dense trainer on synthetic farms, in one process. Requires PyTorch.

Subclass `Federation` to add noise or a coding: each farm's batch passes through `transmit_batch`, and each
round's mean through `transmit_step`.
"""

import math
import sys
from dataclasses import dataclass, field
from functools import cached_property
from pathlib import Path
from typing import NamedTuple

import numpy as np
import torch

from joulefed.learning.aggregation import Update, clip_update
from joulefed.learning.blocks import ModelSlice, Values
from joulefed.learning.history_sample import sample_history
from joulefed.learning.labels import compute_bit_probabilities, decode_label_bits
from joulefed.learning.series import Observations, Times
from joulefed.protocol.settings import ModelLayout, RoundSettings
from quality.synthetic_farms import HISTORY_DAY_COUNT, TEST_DAYS, Farm, Plot

EXAMPLE_DIRECTORY = Path(__file__).resolve().parents[2] / "examples" / "network"
sys.path.append(str(EXAMPLE_DIRECTORY))

from disease_network import NetworkTrainer, build_inputs, build_network  # noqa: E402

BLOCK_SIZE = 256
MAX_TEST_PLOT_COUNT = 300
DEFAULT_SETTINGS = RoundSettings(quorum=200)


class FarmBatch(NamedTuple):
    """One farm's jobs in one round."""

    farm: Farm
    round_id: int
    updates: list[Update]  # Clipped.
    times_s: list[Times]  # Of each update's observations.
    sums: Values  # (block_count, block_size): the updates times their weights.
    weight: float


def create_trainer(network: torch.nn.Module | None = None) -> NetworkTrainer:
    """Return the example's trainer, for its own network or another that maps (n, 96) inputs to n risks."""
    network = build_network() if network is None else network
    value_count = sum(tensor.numel() for tensor in network.state_dict().values())
    return NetworkTrainer(ModelLayout(math.ceil(value_count / BLOCK_SIZE), BLOCK_SIZE), network)


@dataclass
class Federation:
    """Each round trains `settings.quorum` random plots, or all if there are fewer."""

    farms: list[Farm]
    trainer: NetworkTrainer = field(default_factory=create_trainer)
    settings: RoundSettings = DEFAULT_SETTINGS
    seed: int = 0
    known_days: slice = field(default_factory=lambda: slice(HISTORY_DAY_COUNT))

    @cached_property
    def plots(self) -> list[Plot]:
        return [plot for farm in self.farms for plot in farm.plots]

    @cached_property
    def test_plots(self) -> list[Plot]:
        return self.plots[:: math.ceil(len(self.plots) / MAX_TEST_PLOT_COUNT)]

    def transmit_batch(self, batch: FarmBatch) -> Values:
        """Return `batch.sums` as the coordinator decodes them."""
        return batch.sums

    def transmit_step(self, step: Values) -> Values:
        """Return the round's mean update as the gateways decode it."""
        return step

    def get_training_labels(self, farm: Farm, plot: Plot) -> Observations:
        return Observations(plot.labels.times_s[self.known_days], plot.labels.values[self.known_days])

    def run_round(self, weights: Values, round_id: int) -> Values:
        """Return the version after `weights`."""
        order = np.random.default_rng((self.seed, round_id)).permutation(len(self.plots))
        chosen_ids = {self.plots[index].plot_id for index in order[: self.settings.quorum]}
        sums = np.zeros_like(weights)
        total_weight = 0.0
        for farm in self.farms:
            plots = [plot for plot in farm.plots if plot.plot_id in chosen_ids]
            if plots:
                batch = self.train_farm(weights, farm, plots, round_id)
                sums += self.transmit_batch(batch)
                total_weight += batch.weight
        return weights + self.transmit_step(sums / np.float32(total_weight))

    def train_farm(self, weights: Values, farm: Farm, plots: list[Plot], round_id: int) -> FarmBatch:
        blocks = np.arange(len(weights), dtype=np.uint32)
        updates = []
        times_s = []
        sums = np.zeros_like(weights)
        for plot in plots:
            labels = sample_history(self.get_training_labels(farm, plot), plot.plot_id, round_id)
            trained = self.trainer.train_slice(ModelSlice(blocks, weights.copy()), plot.readings, labels)
            update = Update(blocks, trained.values - weights, trained.example_count)
            update = clip_update(update, self.settings.clip_norm, self.settings.max_weight)
            sums += np.float32(update.weight) * update.delta
            updates.append(update)
            times_s.append(labels.times_s)
        return FarmBatch(farm, round_id, updates, times_s, sums, sum(update.weight for update in updates))

    def compute_test_loss(self, weights: Values) -> float:
        """Return the expected log loss on true labels of the days that follow all training."""
        return float(self.compute_plot_losses(weights).mean())

    def compute_plot_losses(self, weights: Values) -> Values:
        """Return that loss for each of `test_plots`."""
        inputs, risks = self._test_examples
        with torch.no_grad():
            predictions = self.trainer.load_network(weights).eval()(inputs).nan_to_num(0.0)
        losses = torch.nn.functional.binary_cross_entropy(predictions, risks, reduction="none")
        return losses.view(len(self.test_plots), -1).mean(1).numpy()

    def compute_central_loss(self) -> float:
        """Return the lowest test loss among 30 checkpoints of Adam on all known randomized labels."""
        days = self.known_days
        inputs = torch.cat([build_inputs(plot.readings, plot.labels.times_s[days])[0] for plot in self.plots])
        labels = np.concatenate([plot.labels.values[days] for plot in self.plots])
        bits, flip_probabilities = map(torch.from_numpy, decode_label_bits(labels))
        weights = self.trainer.initialize_weights()
        network = self.trainer.load_network(weights)
        optimizer = torch.optim.Adam(network.parameters(), 3e-4)
        generator = np.random.default_rng(self.seed)
        batch_size = 128 if len(labels) < 20_000 else 1024
        losses = []
        for _ in range(30):
            network.train()
            for rows in generator.integers(len(labels), size=(25, batch_size)):
                optimizer.zero_grad()
                probabilities = compute_bit_probabilities(network(inputs[rows]), flip_probabilities[rows])
                torch.nn.functional.binary_cross_entropy(probabilities, bits[rows]).backward()
                optimizer.step()
            self.trainer.write_tensors(network.state_dict(), weights)
            losses.append(self.compute_test_loss(weights))
        return min(losses)

    @cached_property
    def _test_examples(self) -> tuple[torch.Tensor, torch.Tensor]:
        plots = self.test_plots
        inputs = torch.cat([build_inputs(plot.readings, plot.labels.times_s[TEST_DAYS])[0] for plot in plots])
        risks = np.concatenate([plot.risks[TEST_DAYS] for plot in plots])
        return inputs, torch.from_numpy(risks).float()

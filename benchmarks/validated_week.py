"""A simulated week of the example network, with the product's validation and resting. Requires PyTorch.

There are 96 periods a day, and one new label per plot and day. It prints the test loss of the forecast's
version, as a percentage above central training on all of the week's labels. With --defaults, batches, steps
and scores have the product's default noise and coding.
"""

import argparse
import json
from collections import defaultdict
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from joulefed.coordinator.state import validation
from joulefed.gateway.jobs.validation import MIN_LABEL_COUNT, SUM_NOISE_STD
from joulefed.learning import noise
from joulefed.learning.aggregation import Accumulator, pack_batch, sum_updates
from joulefed.learning.block_sums import BlockSums, decode_block_sums, round_batch
from joulefed.learning.blocks import Values
from joulefed.learning.held_out import compute_validation_losses, split_history
from joulefed.learning.series import Observations
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.messages import Member
from joulefed.protocol.settings import ModelSettings
from joulefed.protocol.training import TrainingState, Validation, ValidationFigures, VersionLoss
from quality.federation import DEFAULT_SETTINGS, FarmBatch, Federation, build_inputs
from quality.synthetic_farms import HISTORY_DAY_COUNT, Farm, Plot, generate_farms

DAY_COUNT = 7
PERIODS_PER_DAY = 96


class Period(NamedTuple):
    has_round: bool
    forecast_loss: float


@dataclass
class ValidatedFederation(Federation):
    def get_training_labels(self, farm: Farm, plot: Plot) -> Observations:
        return split_history(farm.farm_id, super().get_training_labels(farm, plot))[0]

    def simulate_week(self, history_day_count: int) -> list[Period]:
        state = TrainingState()
        version = 0
        versions = {version: self.trainer.initialize_weights()}
        test_losses: dict[int, float] = {}
        periods = []
        for day in range(DAY_COUNT):
            self.known_days = slice(HISTORY_DAY_COUNT - history_day_count, HISTORY_DAY_COUNT + day + 1)
            examples = [self._collect_held_out_examples(farm) for farm in self.farms]
            farm_losses: dict[int, list[float]] = {}
            for period in range(day * PERIODS_PER_DAY, (day + 1) * PERIODS_PER_DAY):
                versions = {key: versions[key] for key in {version, *state.kept_versions}}
                for key in versions.keys() - farm_losses.keys():
                    farm_losses[key] = self.score_version(versions[key], examples)
                farms = [
                    (
                        Validation(
                            0,
                            len(labels),
                            tuple(VersionLoss(key, farm_losses[key][index]) for key in versions),
                        ),
                    )
                    for index, (_, labels) in enumerate(examples)
                    if len(labels) >= MIN_LABEL_COUNT
                ]
                figures = ValidationFigures(tuple(farms), label_digest=day)
                state = validation.review_training(state, figures, self.settings, version)
                if validation.is_revert_due(state, self.settings):
                    version += 1
                    versions[version] = versions[state.best_version]
                    state = validation.record_revert(state, figures, self.settings, version)
                served_version = version if state.served_version is None else state.served_version
                if served_version not in test_losses:
                    test_losses[served_version] = self.compute_test_loss(versions[served_version])
                periods.append(Period(not state.is_resting, test_losses[served_version]))
                if not state.is_resting:
                    versions[version + 1] = self.run_round(versions[version], period + 1)
                    version += 1
        return periods

    def _collect_held_out_examples(self, farm: Farm) -> tuple[torch.Tensor, Values]:
        inputs = []
        labels = []
        for plot in farm.plots:
            _, held_out = split_history(farm.farm_id, super().get_training_labels(farm, plot))
            inputs.append(build_inputs(plot.readings, held_out.times_s)[0])
            labels.append(held_out.values)
        return torch.cat(inputs), np.concatenate(labels)

    def score_version(self, weights: Values, examples: list[tuple[torch.Tensor, Values]]) -> list[float]:
        network = self.trainer.load_network(weights).eval()
        with torch.no_grad():
            return [
                compute_validation_losses({0: network(inputs).double().numpy()}, labels, (0, 1))[0]
                if len(labels)
                else 0.0
                for inputs, labels in examples
            ]


@dataclass
class DefaultFederation(ValidatedFederation):
    """Adds the noise and the codings of `gateway.backhaul.sealing` and of the leader."""

    signal_ratio: float = noise.DEFAULT_SIGNAL_RATIO
    _budgets: dict[str, noise.NoiseBudget] = field(default_factory=lambda: defaultdict(noise.NoiseBudget))
    _round_id: int = 0

    def __post_init__(self) -> None:
        layout = self.trainer.layout
        parameter_count = layout.block_count * layout.block_size
        model = ModelSettings(
            trainer="custom", parameter_count=parameter_count, tensor_shapes=self.trainer.shapes
        )
        self._table = get_model_table(model)
        self._generator = np.random.default_rng(self.seed)

    def transmit_batch(self, batch: FarmBatch) -> Values:
        self._round_id = batch.round_id
        table = self._table
        settings = self.settings
        members = [
            noise.WeightedDays(update.weight, noise.count_days(times_s))
            for update, times_s in zip(batch.updates, batch.times_s, strict=True)
        ]
        noise_std = noise.compute_noise_std(table.layout, len(members) / settings.quorum, settings.noise_std)
        signal_ratio, self._budgets[batch.farm.farm_id] = self._budgets[batch.farm.farm_id].spend_on_batch(
            batch.round_id, settings.period_s * batch.round_id, members, self.signal_ratio
        )
        sums = sum_updates(batch.updates)
        sums = noise.add_noise(sums, batch.weight, table, noise_std, signal_ratio, self._generator.bytes)
        message = replace(
            pack_batch(batch.round_id, 0, [Member("farm", batch.weight)], sums), noise_std=noise_std
        )
        message = round_batch(message, table, settings.precision_bits, settings.clip_norm)
        return decode_block_sums(message, table.layout).sums

    def transmit_step(self, step: Values) -> Values:
        sums = Accumulator(self._table.layout)
        sums.add_sums(BlockSums(self._table.all_blocks, np.ones(len(step)), step))
        return compute_version(
            np.zeros_like(step), sums, self._table, self.settings.precision_bits, self._round_id
        )

    def score_version(self, weights: Values, examples: list[tuple[torch.Tensor, Values]]) -> list[float]:
        label_counts = np.array([max(len(labels), 1) for _, labels in examples])
        return self._generator.normal(
            super().score_version(weights, examples), SUM_NOISE_STD / label_counts
        ).tolist()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--farms", type=int, default=10)
    parser.add_argument("--quorum", type=int, help="Default: a quarter of the plots, as in `cluster init`.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--history-days", type=int, default=HISTORY_DAY_COUNT, help="Of labels at the start.")
    parser.add_argument("--rest-after-versions", type=int, default=DEFAULT_SETTINGS.rest_after_versions)
    parser.add_argument("--defaults", action="store_true", help="Add the default noise and coding.")
    parser.add_argument("--signal-ratio", type=float, default=noise.DEFAULT_SIGNAL_RATIO)
    arguments = parser.parse_args()
    farms = generate_farms(arguments.farms, arguments.seed)
    quorum = arguments.quorum or sum(len(farm.plots) for farm in farms) // 4
    settings = replace(DEFAULT_SETTINGS, quorum=quorum, rest_after_versions=arguments.rest_after_versions)
    federation = ValidatedFederation(farms, settings=settings, seed=arguments.seed)
    if arguments.defaults:
        federation = DefaultFederation(
            farms, settings=settings, seed=arguments.seed, signal_ratio=arguments.signal_ratio
        )
    periods = federation.simulate_week(arguments.history_days)
    central_loss = federation.compute_central_loss()
    excess = (100 * (np.array([period.forecast_loss for period in periods]) / central_loss - 1)).round(2)
    result = {
        "central_loss": round(central_loss, 4),
        "round_count": sum(period.has_round for period in periods),
        "excess_percent_after_6_hours": excess[PERIODS_PER_DAY // 4],
        "excess_percent_by_day": excess[PERIODS_PER_DAY - 1 :: PERIODS_PER_DAY].tolist(),
        "worst_excess_percent_after_6_hours": excess[PERIODS_PER_DAY // 4 :].max(),
        "worst_excess_percent_after_1_day": excess[PERIODS_PER_DAY:].max(),
    }
    print(json.dumps(vars(arguments) | result))


if __name__ == "__main__":
    main()

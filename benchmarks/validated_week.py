"""A simulated week of the example network, with the product's validation and resting. Requires PyTorch.

There are 96 periods a day, and one new label per plot and day. It prints the test loss of the forecast's
version, as a percentage above central training on all of the week's labels. It also prints that of the farms'
fine-tuned forecasts: after 6 hours, 1 day and 7 days, and with up to ten farms at each new best version in
between. With --defaults, batches, steps and scores have the product's default noise and coding, and each farm
checks the best version.
"""

import argparse
import json
import math
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from joulefed.client.versions import CachedModel
from joulefed.coordinator.state import validation
from joulefed.gateway.forecast.fine_tuning import fine_tune_model
from joulefed.gateway.forecast.guard import MAX_LOSS_INCREASE
from joulefed.gateway.jobs.score_noise import ScoreNoise, ScoreSeries
from joulefed.gateway.jobs.validation import MIN_LABEL_COUNT, round_loss
from joulefed.learning import noise
from joulefed.learning.aggregation import Accumulator, pack_batch, sum_updates
from joulefed.learning.block_sums import BlockSums, decode_block_sums, round_batch
from joulefed.learning.blocks import Floats, Values
from joulefed.learning.held_out import compute_validation_losses, split_history
from joulefed.learning.series import Observations
from joulefed.learning.steps import compute_version
from joulefed.learning.tensors import get_model_table
from joulefed.protocol.messages import Member
from joulefed.protocol.settings import ModelSettings
from joulefed.protocol.training import TrainingState, Validation, ValidationFigures, VersionLoss
from quality.federation import DEFAULT_SETTINGS, FarmBatch, Federation, build_inputs
from quality.memory_ledger import MemoryLedger
from quality.synthetic_farms import HISTORY_DAY_COUNT, Farm, Plot, generate_farms, list_evidence

DAY_COUNT = 7
SMALL_FARM_COUNT = 10


class Period(NamedTuple):
    has_round: bool
    best_loss: float  # Of the fleet's choice.
    forecast_loss: float  # Of the version that each farm has chosen.
    fine_tuned_loss: float | None


class Examples(NamedTuple):
    inputs: torch.Tensor
    labels: Values
    day_count: int


@dataclass
class ValidatedFederation(Federation):
    time_s: float = 0.0

    def get_training_labels(self, farm: Farm, plot: Plot) -> Observations:
        return split_history(farm.farm_id, super().get_training_labels(farm, plot))[0]

    def simulate_week(self, history_day_count: int, periods_per_day: int) -> list[Period]:
        fine_tuned_periods = (periods_per_day // 4, periods_per_day - 1, DAY_COUNT * periods_per_day - 1)
        state = TrainingState()
        version = 0
        versions = {version: self.trainer.initialize_weights()}
        test_losses: dict[int, Floats] = {}  # By farm.
        periods = []
        best_weights: dict[int, Values] = {}
        for day in range(DAY_COUNT):
            self.known_days = slice(HISTORY_DAY_COUNT - history_day_count, HISTORY_DAY_COUNT + day + 1)
            examples = [self._collect_held_out_examples(farm) for farm in self.farms]
            farm_losses: dict[int, list[float]] = {}
            for period in range(day * periods_per_day, (day + 1) * periods_per_day):
                self.time_s = self.settings.period_s * (period + 1)
                versions = {key: versions[key] for key in {version, *state.kept_versions}}
                for key in versions.keys() - farm_losses.keys():
                    farm_losses[key] = self._score_version(versions[key], examples)
                farms = [
                    (
                        self.declare_losses(
                            index, {key: farm_losses[key][index] for key in versions}, item, state
                        ),
                    )
                    for index, item in enumerate(examples)
                    if len(item.labels) >= MIN_LABEL_COUNT
                ]
                figures = ValidationFigures(tuple(farms), label_digest=day)
                state = validation.review_training(state, figures, self.settings, version)
                if validation.is_revert_due(state, self.settings):
                    version += 1
                    versions[version] = versions[state.best_version]
                    state = replace(state, last_copy=(version, state.best_version))
                    state = validation.record_revert(state, figures, self.settings, version)
                best_version = version if state.served_version is None else state.served_version
                is_fine_tuned = period in fine_tuned_periods
                if best_version not in test_losses:
                    if len(self.farms) <= SMALL_FARM_COUNT and period > fine_tuned_periods[0]:
                        is_fine_tuned |= best_version != version or not state.is_resting  # Not a revert.
                    best_weights[best_version] = versions[best_version]
                    test_losses[best_version] = self._compute_test_losses(versions[best_version])
                    forecast_versions = self.choose_forecast_versions(best_version, versions[best_version])
                forecast_losses = [test_losses[key][index] for index, key in enumerate(forecast_versions)]
                losses = (test_losses[best_version].mean(), np.mean(forecast_losses))
                fine_tuned_loss = None
                if is_fine_tuned:
                    fine_tuned_loss = self._compute_fine_tuned_loss(
                        list(map(best_weights.get, forecast_versions))
                    )
                periods.append(Period(not state.is_resting, *losses, fine_tuned_loss))
                if not state.is_resting:
                    versions[version + 1] = self.run_round(versions[version], period + 1)
                    version += 1
        return periods

    def declare_losses(
        self, farm_index: int, losses: dict[int, float], examples: Examples, state: TrainingState
    ) -> Validation:
        return Validation(0, len(examples.labels), tuple(VersionLoss(*item) for item in losses.items()))

    def choose_forecast_versions(self, best_version: int, weights: Values) -> list[int]:
        """Return each farm's, given the fleet's new choice."""
        return [best_version] * len(self.farms)

    def _compute_fine_tuned_loss(self, farm_weights: list[Values]) -> float:
        blocks = np.arange(self.trainer.layout.block_count, dtype=np.uint32)
        losses = []
        for index, farm in enumerate(self.farms):
            model = CachedModel(0, blocks, farm_weights[index])
            evidence = list_evidence(farm, blocks, self.known_days)
            weights = fine_tune_model(self.trainer, model, evidence, farm.farm_id).values
            losses.append(self._compute_test_losses(weights)[index])
        return float(np.mean(losses))

    def _collect_held_out_examples(self, farm: Farm) -> Examples:
        inputs = []
        labels = []
        for plot in farm.plots:
            _, held_out = split_history(farm.farm_id, super().get_training_labels(farm, plot))
            inputs.append(build_inputs(plot.readings, held_out.times_s)[0])
            labels.append(held_out.values)
        return Examples(torch.cat(inputs), np.concatenate(labels), len(labels[0]))

    def _score_version(self, weights: Values, examples: list[Examples]) -> list[float]:
        network = self.trainer.load_network(weights).eval()
        with torch.no_grad():
            return [
                compute_validation_losses({0: network(inputs).double().numpy()}, labels, (0, 1))[0]
                if len(labels)
                else 0.0
                for inputs, labels, _ in examples
            ]

    def _compute_test_losses(self, weights: Values) -> Floats:
        """Return `compute_test_loss` by farm. The farms' test plots differ in number by at most one."""
        farm_indexes = {plot.plot_id: index for index, farm in enumerate(self.farms) for plot in farm.plots}
        indexes = [farm_indexes[plot.plot_id] for plot in self.test_plots]
        sums = np.bincount(indexes, self.compute_plot_losses(weights), len(self.farms))
        return sums * len(self.farms) / len(indexes)


@dataclass
class DefaultFederation(ValidatedFederation):
    """Adds the noise and the codings of `gateway.backhaul.sealing` and of the leader."""

    signal_ratio: float = noise.DEFAULT_SIGNAL_RATIO
    _round_id: int = 0

    def __post_init__(self) -> None:
        layout = self.trainer.layout
        parameter_count = layout.block_count * layout.block_size
        model = ModelSettings(
            trainer="custom", parameter_count=parameter_count, tensor_shapes=self.trainer.shapes
        )
        self._table = get_model_table(model)
        self._generator = np.random.default_rng(self.seed)
        self._stores = {farm.farm_id: MemoryLedger(lambda: self.time_s) for farm in self.farms}
        self._series = [
            ScoreSeries(ScoreNoise(store, self.signal_ratio, self._generator.bytes))
            for store in self._stores.values()
        ]
        self._forecast_versions = [0] * len(self.farms)
        self._reference_losses = [math.inf] * len(self.farms)
        self._true_examples = [self._collect_true_examples(farm) for farm in self.farms]

    def transmit_batch(self, batch: FarmBatch) -> Values:
        self._round_id = batch.round_id
        table = self._table
        settings = self.settings
        members = [
            noise.WeightedDays(update.weight, noise.count_days(times_s))
            for update, times_s in zip(batch.updates, batch.times_s, strict=True)
        ]
        store = self._stores[batch.farm.farm_id]
        signal_ratio, budget = store.ledger.budget.spend_on_batch(
            batch.round_id, self.time_s, members, self.signal_ratio
        )
        store.save_ledger(replace(store.ledger, budget=budget))
        noise_std = noise.compute_noise_std(table.layout, len(members) / settings.quorum, settings.noise_std)
        noise_std *= budget.noise_fraction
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

    def declare_losses(
        self, farm_index: int, losses: dict[int, float], examples: Examples, state: TrainingState
    ) -> Validation:
        series = self._series[farm_index]
        scores = series.release_scores(losses, state.best_version, examples.day_count, lambda _: {})
        return Validation(
            0,
            len(examples.labels),
            tuple(VersionLoss(version, round_loss(score.loss)) for version, score in scores.items()),
            noise_std=math.sqrt(series.reference.variance),
            has_budget=series.noise.ledger.has_batch_budget(),
        )

    def choose_forecast_versions(self, best_version: int, weights: Values) -> list[int]:
        """Follow `gateway.forecast.guard`, but on the observations that the week starts with."""
        network = self.trainer.load_network(weights).eval()
        for index, (inputs, labels) in enumerate(self._true_examples if best_version else ()):
            days = slice(self.known_days.start, HISTORY_DAY_COUNT)
            with torch.no_grad():
                risks = network(inputs[:, days].flatten(0, 1))
            loss = float(torch.nn.functional.binary_cross_entropy(risks, labels[:, days].flatten()))
            if loss <= (1 + MAX_LOSS_INCREASE) * self._reference_losses[index]:
                self._forecast_versions[index] = best_version
                self._reference_losses[index] = min(loss, self._reference_losses[index])
        return self._forecast_versions.copy()

    @staticmethod
    def _collect_true_examples(farm: Farm) -> tuple[torch.Tensor, torch.Tensor]:
        """Return the inputs (plot, day, 96) and the true labels (plot, day)."""
        inputs = [build_inputs(plot.readings, plot.true_labels.times_s)[0] for plot in farm.plots]
        return torch.stack(inputs), torch.from_numpy(
            np.stack([plot.true_labels.values for plot in farm.plots])
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--farms", type=int, default=10)
    parser.add_argument("--quorum", type=int, help="Default: a quarter of the plots, as in `cluster init`.")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--history-days", type=int, default=HISTORY_DAY_COUNT, help="Of labels at the start.")
    parser.add_argument("--periods-per-day", type=int, default=96)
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
    periods_per_day = arguments.periods_per_day
    periods = federation.simulate_week(arguments.history_days, periods_per_day)
    central_loss = federation.compute_central_loss()
    excess = (100 * (np.array([period.forecast_loss for period in periods]) / central_loss - 1)).round(2)
    result = {
        "central_loss": round(central_loss, 4),
        "round_count": sum(period.has_round for period in periods),
        "excess_percent_after_6_hours": excess[periods_per_day // 4],
        "excess_percent_of_best_version": round(100 * (periods[-1].best_loss / central_loss - 1), 2),
        "excess_percent_by_day": excess[periods_per_day - 1 :: periods_per_day].tolist(),
        "worst_excess_percent_after_6_hours": excess[periods_per_day // 4 :].max(),
        "worst_excess_percent_after_1_day": excess[periods_per_day:].max(),
        "fine_tuned_excess_percent": [
            round(100 * (period.fine_tuned_loss / central_loss - 1), 2)
            for period in periods
            if period.fine_tuned_loss
        ],
    }
    print(json.dumps(vars(arguments) | result))


if __name__ == "__main__":
    main()

"""A simulated week of the example network, with the product's validation and resting. Requires PyTorch.

There are 96 periods a day, and one new label per plot and day. It prints the test loss of the forecast's
version, as a percentage above central training on all of the week's labels.
"""

import argparse
import json
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import torch
from msgspec.structs import replace

from joulefed.coordinator.state import validation
from joulefed.gateway.jobs.validation import MIN_LABEL_COUNT
from joulefed.learning.blocks import Values
from joulefed.learning.held_out import compute_validation_losses, split_history
from joulefed.learning.series import Observations
from joulefed.protocol.training import TrainingState, Validation, ValidationFigures, VersionLoss
from quality.federation import DEFAULT_SETTINGS, Federation, build_inputs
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
                    farm_losses[key] = self._score_version(versions[key], examples)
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

    def _score_version(self, weights: Values, examples: list[tuple[torch.Tensor, Values]]) -> list[float]:
        network = self.trainer.load_network(weights).eval()
        with torch.no_grad():
            return [
                compute_validation_losses({0: network(inputs).double().numpy()}, labels, (0, 1))[0]
                if len(labels)
                else 0.0
                for inputs, labels in examples
            ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--farms", type=int, default=10)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--history-days", type=int, default=HISTORY_DAY_COUNT, help="Of labels at the start.")
    parser.add_argument("--rest-after-versions", type=int, default=DEFAULT_SETTINGS.rest_after_versions)
    arguments = parser.parse_args()
    settings = replace(DEFAULT_SETTINGS, rest_after_versions=arguments.rest_after_versions)
    farms = generate_farms(arguments.farms, arguments.seed)
    federation = ValidatedFederation(farms, settings=settings, seed=arguments.seed)
    periods = federation.simulate_week(arguments.history_days)
    central_loss = federation.compute_central_loss()
    excess = (100 * (np.array([period.forecast_loss for period in periods]) / central_loss - 1)).round(2)
    result = {
        "central_loss": round(central_loss, 4),
        "round_count": sum(period.has_round for period in periods),
        "excess_percent_after_6_hours": excess[PERIODS_PER_DAY // 4],
        "excess_percent_after_12_hours": excess[PERIODS_PER_DAY // 2],
        "excess_percent_by_day": excess[PERIODS_PER_DAY - 1 :: PERIODS_PER_DAY].tolist(),
        "worst_excess_percent_after_12_hours": excess[PERIODS_PER_DAY // 2 :].max(),
    }
    print(json.dumps(vars(arguments) | result))


if __name__ == "__main__":
    main()

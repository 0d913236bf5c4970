"""A task that tolerates little noise: regression of each night's minimum temperature, from exact labels.

Its network has convolutions and batch normalization, unlike the example's. Requires PyTorch.
"""

import numpy as np
import torch
from torch import nn

from joulefed.learning.blocks import Values
from joulefed.learning.series import Observations
from joulefed.learning.trainer import TrainedSlice
from quality.federation import Federation, NetworkTrainer, build_inputs
from quality.synthetic_farms import TEST_DAYS, Farm, Plot

NIGHT_HOURS = np.arange(1, 15)
MINIMUM_MEAN_C = 14.0
MINIMUM_SCALE_C = 6.0
STEP_COUNT = 4
LEARNING_RATE = 0.05


def build_minimum_network() -> nn.Module:
    """Return a network of about 460,000 parameters, with a seeded initialization."""
    torch.manual_seed(0)
    return nn.Sequential(
        nn.Unflatten(1, (8, 12)),  # Four hours of both channels per row.
        nn.Conv1d(8, 48, 5, padding=2),
        nn.BatchNorm1d(48, momentum=0.05),
        nn.ReLU(),
        nn.Flatten(),
        nn.Linear(576, 640),
        nn.ReLU(),
        nn.Linear(640, 128),
        nn.ReLU(),
        nn.Linear(128, 1),
        nn.Flatten(0),
    )


class MinimumTrainer(NetworkTrainer):
    def train_slice(self, model_slice, readings, observations):
        inputs, is_covered = build_inputs(readings, observations.times_s)
        targets = torch.from_numpy(observations.values[is_covered]).float()
        # Jobs see one plot each, so their own statistics would remove the plot's temperature.
        self.load_network(model_slice.values).train()(inputs)
        self.network.eval()
        optimizer = torch.optim.SGD(self.network.parameters(), LEARNING_RATE)
        for _ in range(STEP_COUNT):
            optimizer.zero_grad()
            nn.functional.smooth_l1_loss(self.network(inputs), targets).backward()
            optimizer.step()
        self.write_tensors(self.network.state_dict(), model_slice.values)
        return TrainedSlice(model_slice.values, len(inputs))


def label_minimums(farms: list[Farm]) -> list[Farm]:
    """Replace each plot's labels by the standardized minimum of the following night."""
    return [farm._replace(plots=list(map(_label_plot, farm.plots))) for farm in farms]


def _label_plot(plot: Plot) -> Plot:
    times_s = plot.labels.times_s[:-1]
    rows = plot.readings.times_s.searchsorted(times_s)[:, None] + NIGHT_HOURS
    minimums = (plot.readings.values[rows, 0].min(axis=1) - MINIMUM_MEAN_C) / MINIMUM_SCALE_C
    return plot._replace(labels=Observations(times_s, minimums))


class MinimumFederation(Federation):
    def compute_test_loss(self, weights: Values) -> float:
        """Return the mean squared error in (°C) ** 2, on the days that follow all training."""
        inputs = torch.cat(
            [build_inputs(plot.readings, plot.labels.times_s[TEST_DAYS])[0] for plot in self.plots]
        )
        targets = np.concatenate([plot.labels.values[TEST_DAYS] for plot in self.plots])
        with torch.no_grad():
            predictions = self.trainer.load_network(weights).eval()(inputs).numpy()
        return float(np.square(MINIMUM_SCALE_C * (predictions - targets)).mean())

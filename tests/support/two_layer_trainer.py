"""A trainer with the parameters of PyTorch's `Sequential(Linear(2, 5), Tanh(), Linear(5, 1))`."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.modelfile import split_tensors
from tests.support.dense_trainer import DenseTrainer

SHAPES = {"0.weight": (5, 2), "0.bias": (5,), "2.weight": (1, 5), "2.bias": (1,)}


def run_network(tensors, inputs):
    hidden = np.tanh(inputs @ tensors["0.weight"].T + tensors["0.bias"])
    return hidden, (hidden @ tensors["2.weight"].T + tensors["2.bias"])[:, 0]


def select_inputs(readings, times_s):
    return readings.values[readings.times_s.searchsorted(times_s, side="right") - 1]


class TwoLayerTrainer(DenseTrainer):
    channel_names = ("x", "y")
    history_s = 3600
    observation_range = (-2.0, 2.0)

    def train_slice(self, model_slice, readings, observations):
        values, inputs = model_slice.values.copy(), select_inputs(readings, observations.times_s)
        tensors = split_tensors(values, SHAPES)
        for _ in range(50):
            hidden, outputs = run_network(tensors, inputs)
            errors = 0.2 * (outputs - observations.values)[:, None] / len(inputs)
            hidden_errors = errors @ tensors["2.weight"] * (1 - hidden**2)
            for layer, layer_errors, layer_inputs in ((0, hidden_errors, inputs), (2, errors, hidden)):
                tensors[f"{layer}.weight"] -= layer_errors.T @ layer_inputs
                tensors[f"{layer}.bias"] -= layer_errors.sum(axis=0)
        return TrainedSlice(values, len(inputs))

    def evaluate_slice(self, model_slice, readings, observations):
        errors = self.predict_values(model_slice, readings, observations.times_s) - observations.values
        return Evaluation(float(errors @ errors), len(errors))

    def predict_values(self, model_slice, readings, times_s):
        return run_network(split_tensors(model_slice.values, SHAPES), select_inputs(readings, times_s))[1]

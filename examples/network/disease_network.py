"""A user's trainer: a PyTorch network of 496,225 parameters that predicts disease from 48 hourly readings.

Run this file with a path to write the initial weights for `joulefed cluster init --initial-weights`.
"""

import math
import sys

import numpy as np
import torch
from safetensors.torch import save_file
from torch import nn

from joulefed.learning.job_context import JobContext
from joulefed.learning.labels import compute_bit_probabilities, decode_label_bits, evaluate_risks
from joulefed.learning.trainer import TrainedSlice
from joulefed.modelfile import split_tensors

HOUR_S = 3600
INPUT_OFFSETS_S = HOUR_S * np.arange(-47, 1)
MAX_GAP_S = 2 * HOUR_S
CHANNEL_MEANS = (20.0, 78.0)
CHANNEL_SCALES = (8.0, 18.0)
INPUT_COUNT = len(INPUT_OFFSETS_S) * len(CHANNEL_MEANS)
ENCODER_WIDTH = 32
HIDDEN_WIDTHS = (512, 512, 384)
ENCODER_WEIGHT_SIGMA = 3.0
ENCODER_BIAS_SIGMA = 1.5
HIDDEN_GAIN = 12.0  # LayerNorm removes the scale of the weights, and large ones tolerate the gateways' noise.
HIDDEN_BIAS_SIGMA = 3.6  # Without a first bias, LayerNorm would remove the magnitude of the features.
ACTIVATION_GAIN = 1.5  # The gateways clip each step, and larger features let the output layer move further.
HYPERPARAMETERS = {"learning_rate": 0.035, "decay_rate": 0.0, "step_count": 8}
METRIC_RANGES = {"bias": (-1.0, 1.0)}
DEFAULT_CONTEXT = JobContext(1, HYPERPARAMETERS)


class DailyEncoder(nn.Module):
    """Computes the same features of every hour, and returns their means over each of the two days."""

    def __init__(self):
        super().__init__()
        self.linear = nn.Linear(len(CHANNEL_MEANS), ENCODER_WIDTH)

    def forward(self, inputs):
        hours = inputs.unflatten(1, (2, 24, len(CHANNEL_MEANS)))
        return self.linear(hours).tanh().mean(dim=2).flatten(1)


class ScaledTanh(nn.Module):
    def forward(self, inputs):
        return ACTIVATION_GAIN * inputs.tanh()


def build_network(hidden_widths=HIDDEN_WIDTHS):
    """Return the untrained network. Its weights do not depend on PyTorch's random state."""
    generator = np.random.default_rng(0)

    def draw_weights(layer, weight_sigma, bias_sigma):
        for tensor, sigma in ((layer.weight, weight_sigma), (layer.bias, bias_sigma)):
            tensor.detach().numpy()[...] = generator.normal(0, sigma, tensor.shape)
        return layer

    encoder = DailyEncoder()
    draw_weights(encoder.linear, ENCODER_WEIGHT_SIGMA, ENCODER_BIAS_SIGMA)
    layers = [encoder]
    input_count = 2 * ENCODER_WIDTH
    for index, width in enumerate(hidden_widths):
        bias_sigma = HIDDEN_BIAS_SIGMA if index == 0 else 0
        linear = draw_weights(nn.Linear(input_count, width), HIDDEN_GAIN / math.sqrt(input_count), bias_sigma)
        # Unlike batch normalization, it needs no statistics of a job's examples, which are all of one plot.
        layers += [linear, nn.LayerNorm(width), ScaledTanh()]
        input_count = width
    return nn.Sequential(*layers, draw_weights(nn.Linear(input_count, 1), 0, 0), nn.Sigmoid(), nn.Flatten(0))


def build_inputs(readings, times_s):
    """Return the network's inputs for the `times_s` that `readings` cover, and the mask of those."""
    sample_times_s = times_s[:, None] + INPUT_OFFSETS_S
    indexes = readings.times_s.searchsorted(sample_times_s, side="right") - 1
    is_covered = (indexes >= 0).all(axis=1)
    indexes = indexes[is_covered]
    samples = (readings.values[indexes] - CHANNEL_MEANS) / CHANNEL_SCALES
    is_recent = sample_times_s[is_covered] - readings.times_s[indexes] < MAX_GAP_S
    is_complete = is_recent.all(axis=1) & np.isfinite(samples).all(axis=(1, 2))
    is_covered[is_covered] = is_complete
    return torch.from_numpy(samples[is_complete].reshape(-1, INPUT_COUNT)).float(), is_covered


class NetworkTrainer:
    channel_names = ("temperature_c", "humidity_percent")
    history_s = 47 * HOUR_S + MAX_GAP_S
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True
    hyperparameter_defaults = HYPERPARAMETERS
    metric_ranges = METRIC_RANGES

    def __init__(self, layout, network=None):
        self.layout = layout
        self.network = build_network() if network is None else network
        self.initial_tensors = {name: tensor.clone() for name, tensor in self.network.state_dict().items()}
        self.shapes = {name: tuple(tensor.shape) for name, tensor in self.initial_tensors.items()}

    def initialize_weights(self):
        values = np.zeros((self.layout.block_count, self.layout.block_size), np.float32)
        self.write_tensors(self.initial_tensors, values)
        return values

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self.layout.block_count, dtype=np.uint32)

    def train_slice(self, model_slice, readings, observations, context=DEFAULT_CONTEXT):
        inputs, is_covered = build_inputs(readings, observations.times_s)
        if len(inputs) == 0:
            return TrainedSlice(model_slice.values, 0)
        bits, flip_probabilities = map(torch.from_numpy, decode_label_bits(observations.values[is_covered]))
        self.load_network(model_slice.values).train()
        settings = context.hyperparameters
        learning_rate = settings["learning_rate"] / (1 + settings["decay_rate"] * context.round_id)
        optimizer = torch.optim.SGD(self.network.parameters(), learning_rate)
        for _ in range(settings["step_count"]):
            optimizer.zero_grad()
            probabilities = compute_bit_probabilities(self.network(inputs), flip_probabilities)
            nn.functional.binary_cross_entropy(probabilities, bits).backward()
            optimizer.step()
        self.write_tensors(self.network.state_dict(), model_slice.values)
        return TrainedSlice(model_slice.values, len(inputs))

    def evaluate_slice(self, model_slice, readings, observations):
        risks = self.predict_values(model_slice, readings, observations.times_s)
        return evaluate_risks(risks, observations.values)

    def predict_values(self, model_slice, readings, times_s):
        inputs, is_covered = build_inputs(readings, times_s)
        risks = np.full(len(times_s), np.nan)
        with torch.no_grad():
            risks[is_covered] = self.load_network(model_slice.values).eval()(inputs).numpy()
        return risks

    def compute_metrics(self, predictions, labels):
        errors = compute_bit_probabilities(predictions, labels.flip_probabilities) - labels.bits
        return {"bias": errors}

    def load_network(self, values):
        views = split_tensors(values, self.shapes)
        for name, tensor in self.network.state_dict().items():
            tensor.numpy()[...] = views[name]
        return self.network

    def write_tensors(self, tensors, values):
        for name, view in split_tensors(values, self.shapes).items():
            view[...] = tensors[name].numpy()


if __name__ == "__main__":
    save_file(build_network().state_dict(), sys.argv[1])

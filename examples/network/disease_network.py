"""A user's trainer: a PyTorch network of 495,617 parameters that predicts disease from 48 hourly readings.

Run this file with a path to write the initial weights for `joulefed cluster init --initial-weights`.
"""

import math
import sys

import numpy as np
import torch
from safetensors.torch import save_file
from torch import nn

from joulefed.learning.labels import compute_bit_losses, compute_bit_probabilities, decode_label_bits
from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.modelfile import split_tensors

HOUR_S = 3600
INPUT_OFFSETS_S = HOUR_S * np.arange(-47, 1)
MAX_GAP_S = 2 * HOUR_S
CHANNEL_MEANS = (20.0, 78.0)
CHANNEL_SCALES = (8.0, 18.0)
INPUT_COUNT = len(INPUT_OFFSETS_S) * len(CHANNEL_MEANS)
HIDDEN_WIDTHS = (512, 768, 64)
STEP_COUNT = 4
LEARNING_RATE = 0.03
INPUT_BIAS_SIGMA = 0.3


def build_network():
    """LayerNorm uses no statistics of the batch, which in a job is a few days of one plot."""
    layers = []
    input_count = INPUT_COUNT
    for width in HIDDEN_WIDTHS:
        layers += [nn.Linear(input_count, width), nn.LayerNorm(width), nn.ReLU()]
        input_count = width
    return nn.Sequential(*layers, nn.Linear(input_count, 1), nn.Sigmoid(), nn.Flatten(0))


def create_initial_tensors(network):
    """Return a state dictionary that does not depend on PyTorch's global random state."""
    generator = np.random.default_rng(0)
    tensors = {name: tensor.clone() for name, tensor in network.state_dict().items()}
    layers = [(name, layer) for name, layer in network.named_modules() if isinstance(layer, nn.Linear)]
    for index, (name, layer) in enumerate(layers):
        weight_sigma = 0 if index == len(layers) - 1 else 1 / math.sqrt(layer.in_features)
        # Without a bias in the first layer, LayerNorm would remove the magnitude of the inputs.
        bias_sigma = INPUT_BIAS_SIGMA if index == 0 else 0
        for key, sigma in ((f"{name}.weight", weight_sigma), (f"{name}.bias", bias_sigma)):
            tensors[key].numpy()[...] = generator.normal(0, sigma, tensors[key].shape)
    return tensors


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

    def __init__(self, layout, network=None):
        self.layout = layout
        self.network = build_network() if network is None else network
        self.initial_tensors = create_initial_tensors(self.network)
        self.shapes = {name: tuple(tensor.shape) for name, tensor in self.initial_tensors.items()}

    def initialize_weights(self):
        values = np.zeros((self.layout.block_count, self.layout.block_size), np.float32)
        self.write_tensors(self.initial_tensors, values)
        return values

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self.layout.block_count, dtype=np.uint32)

    def train_slice(self, model_slice, readings, observations):
        inputs, is_covered = build_inputs(readings, observations.times_s)
        if len(inputs) == 0:
            return TrainedSlice(model_slice.values, 0)
        bits, flip_probabilities = map(torch.from_numpy, decode_label_bits(observations.values[is_covered]))
        self.load_network(model_slice.values).train()
        optimizer = torch.optim.SGD(self.network.parameters(), LEARNING_RATE)
        for _ in range(STEP_COUNT):
            optimizer.zero_grad()
            probabilities = compute_bit_probabilities(self.network(inputs), flip_probabilities)
            nn.functional.binary_cross_entropy(probabilities, bits).backward()
            optimizer.step()
        self.write_tensors(self.network.state_dict(), model_slice.values)
        return TrainedSlice(model_slice.values, len(inputs))

    def evaluate_slice(self, model_slice, readings, observations):
        risks = self.predict_values(model_slice, readings, observations.times_s)
        is_covered = np.isfinite(risks)
        losses = compute_bit_losses(risks[is_covered], decode_label_bits(observations.values[is_covered]))
        return Evaluation(float(losses.sum()), len(losses))

    def predict_values(self, model_slice, readings, times_s):
        inputs, is_covered = build_inputs(readings, times_s)
        risks = np.full(len(times_s), np.nan)
        with torch.no_grad():
            risks[is_covered] = self.load_network(model_slice.values).eval()(inputs).numpy()
        return risks

    def load_network(self, values):
        views = split_tensors(values, self.shapes)
        for name, tensor in self.network.state_dict().items():
            tensor.numpy()[...] = views[name]
        return self.network

    def write_tensors(self, tensors, values):
        for name, view in split_tensors(values, self.shapes).items():
            view[...] = tensors[name].numpy()


if __name__ == "__main__":
    save_file(create_initial_tensors(build_network()), sys.argv[1])

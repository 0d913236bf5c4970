"""A user's trainer: a small dense neural network that forecasts a plot's overnight minimum temperature.

An observation is the value of a minimum thermometer in °C, with the time at which it was set the evening
before. Each block is one hidden unit: its input weights, its bias and its output weight.
"""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice

CHANNEL_RANGES = {"temperature_c": (-50, 60)}
HOUR_S = 3600
INPUT_OFFSETS_S = HOUR_S * np.arange(-23, 1)
BLOCK_SIZE = len(INPUT_OFFSETS_S) + 2
MAX_GAP_S = 2 * HOUR_S
SCALE_C = 10.0
STEP_COUNT = 20
LEARNING_RATE = 0.05


class FrostTrainer:
    channel_names = ("temperature_c",)
    channel_ranges = CHANNEL_RANGES
    history_s = 23 * HOUR_S + MAX_GAP_S
    observation_range = (-50.0, 50.0)
    # A label that is rounded to -50 or 50 °C carries almost nothing, so farms set label_epsilon = inf.
    accepts_randomized_labels = False

    def __init__(self, layout):
        if layout.block_size != BLOCK_SIZE:
            raise ValueError(f"model.block_size={layout.block_size}, expected {BLOCK_SIZE}")
        self.unit_count = layout.block_count

    def initialize_weights(self):
        # A formula, not a random generator: every replica must compute the same version 0.
        indexes = np.arange(self.unit_count * BLOCK_SIZE).reshape(self.unit_count, BLOCK_SIZE)
        return ((indexes**2 % 101 - 50) / 256).astype(np.float32)

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self.unit_count, dtype=np.uint32)

    def train_slice(self, model_slice, readings, observations):
        inputs, current_c, is_covered = build_inputs(readings, observations.times_s)
        if len(inputs) == 0:
            return TrainedSlice(model_slice.values, 0)
        targets = (observations.values[is_covered] - current_c) / SCALE_C
        values = model_slice.values.copy()
        for _ in range(STEP_COUNT):
            hidden, outputs = run_network(values, inputs)
            errors = (outputs - targets) * LEARNING_RATE / len(targets)
            values[:, :-1] -= (errors[:, None] * values[:, -1] * (1 - hidden**2)).T @ inputs
            values[:, -1] -= errors @ hidden
        return TrainedSlice(values, len(targets))

    def evaluate_slice(self, model_slice, readings, observations):
        errors_c = self.predict_values(model_slice, readings, observations.times_s) - observations.values
        return Evaluation(float(np.nansum(errors_c**2)), int(np.isfinite(errors_c).sum()))

    def predict_values(self, model_slice, readings, times_s):
        inputs, current_c, is_covered = build_inputs(readings, times_s)
        predictions_c = np.full(len(times_s), np.nan)
        predictions_c[is_covered] = current_c + SCALE_C * run_network(model_slice.values, inputs)[1]
        return predictions_c


def build_inputs(readings, times_s):
    """Return the inputs and the current temperature of the covered `times_s`, and the mask of those."""
    sample_times_s = times_s[:, None] + INPUT_OFFSETS_S
    # Index 0 is a missing value, for a sample before the first reading.
    indexes = readings.times_s.searchsorted(sample_times_s, side="right")
    samples_c = np.append(np.nan, readings.values[:, 0])[indexes]
    samples_c[sample_times_s - np.append(0, readings.times_s)[indexes] >= MAX_GAP_S] = np.nan
    is_covered = np.isfinite(samples_c).all(axis=1)
    samples_c = samples_c[is_covered]
    current_c = samples_c[:, -1]
    differences = (samples_c[:, :-1] - current_c[:, None]) / SCALE_C
    return np.column_stack((differences, current_c / SCALE_C, np.ones(len(current_c)))), current_c, is_covered


def run_network(values, inputs):
    """Return the hidden activations, and the predicted change of temperature divided by SCALE_C."""
    hidden = np.tanh(inputs @ values[:, :-1].T)
    return hidden, hidden @ values[:, -1]

"""A dense trainer for benchmarks: a ReLU network that predicts disease from the last 24 hourly readings."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.protocol.settings import ModelSettings

WIDTH = 256
INPUT_COUNT = 49  # Both channels of 24 rows, and a constant.
STEP_COUNT = 8
LEARNING_RATE = 0.02
# The blocks are the rows of two hidden layers' matrices, and the output weights.
MODEL = ModelSettings(trainer="dense_network:DenseTrainer", parameter_count=(INPUT_COUNT + WIDTH + 1) * WIDTH)


class DenseTrainer:
    channel_names = ("temperature_c", "humidity_percent")
    history_s = 24 * 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True

    def __init__(self, layout):
        self._block_count = layout.block_count

    def initialize_weights(self):
        weights = np.random.default_rng(0).normal(0, (2 / WIDTH) ** 0.5, (self._block_count, WIDTH))
        weights[:INPUT_COUNT] *= (WIDTH / INPUT_COUNT) ** 0.5
        return weights.astype(np.float32)

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self._block_count, dtype=np.uint32)

    def train_slice(self, model_slice, readings, observations):
        inputs, is_covered = _build_inputs(readings, observations.times_s)
        labels, values = observations.values[is_covered], model_slice.values
        for _ in range(STEP_COUNT if len(labels) else 0):
            first, second, logits = _run_network(values, inputs)
            errors = (_compute_risks(logits) - labels) * (LEARNING_RATE / len(labels))
            second_errors = errors[:, None] * values[-1] * (second > 0)
            values[:INPUT_COUNT] -= inputs.T @ (second_errors @ values[INPUT_COUNT:-1].T * (first > 0))
            values[INPUT_COUNT:-1] -= first.T @ second_errors
            values[-1] -= errors @ second
        return TrainedSlice(values, len(labels))

    def evaluate_slice(self, model_slice, readings, observations):
        inputs, is_covered = _build_inputs(readings, observations.times_s)
        logits = _run_network(model_slice.values, inputs)[-1]
        losses = np.logaddexp(0, logits) - observations.values[is_covered] * logits
        return Evaluation(float(losses.sum()), len(losses))

    def predict_values(self, model_slice, readings, times_s):
        inputs, is_covered = _build_inputs(readings, times_s)
        risks = np.full(len(times_s), np.nan)
        risks[is_covered] = _compute_risks(_run_network(model_slice.values, inputs)[-1])
        return risks


def _build_inputs(readings, times_s):
    rows = readings.times_s.searchsorted(times_s, side="right")[:, None] + np.arange(-24, 0)
    windows = ((readings.values[rows.clip(0)] - (20, 80)) / (10, 20)).reshape(len(rows), INPUT_COUNT - 1)
    is_covered = (rows[:, 0] >= 0) & np.isfinite(windows).all(axis=1)
    return np.column_stack((windows, np.ones(len(rows))))[is_covered].astype(np.float32), is_covered


def _run_network(values, inputs):
    first = np.maximum(inputs @ values[:INPUT_COUNT], 0)
    second = np.maximum(first @ values[INPUT_COUNT:-1], 0)
    return first, second, second @ values[-1]


def _compute_risks(logits):
    return np.exp(-np.logaddexp(0, -logits))

"""A user's trainer: logistic regression of the risk of frost in the coming night on a day's temperatures.

An observation is 1 if the plot had frost in the night after its time, and 0 if not. Such labels can be
randomized, unlike the thermometer values of frost_model.py.
"""

import numpy as np

from joulefed.learning.labels import compute_bit_probabilities, decode_label_bits, evaluate_risks
from joulefed.learning.trainer import TrainedSlice

DAY_S = 86400
MIN_READING_COUNT = 8
FEATURE_COUNT = 4
# The day's lowest temperature, its range, and the rise since the lowest. The first center is the threshold of
# the example's summer data, so set it to about 0 °C for real frost.
CENTERS_C = (19.0, 10.0, 6.0)
SCALE_C = 3.0
STEP_COUNT = 20


class FrostRiskTrainer:
    channel_names = ("temperature_c",)
    channel_ranges = {"temperature_c": (-50, 60)}  # noqa: RUF012
    history_s = DAY_S
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True
    hyperparameter_defaults = {"learning_rate": 0.1}  # noqa: RUF012

    def __init__(self, layout):
        if (layout.block_count, layout.block_size) != (1, FEATURE_COUNT):
            raise ValueError(f"parameter_count and block_size must both be {FEATURE_COUNT}")

    def initialize_weights(self):
        return np.zeros((1, FEATURE_COUNT), np.float32)

    def choose_blocks(self, attributes, max_block_count):
        return np.zeros(1, np.uint32)

    def train_slice(self, model_slice, readings, observations, context):
        features = build_features(readings, observations.times_s)
        is_covered = np.isfinite(features).all(axis=1)
        features = features[is_covered]
        bits, flip_probabilities = decode_label_bits(observations.values[is_covered])
        weights = model_slice.values[0]
        for _ in range(STEP_COUNT if len(bits) else 0):
            risks = compute_risks(features, weights)
            probabilities = compute_bit_probabilities(risks, flip_probabilities).clip(1e-6, 1 - 1e-6)
            slopes = (
                (1 - 2 * flip_probabilities) * risks * (1 - risks) / (probabilities * (1 - probabilities))
            )
            gradient = ((probabilities - bits) * slopes) @ features / len(bits)
            weights -= context.hyperparameters["learning_rate"] * gradient
        return TrainedSlice(model_slice.values, len(bits))

    def evaluate_slice(self, model_slice, readings, observations):
        risks = self.predict_values(model_slice, readings, observations.times_s)
        return evaluate_risks(risks, observations.values)

    def predict_values(self, model_slice, readings, times_s):
        return compute_risks(build_features(readings, times_s), model_slice.values[0])


def build_features(readings, times_s):
    """Return float64 (len(times_s), FEATURE_COUNT), with NaN where the last day has too few readings."""
    features = np.full((len(times_s), FEATURE_COUNT), np.nan)
    for index, time_s in enumerate(times_s):
        temperatures_c = readings.select_range(time_s - DAY_S, time_s).values[:, 0]
        temperatures_c = temperatures_c[np.isfinite(temperatures_c)]
        if len(temperatures_c) >= MIN_READING_COUNT:
            lowest_c = temperatures_c.min()
            values_c = np.array((lowest_c, temperatures_c.max() - lowest_c, temperatures_c[-1] - lowest_c))
            features[index] = (1, *(values_c - CENTERS_C) / SCALE_C)
    return features


def compute_risks(features, weights):
    return (1 + np.tanh(features @ weights / 2)) / 2

"""A trainer whose prediction is linear in the newest temperature."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.protocol.settings import ModelSettings
from tests.support.dense_trainer import DenseTrainer

LINEAR_MODEL = ModelSettings(trainer="tests.support.linear_trainer:LinearTrainer", parameter_count=4096)


def build_features(readings, times_s):
    temperatures_c = readings.values[readings.times_s.searchsorted(times_s, side="right") - 1, 0]
    return np.column_stack((np.ones(len(times_s)), (temperatures_c - 20) / 10))


class LinearTrainer(DenseTrainer):
    """It uses the first two weights of a slice."""

    channel_names = ("temperature_c", "humidity_percent")
    history_s = 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True
    learning_rate = 0.8

    def train_slice(self, model_slice, readings, observations):
        features = build_features(readings, observations.times_s)
        errors = observations.values - features @ model_slice.values[0, :2]
        model_slice.values[0, :2] += self.learning_rate * errors @ features / len(errors)
        return TrainedSlice(model_slice.values, len(errors))

    def evaluate_slice(self, model_slice, readings, observations):
        errors = observations.values - self.predict_values(model_slice, readings, observations.times_s)
        return Evaluation(float(errors @ errors), len(errors))

    def predict_values(self, model_slice, readings, times_s):
        return build_features(readings, times_s) @ model_slice.values[0, :2]

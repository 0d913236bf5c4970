"""A trainer whose prediction is its first weight, which every job raises by `step`, past any optimum."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.protocol.settings import ModelSettings
from tests.support.dense_trainer import DenseTrainer

DRIFTING_MODEL = ModelSettings(
    trainer="tests.support.drifting_trainer:DriftingTrainer", parameter_count=16, block_size=4
)


class DriftingTrainer(DenseTrainer):
    """Its second weight becomes the id of the last round, divided by 64."""

    channel_names = ("temperature_c", "humidity_percent")
    history_s = 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True
    hyperparameter_defaults = {"step": 0.125}  # noqa: RUF012
    metric_ranges = {"mean_risk": (0.0, 1.0)}  # noqa: RUF012

    def train_slice(self, model_slice, readings, observations, context):
        model_slice.values[0, 0] += context.hyperparameters["step"]
        model_slice.values[0, 1] = context.round_id / 64
        return TrainedSlice(model_slice.values, len(observations.times_s))

    def evaluate_slice(self, model_slice, readings, observations):
        """As on memorized labels, every version seems better than the one before it."""
        count = len(observations.times_s)
        return Evaluation(count / (1 + float(model_slice.values[0, 0])), count)

    def predict_values(self, model_slice, readings, times_s):
        return np.full(len(times_s), float(model_slice.values[0, 0]))

    def compute_metrics(self, predictions, labels):
        return {"mean_risk": predictions, "undeclared": predictions}

"""A dense trainer with the buffers of batch normalization, whose every job has the same result."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.modelfile import split_tensors
from tests.support.dense_trainer import DenseTrainer

INITIAL_TENSORS = {
    "linear.weight": np.zeros((300, 512), np.float32),  # Two chunks.
    "mask": np.tri(3, dtype=bool),
    "norm.num_batches_tracked": np.array(0),
    "norm.running_mean": np.zeros(8, np.float32),
    "norm.running_var": np.ones(8, np.float32),
}
SHAPES = {name: tensor.shape for name, tensor in INITIAL_TENSORS.items()}
STEP_COUNT = 6
WEIGHT_CHANGE = 0.001


class NormalizingTrainer(DenseTrainer):
    """Each job halves the variances."""

    channel_names = ("temperature_c", "humidity_percent")
    history_s = 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True

    def train_slice(self, model_slice, readings, observations):
        tensors = split_tensors(model_slice.values, SHAPES)
        tensors["linear.weight"] += WEIGHT_CHANGE
        tensors["norm.num_batches_tracked"] += STEP_COUNT
        tensors["norm.running_var"] /= 2
        return TrainedSlice(model_slice.values, len(observations.times_s))

    def evaluate_slice(self, model_slice, readings, observations):
        return Evaluation(0.0, len(observations.times_s))

    def predict_values(self, model_slice, readings, times_s):
        return np.full(len(times_s), 0.5)

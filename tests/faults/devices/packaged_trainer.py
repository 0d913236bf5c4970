"""The trainer that schedules deliver. It imports nothing from `tests`, which a sandbox cannot read."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice
from joulefed.learning.wetness import CHANNEL_NAMES


class ConstantTrainer:
    """Adds `update_value`, which each package sets, to every parameter."""

    update_value = 0.0
    history_s = 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True

    def __init__(self, layout):
        self._layout = layout
        self.channel_names = CHANNEL_NAMES[:1]
        self.channel_ranges = {}  # The readings are markers, not weather.

    def initialize_weights(self):
        return np.zeros((self._layout.block_count, self._layout.block_size), np.float32)

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self._layout.block_count, dtype=np.uint32)

    def train_slice(self, model_slice, readings, observations):
        return TrainedSlice(model_slice.values + np.float32(self.update_value), len(observations.values))

    def evaluate_slice(self, model_slice, readings, observations):
        return Evaluation(1.0, len(observations.values))

    def predict_values(self, model_slice, readings, times_s):
        return np.zeros(len(times_s))

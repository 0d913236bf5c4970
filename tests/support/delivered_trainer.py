"""A trainer that tests package as one file. It imports nothing from `tests`, which a sandbox cannot read."""

import numpy as np

from joulefed.learning.trainer import Evaluation, TrainedSlice


class DeliveredTrainer:
    """Its update shows how many true labels its process has seen."""

    channel_names = ("humidity_percent",)
    channel_ranges = {"humidity_percent": (0, 100, 97)}  # noqa: RUF012
    history_s = 3600
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True

    def __init__(self, layout):
        self.layout = layout
        self.true_label_count = 0

    def initialize_weights(self):
        return np.full((self.layout.block_count, self.layout.block_size), 0.5, np.float32)

    def choose_blocks(self, attributes, max_block_count):
        return np.arange(self.layout.block_count, dtype=np.uint32)

    def train_slice(self, model_slice, readings, observations):
        model_slice.values[0, :2] += (1, self.true_label_count)
        return TrainedSlice(model_slice.values, len(observations.values))

    def evaluate_slice(self, model_slice, readings, observations):
        self.true_label_count += len(observations.values)
        return Evaluation(1.0, len(observations.values))

    def predict_values(self, model_slice, readings, times_s):
        return np.full(len(times_s), 0.25)

    def run_source(self, source):
        variables = {"self": self}
        exec(source, variables)
        return variables.get("result")

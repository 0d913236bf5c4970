"""A trainer whose update the checker can recompute: the sensor's last reading minus a part of its slice."""

import numpy as np

from joulefed.learning.disease import create_trainer as create_disease_trainer
from joulefed.learning.trainer import TrainedSlice
from tests.faults.history import SLICE_DECAY


class RecomputableTrainer:
    def __init__(self, layout) -> None:
        self._trainer = create_disease_trainer(layout)
        self.channel_ranges = {}  # The readings are markers, not weather.

    def __getattr__(self, name: str):
        return getattr(self._trainer, name)

    def train_slice(self, model_slice, readings, _) -> TrainedSlice:
        values = (1 - SLICE_DECAY) * model_slice.values + readings.values[-1, 0]
        return TrainedSlice(values.astype(np.float32), example_count=len(readings.times_s))

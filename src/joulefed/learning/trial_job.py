"""A job on synthetic data, which shows what a trainer lacks before a sensor spends energy on it."""

import numpy as np

from joulefed.learning.blocks import ModelSlice
from joulefed.learning.job_context import JobContext, get_hyperparameter_defaults
from joulefed.learning.labels import DEFAULT_LABEL_EPSILON, accepts_randomized_labels, randomize_labels
from joulefed.learning.plausibility import ChannelRange, get_channel_ranges
from joulefed.learning.series import Observations, Readings
from joulefed.learning.trainer import Trainer
from joulefed.protocol.sensor_energy import DAY_S
from joulefed.protocol.settings import ModelLayout

READING_INTERVAL_S = 900
MAX_HISTORY_S = 60 * int(DAY_S)
OBSERVATION_COUNT = 4
START_UNIX_S = 1_750_000_000
DEFAULT_RANGE = ChannelRange(0.0, 100.0)
MAX_VALUE = 1e6  # A range can be infinite.


def run_trial_job(trainer: Trainer, layout: ModelLayout) -> None:
    """Train and predict once. Raises whatever the trainer does."""
    first_time_s = START_UNIX_S + min(trainer.history_s, MAX_HISTORY_S)
    times_s = first_time_s + int(DAY_S) * np.arange(1, OBSERVATION_COUNT + 1)
    reading_times_s = np.arange(START_UNIX_S, times_s[-1] + 1, READING_INTERVAL_S)
    fractions = 0.5 + 0.1 * np.sin(2 * np.pi * reading_times_s / DAY_S)
    ranges = get_channel_ranges(trainer)
    values = np.empty((len(fractions), len(trainer.channel_names)), np.float32)
    for index in range(values.shape[1]):
        limits = ranges.get(index, DEFAULT_RANGE)
        low, high = np.clip((limits.lowest, limits.highest), -MAX_VALUE, MAX_VALUE)
        values[:, index] = low + (high - low) * fractions
    readings = Readings(reading_times_s, values)
    labels = Observations(times_s, np.resize(np.array(trainer.observation_range, np.float32), len(times_s)))
    if accepts_randomized_labels(trainer):
        labels = randomize_labels(labels, "", bytes(32), DEFAULT_LABEL_EPSILON, trainer.observation_range)
    weights = np.zeros((layout.block_count, layout.block_size), np.float32)
    model_slice = ModelSlice(np.arange(layout.block_count, dtype=np.uint32), weights)
    defaults = get_hyperparameter_defaults(trainer)
    contexts = [] if defaults is None else [JobContext(1, defaults)]
    trainer.predict_values(model_slice, readings, times_s)
    trainer.train_slice(model_slice, readings, labels, *contexts)

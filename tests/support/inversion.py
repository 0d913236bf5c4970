"""Recovery of a plot's labels from its updates, by a reader who knows its readings and scouting times."""

import math

import numpy as np

from joulefed.learning.series import Observations, Readings

ITERATION_COUNT = 6
LABEL_STEP = 0.25


def create_plot(random, day_count, end_s):
    """Return hourly readings whose wet hours and temperature differ by day, and the end of each day."""
    wet_hours, temperatures_c = random.integers(0, 24, day_count), random.uniform(2, 38, day_count)
    humidities = np.where(np.arange(24) < wet_hours[:, None], 95.0, 60.0).ravel()
    values = np.column_stack((temperatures_c.repeat(24), humidities)) + random.normal(
        0, 0.3, (24 * day_count, 2)
    )
    times_s = end_s - 3600 * np.arange(24 * day_count)[::-1]
    # The first day has no observation, so that the readings reach a whole day before each.
    return Readings(times_s, values.astype(np.float32)), times_s[47::24]


def estimate_labels(trainer, readings, times_s, updates):
    """Return the labels that best explain the mean of `updates`: pairs of a base slice and its delta."""

    def train_first_block(model_slice, labels):
        trained = trainer.train_slice(model_slice, readings, Observations(times_s, labels))
        return trained.values[0].astype(float) - model_slice.values[0]

    labels, last_slice = np.full(len(times_s), 0.5), updates[-1][0]
    for _ in range(ITERATION_COUNT):  # Gauss-Newton.
        residual = np.mean([delta[0] - train_first_block(base, labels) for base, delta in updates], axis=0)
        changes = [
            train_first_block(last_slice, labels + step) - train_first_block(last_slice, labels - step)
            for step in LABEL_STEP * np.eye(len(labels))
        ]
        correction = np.linalg.lstsq(np.transpose(changes) / (2 * LABEL_STEP), residual)[0]
        labels = (labels + correction).clip(-1, 2)
    return labels


def compute_accuracy_limit(label_count, epsilon=2.0):
    """Return what randomized response allows on equally likely labels, plus three standard errors."""
    accuracy = 1 / (1 + math.exp(-epsilon))
    return accuracy + 3 * math.sqrt(accuracy * (1 - accuracy) / label_count)

"""Recovery of labels from the sums of updates, by a reader who knows the readings and scouting times."""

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


def estimate_labels(trainer, plots, batches):
    """Return, for each of `plots` that has an update, the labels that best explain `batches`.

    A batch is the base slice of each member by its name, and the sum of their updates of block 0.
    """

    def train_first_block(name, model_slice, labels):
        readings, times_s = plots[name]
        trained = trainer.train_slice(model_slice, readings, Observations(times_s, labels))
        return trained.values[0].astype(float) - model_slice.values[0]

    last_slices = {name: model_slice for slices, _ in batches for name, model_slice in slices.items()}
    membership = [[float(name in slices) for name in last_slices] for slices, _ in batches]
    labels = {name: np.full(len(plots[name][1]), 0.5) for name in last_slices}
    for _ in range(ITERATION_COUNT):  # Gauss-Newton.
        residuals = [
            total - sum(train_first_block(name, base, labels[name]) for name, base in slices.items())
            for slices, total in batches
        ]
        for (name, base), residual in zip(
            last_slices.items(), np.linalg.lstsq(membership, residuals)[0], strict=True
        ):
            changes = [
                train_first_block(name, base, labels[name] + step)
                - train_first_block(name, base, labels[name] - step)
                for step in LABEL_STEP * np.eye(len(labels[name]))
            ]
            correction = np.linalg.lstsq(np.transpose(changes) / (2 * LABEL_STEP), residual)[0]
            labels[name] = (labels[name] + correction).clip(-1, 2)
    return labels


def compute_accuracy_limit(label_count, epsilon=2.0):
    """Return what randomized response allows on equally likely labels, plus three standard errors."""
    accuracy = 1 / (1 + math.exp(-epsilon))
    return accuracy + 3 * math.sqrt(accuracy * (1 - accuracy) / label_count)

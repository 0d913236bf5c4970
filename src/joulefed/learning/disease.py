"""The built-in trainer: logistic regression of disease risk on leaf wetness and temperature.

Block 0 holds the coefficients that all sensors share. Each other block of a slice holds a correction that
several farms train, such as a variety's. docs/reference/disease-model.md specifies the arithmetic.
"""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from blake3 import blake3
from numpy.typing import NDArray

from joulefed.learning.blocks import Blocks, Floats, ModelSlice, Values
from joulefed.learning.corrections import Corrections, PlotExamples, SensorExamples
from joulefed.learning.logistic import Group, compute_sigmoid, fit_groups
from joulefed.learning.plausibility import ChannelRange
from joulefed.learning.series import Observations, Readings, Times
from joulefed.learning.trainer import Evaluation, TrainedSlice, Trainer
from joulefed.learning.wetness import CHANNEL_NAMES, WINDOW_S, CosineBasis, Wetness, compute_wetness
from joulefed.protocol.settings import ModelLayout

# A wet hygrometer can read slightly above 100%, and a disconnected one reads 0%.
CHANNEL_RANGES = {
    "temperature_c": ChannelRange(-50, 60, highest_daily_mean=40),
    "humidity_percent": ChannelRange(2, 105, saturation=97, max_saturated_s=14 * 86400),
}
STEP_COUNT = 8
LEARNING_RATE = 1.0  # Stable for any data: the loss's curvature is below 2 / LEARNING_RATE.
CORRECTION_DECAY = 0.95  # Per step: an L2 penalty, without which a block memorizes its few labels.
MAX_SHARED_NORM = 16.0  # On a few labels outside 0 to 1, the loss has no minimum.
MAX_FEATURE_COUNT = 4096  # Bounds a job's cost. Further parameters of a larger block are unused.
# The priors of the gateway's corrections: sigmas of the constant term and of each other coefficient.
FARM_SIGMAS = (1.0, 1.0)
PLOT_SIGMAS = (0.7, 0.5)
# Of the farm's and a plot's relative change to block 0. On few labels, training inflates that block
# (journal/label-privacy.md).
SCALE_SIGMAS = (0.3, 0.01)
MIN_CORRECTED_AMPLITUDE = 0.1  # Those priors leave the coefficient of a smaller feature near 0.


class DiseaseTrainer:
    """Predicts the probability that scouting finds disease after the last 24 hours of weather."""

    channel_names = CHANNEL_NAMES
    channel_ranges = CHANNEL_RANGES
    history_s = WINDOW_S
    observation_range = (0.0, 1.0)
    accepts_randomized_labels = True  # The loss and its gradient are linear in the label.

    def __init__(self, layout: ModelLayout) -> None:
        self._layout = layout
        self._basis = CosineBasis(min(layout.block_size, MAX_FEATURE_COUNT))

    def initialize_weights(self) -> Values:
        return np.zeros((self._layout.block_count, self._layout.block_size), np.float32)

    def choose_blocks(self, attributes: Mapping[str, str], max_block_count: int) -> Blocks:
        """Return block 0, and the block that the sensor's variety hashes to if several farms grow it."""
        block_count = self._layout.block_count
        if max_block_count >= block_count:
            return np.arange(block_count, dtype=np.uint32)
        variety = attributes.get("variety")
        if not variety or attributes.get("variety_farm_count") == "1" or max_block_count < 2:
            return np.zeros(1, np.uint32)
        digest = blake3(f"variety\0{variety.casefold()}".encode()).digest(8)
        return np.array([0, 1 + int.from_bytes(digest, "little") % (block_count - 1)], np.uint32)

    def train_slice(
        self, model_slice: ModelSlice, readings: Readings, observations: Observations
    ) -> TrainedSlice:
        """Take STEP_COUNT steps of full-batch gradient descent on the mean log loss."""
        features, labels = self._build_examples(readings, observations)
        if len(labels) == 0:
            return TrainedSlice(model_slice.values, 0)
        shared, initial_correction = self._compute_coefficients(model_slice)
        # Every correction block has the same gradient, so the steps need only their scaled sum.
        correction, max_norm = initial_correction, max(MAX_SHARED_NORM, math.sqrt(shared @ shared))
        for _ in range(STEP_COUNT):
            errors = compute_sigmoid(features @ (shared + correction)) - labels
            step = (errors * (LEARNING_RATE / len(labels))) @ features
            shared = shared - step
            if len(model_slice.blocks) > 1:
                correction = CORRECTION_DECAY * correction - step
        if (norm := math.sqrt(shared @ shared)) > max_norm and (labels != labels.clip(0, 1)).any():
            shared *= max_norm / norm
        decay = CORRECTION_DECAY**STEP_COUNT
        change = _compute_correction_scale(model_slice) * (correction - decay * initial_correction)
        values = model_slice.values.copy()
        used = values[:, : self._basis.feature_count]
        used[0] = shared
        used[1:] *= decay
        used[1:] += change.astype(np.float32)
        return TrainedSlice(values, len(labels))

    def evaluate_slice(
        self, model_slice: ModelSlice, readings: Readings, observations: Observations
    ) -> Evaluation:
        features, labels = self._build_examples(readings, observations)
        logits = self._compute_logits(model_slice, features)
        return Evaluation(float((np.logaddexp(0.0, logits) - labels * logits).sum()), len(labels))

    def predict_values(self, model_slice: ModelSlice, readings: Readings, times_s: Times) -> Floats:
        wetness = compute_wetness(readings, times_s)
        logits = self._compute_logits(model_slice, self._basis.compute_features(wetness))
        risks = np.full(len(times_s), np.nan)
        risks[wetness.is_covered] = compute_sigmoid(logits)
        return risks

    def fit_corrections(self, plots: PlotExamples) -> Corrections:
        """Fit the farm's and each plot's change to the shared model: its scale and smoothest features."""
        amplitudes = self._basis.compute_features(Wetness(np.ones(1, bool), np.zeros(1), np.zeros(1)))[0]
        columns = np.flatnonzero(amplitudes >= MIN_CORRECTED_AMPLITUDE)
        coefficients = fit_groups(
            [self._build_group(sensors, columns) for sensors in plots.values()],
            np.append(np.where(columns == 0, *FARM_SIGMAS), SCALE_SIGMAS[0]),
            np.append(np.where(columns == 0, *PLOT_SIGMAS), SCALE_SIGMAS[1]),
        )
        shared = next(sensor for sensors in plots.values() for sensor in sensors).model_slice.values[0]
        corrections = coefficients[:, -1:] * shared
        corrections[:, columns] += coefficients[:, :-1]
        return dict(zip(plots, corrections.astype(np.float32), strict=True))

    def _build_group(self, sensors: Sequence[SensorExamples], columns: NDArray[np.intp]) -> Group:
        """Return one plot's examples. The sensors that cover an observation share its weight of 1."""
        tables = [np.empty((0, 4 + len(columns)))]
        for model_slice, readings, observations in sensors:
            wetness = compute_wetness(readings, observations.times_s)
            features = self._basis.compute_features(wetness)
            covered = np.column_stack(observations)[wetness.is_covered]
            logits = self._compute_logits(model_slice, features)
            shared_logits = features @ self._compute_coefficients(model_slice)[0]
            tables.append(np.column_stack((covered, logits, features[:, columns], shared_logits)))
        table = np.concatenate(tables)
        times_s, labels, logits = table[:, :3].T
        _, rows, sensor_counts = np.unique(times_s, return_inverse=True, return_counts=True)
        return Group(table[:, 3:], logits, labels, 1 / sensor_counts[rows])

    def _build_examples(self, readings: Readings, observations: Observations) -> tuple[Floats, Values]:
        wetness = compute_wetness(readings, observations.times_s)
        return self._basis.compute_features(wetness), observations.values[wetness.is_covered]

    def _compute_coefficients(self, model_slice: ModelSlice) -> tuple[Floats, Floats]:
        """Return the shared coefficients and the scaled sum of the corrections."""
        used = model_slice.values[:, : self._basis.feature_count]
        correction = _compute_correction_scale(model_slice) * used[1:].sum(axis=0, dtype=np.float64)
        return used[0].astype(np.float64), correction

    def _compute_logits(self, model_slice: ModelSlice, features: Floats) -> Floats:
        shared, correction = self._compute_coefficients(model_slice)
        return features @ (shared + correction)


def _compute_correction_scale(model_slice: ModelSlice) -> float:
    """Return the factor that makes the step size independent of the number of blocks."""
    return 1 / math.sqrt(max(len(model_slice.blocks) - 1, 1))


def create_trainer(layout: ModelLayout) -> Trainer:
    return DiseaseTrainer(layout)


def clear_correction_blocks(weights: Values) -> Values:
    """Return `weights` with only block 0. Hashes hide which others are a plot's; the rest train again."""
    cleared = np.zeros_like(weights)
    cleared[0] = weights[0]
    return cleared

"""The interface of a user's model, and the job that sensors and gateways run with it."""

from collections.abc import Mapping
from typing import NamedTuple, Protocol

import numpy as np

from joulefed.errors import InputError, JoulefedError
from joulefed.learning.aggregation import Update
from joulefed.learning.blocks import Blocks, Floats, ModelSlice, Values
from joulefed.learning.job_context import FIRST_CONTEXT, JobContext, get_hyperparameter_defaults
from joulefed.learning.plausibility import screen_readings
from joulefed.learning.series import Observations, Readings, Times, decode_observations, decode_readings


class TrainerError(JoulefedError):
    """A method of a user's trainer raised an exception, timed out or crashed."""


class TrainedSlice(NamedTuple):
    values: Values  # (k, block_size)
    example_count: int  # The update's weight; 0 if the readings cover no observation.


class Evaluation(NamedTuple):
    loss_sum: float
    example_count: int


class Trainer(Protocol):
    """A model. Gateways and sensors call its methods in child processes, each with its own instance.

    The optional attribute `channel_ranges` maps channel names to a `ChannelRange` of plausible values.
    With `accepts_randomized_labels = True`, it takes the labels of `labels.randomize_labels`, and
    `labels.decode_label_bits` gives it their bits and flip probabilities.
    The optional method `fit_corrections` maps `corrections.PlotExamples` to `corrections.Corrections`.
    With the attribute `hyperparameter_defaults`, `train_slice` gets a `JobContext` as a fourth argument.
    With `metric_ranges`, `compute_metrics` maps predictions and `labels.LabelBits` to each label's values.
    """

    @property
    def channel_names(self) -> tuple[str, ...]:
        """The columns of `Readings.values`, which are also the column names in a CSV of readings."""

    @property
    def history_s(self) -> int:
        """The span of readings that one prediction uses."""

    @property
    def observation_range(self) -> tuple[float, float]:
        """The lowest and highest valid value of an observation."""

    def initialize_weights(self) -> Values:
        """Return version 0 as (block_count, block_size). Every call must return the same values."""

    def choose_blocks(self, attributes: Mapping[str, str], max_block_count: int) -> Blocks:
        """Return the slice of the sensor with `attributes`, which are its inventory columns.

        `max_block_count` is what the sensor's `slice_bytes` hold. A dense model returns every block.
        """

    def train_slice(
        self, model_slice: ModelSlice, readings: Readings, observations: Observations
    ) -> TrainedSlice:
        """Train on the `observations` that `readings` cover."""

    def evaluate_slice(
        self, model_slice: ModelSlice, readings: Readings, observations: Observations
    ) -> Evaluation:
        """Return the loss on the `observations` that `readings` cover."""

    def predict_values(self, model_slice: ModelSlice, readings: Readings, times_s: Times) -> Floats:
        """Return the prediction for each of `times_s`, or NaN where `readings` do not cover it."""


def run_job(
    trainer: Trainer,
    model_slice: ModelSlice,
    readings: bytes,
    observations: bytes,
    context: JobContext = FIRST_CONTEXT,
) -> Update:
    """Call `compute_update` on encoded `readings` and `observations`. Malformed ones raise InputError."""
    decoded_readings = decode_readings(readings, len(trainer.channel_names))
    return compute_update(trainer, model_slice, decoded_readings, decode_observations(observations), context)


def compute_update(
    trainer: Trainer,
    model_slice: ModelSlice,
    readings: Readings,
    observations: Observations,
    context: JobContext = FIRST_CONTEXT,
) -> Update:
    """Train `model_slice` and return the unclipped update.

    Raises InputError if there is no example, or if the sensor is faulty.
    """
    screened = screen_readings(trainer, readings)
    if not screened.is_usable:
        raise InputError(f"the sensor is faulty: {screened.fault}")
    # An optimizer may update the values in place.
    writable_slice = ModelSlice(model_slice.blocks, model_slice.values.copy())
    defaults = get_hyperparameter_defaults(trainer)
    contexts = []
    if defaults is not None:
        contexts.append(JobContext(context.round_id, {**defaults, **context.hyperparameters}))
    trained = trainer.train_slice(writable_slice, screened.readings, observations, *contexts)
    if trained.example_count <= 0:
        raise InputError("the readings cover none of the observations")
    if trained.values.shape != model_slice.values.shape:
        raise InputError(
            f"train_slice returned shape {trained.values.shape}, expected {model_slice.values.shape}"
        )
    delta = (trained.values - model_slice.values).astype(np.float32, copy=False)
    return Update(model_slice.blocks, delta, float(trained.example_count))

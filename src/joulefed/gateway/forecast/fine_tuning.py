"""Trains a custom model's version further on the farm's true observations, for the farm's own forecast.

Through noised batches, a version learns little from a small fleet (journal/fine-tuning.md). The weights that
this module computes never leave the gateway, so they need neither noise nor randomized labels.

Jobs run one after another, and their results are averaged. The first half of them omits the held-out days,
which then show what fraction of the average's change to keep: a large fleet's version needs hardly any.
"""

import itertools
import math
import time
from collections.abc import Sequence

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.errors import InputError
from joulefed.gateway.config import GatewayConfig, ModelConfig
from joulefed.gateway.forecast.evidence import FittedModel, SensorEvidence, find_forecast_slice, fit_model
from joulefed.gateway.forecast.fit_cache import compute_fit_digest
from joulefed.gateway.forecast.guard import choose_better_model
from joulefed.gateway.jobs.plot_failures import describe_failure
from joulefed.learning.blocks import Floats
from joulefed.learning.held_out import split_history
from joulefed.learning.history_sample import sample_history
from joulefed.learning.noise import FULL_DAY_COUNT, count_days
from joulefed.learning.series import MAX_OBSERVATION_COUNT
from joulefed.learning.trainer import Trainer, TrainerError, compute_update

MAX_JOB_COUNT = 20  # In each half.
MAX_DURATION_S = 10.0  # Real seconds of each half, after which no job starts. Forecast requests wait.
MAX_SCORED_SENSOR_COUNT = 32
# The normal prior of the kept fraction, which decides if few labels are held out.
PRIOR_FRACTION = 0.5
PRIOR_FRACTION_STD = 0.3

logger = structlog.get_logger()


class FineTuner:
    """For one model. It keeps its last result, which changes only with the version or the evidence."""

    def __init__(self, gateway: GatewayConfig, model: ModelConfig) -> None:
        # The built-in model has corrections instead.
        self._is_enabled = gateway.forecast_fine_tuning and model.settings.is_validated
        self._farm_id = gateway.farm_id
        self._digest = b""
        self._result: FittedModel | None = None

    def fine_tune_fit(
        self, trainer: Trainer, fitted: FittedModel, evidence: Sequence[SensorEvidence]
    ) -> FittedModel:
        """Return `fitted` itself if fine-tuning is off, if the trainer fails, or if the result is worse."""
        if not self._is_enabled:
            return fitted
        digest = compute_fit_digest(fitted.model, evidence)
        if self._result is None or digest != self._digest:
            try:
                model = fine_tune_model(trainer, fitted.model, evidence, self._farm_id)
            except Exception as error:  # The next call repeats it, since the failure may be transient.
                logger.warning("fine_tuning_failed", error=describe_failure(error))
                return fitted
            result = fitted if model is fitted.model else fit_model(trainer, model, evidence)
            if result.loss_errors.keys() - fitted.loss_errors.keys():
                return fitted
            self._result = result
            self._digest = digest
        return choose_better_model(fitted, self._result._replace(version_error=fitted.version_error))


def fine_tune_model(
    trainer: Trainer, model: CachedModel, evidence: Sequence[SensorEvidence], farm_id: str
) -> CachedModel:
    """Return the version `model` with the farm's own weights. Jobs get the trainer's own hyperparameters."""
    evidence = [item for item in evidence if find_forecast_slice(trainer, model, item.sensor)]
    if not evidence:
        return model
    training = []
    held_out = []
    for item in evidence:
        training_labels, held_out_labels = split_history(farm_id, item.observations)
        training.append(item._replace(observations=training_labels))
        if len(held_out_labels.times_s):
            held_out.append(item._replace(observations=held_out_labels))
    sequence = _JobSequence(trainer, model)
    sequence.run_jobs(training)
    fraction = _estimate_fraction(trainer, model, sequence.compute_average(), held_out)
    sequence.run_jobs(evidence)
    # A few consecutive days have similar weather, so even the held-out ones overrate the change.
    day_count = count_days(np.concatenate([item.observations.times_s for item in evidence]))
    return sequence.compute_average(fraction * math.sqrt(min(day_count / FULL_DAY_COUNT, 1.0)))


class _JobSequence:
    """Each job starts from the result of the one before it."""

    def __init__(self, trainer: Trainer, model: CachedModel) -> None:
        self._trainer = trainer
        self._model = model
        self._newest = model._replace(values=model.values.copy())
        self._change_sum = np.zeros_like(model.values)  # Of each job's result from `model`.
        self._result_count = 0
        self._job_indexes = itertools.count()

    def run_jobs(self, evidence: Sequence[SensorEvidence]) -> None:
        """Train about once on each observation, with the sensors in turn."""
        job_count = sum(
            math.ceil(len(item.observations.times_s) / MAX_OBSERVATION_COUNT) for item in evidence
        )
        deadline_s = time.monotonic() + MAX_DURATION_S
        for job_index in itertools.islice(self._job_indexes, min(job_count, MAX_JOB_COUNT)):
            pass_index, sensor_index = divmod(job_index, len(evidence))
            self._run_job(evidence[sensor_index], pass_index)
            if time.monotonic() > deadline_s:
                break

    def compute_average(self, fraction: float = 1.0) -> CachedModel:
        """Return the version plus `fraction` of the results' mean change."""
        scale = np.float32(fraction / max(self._result_count, 1))
        return self._model._replace(values=self._model.values + scale * self._change_sum)

    def _run_job(self, evidence: SensorEvidence, pass_index: int) -> None:
        sensor, readings, history = evidence
        model_slice = find_forecast_slice(self._trainer, self._newest, sensor)
        assert model_slice is not None
        observations = sample_history(history, sensor.sensor_id, pass_index)
        try:
            update = compute_update(self._trainer, model_slice, readings, observations)
        except InputError:  # The sensor is faulty, or its readings cover no observation.
            return
        if not np.isfinite(update.delta).all():
            raise TrainerError(f"train_slice returned a non-finite value for sensor {sensor.sensor_id!r}")
        self._newest.values[self._model.blocks.searchsorted(update.blocks)] += update.delta
        self._change_sum += self._newest.values - self._model.values
        self._result_count += 1


def _estimate_fraction(
    trainer: Trainer, model: CachedModel, trained: CachedModel, held_out: Sequence[SensorEvidence]
) -> float:
    """Regress the errors of `model` on the change of predictions in `trained`. Return the slope."""
    if not held_out:
        return PRIOR_FRACTION
    held_out = held_out[:MAX_SCORED_SENSOR_COUNT]
    predictions = _predict_labels(trainer, model, held_out)
    errors = np.concatenate([item.observations.values for item in held_out]) - predictions
    changes = _predict_labels(trainer, trained, held_out) - predictions
    is_covered = np.isfinite(errors) & np.isfinite(changes)
    errors = errors[is_covered]
    changes = changes[is_covered]
    if not errors.any():  # No label is covered, or `model` is exact.
        return 0.0 if len(errors) else PRIOR_FRACTION
    prior_weight = np.mean(errors**2) / PRIOR_FRACTION_STD**2
    slope = (errors @ changes + prior_weight * PRIOR_FRACTION) / (changes @ changes + prior_weight)
    return float(np.clip(slope, 0.0, 1.0))


def _predict_labels(trainer: Trainer, model: CachedModel, evidence: Sequence[SensorEvidence]) -> Floats:
    predictions = []
    for sensor, readings, observations in evidence:
        model_slice = find_forecast_slice(trainer, model, sensor)
        assert model_slice is not None
        values = trainer.predict_values(model_slice, readings, observations.times_s)
        predictions.append(np.asarray(values, np.float64).reshape(len(observations.times_s)))
    return np.concatenate(predictions)

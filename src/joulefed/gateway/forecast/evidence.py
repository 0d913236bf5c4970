"""A version's corrections and its loss, from the farm's true observations. Neither leaves the gateway."""

from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from typing import NamedTuple

import numpy as np
import structlog

from joulefed.client.versions import CachedModel
from joulefed.gateway.jobs.plot_failures import PlotFailures, describe_failure
from joulefed.gateway.jobs.screening import WindowCache, mask_faulty_values, read_screened_windows
from joulefed.gateway.store.farm_store import FarmStore, SensorRecord
from joulefed.gateway.store.placements import list_placements
from joulefed.gateway.store.readings import ReadingsStore
from joulefed.learning.blocks import BLOCK_DTYPE, ModelSlice
from joulefed.learning.corrections import (
    UNSCOUTED_PLOT_ID,
    Corrections,
    PlotExamples,
    SensorExamples,
    apply_correction,
    fit_corrections,
)
from joulefed.learning.disease import DiseaseTrainer
from joulefed.learning.history_sample import choose_sample
from joulefed.learning.series import MAX_OBSERVATION_COUNT, Observations, Readings, merge_readings
from joulefed.learning.trainer import Trainer, TrainerError
from joulefed.protocol.models import DEFAULT_LABEL_KIND

MAX_EXAMPLE_COUNT = 16384  # Per farm, unless that leaves a sensor fewer observations than a job has.
MAX_ROW_COUNT = 2**21  # Readings per farm, unless that leaves a sensor under MIN_SAMPLE_COUNT observations.
MIN_SAMPLE_COUNT = 8

logger = structlog.get_logger()


class SensorEvidence(NamedTuple):
    sensor: SensorRecord
    readings: Readings
    observations: Observations


class Losses(NamedTuple):
    forecast_sum: float  # With the corrections.
    shared_sum: float  # Without them.
    observation_count: float


class FittedModel(NamedTuple):
    model: CachedModel
    corrections: Corrections
    # Each by plot id. A plot with examples has either losses or a loss error.
    losses: Mapping[str, Losses]
    loss_errors: Mapping[str, str]
    correction_errors: Mapping[str, str]  # Such a plot has no risk. UNSCOUTED_PLOT_ID covers every plot.
    version_error: str | None = None  # Why a newer version is not served, unless its loss is the reason.


def collect_evidence(
    trainer: Trainer,
    sensors: Sequence[SensorRecord],
    farm_store: FarmStore,
    readings_store: ReadingsStore,
    extra_readings: Mapping[str, Readings],
    label_kind: str = DEFAULT_LABEL_KIND,
    cache: WindowCache | None = None,
) -> list[SensorEvidence]:
    """Return a sample of each plot's whole history, as far as the stored or the extra readings reach."""
    max_count = max(MAX_EXAMPLE_COUNT // max(len(sensors), 1), MAX_OBSERVATION_COUNT)
    evidence = []
    placements = list_placements(sensors, farm_store.read_retirements())
    plot_ids = {placement.sensor.plot_id for placement in placements}
    histories = {plot_id: farm_store.read_observations(plot_id, label_kind) for plot_id in plot_ids}
    if cache:
        cache.keep_placements(placements)
    for placement in placements:
        sensor, sensor_id, extra = placement.sensor, placement.sensor.sensor_id, []
        if sensor_id in extra_readings:
            masked = mask_faulty_values(trainer, readings_store, sensor_id, extra_readings[sensor_id])
            extra.append(placement.select_rows(masked))
        stored_span_s = readings_store.read_span(sensor_id)
        span_s = np.concatenate([stored_span_s, *(rows.times_s for rows in extra)])
        if not len(span_s):
            continue
        history = histories[sensor.plot_id].select_range(
            max(span_s.min() - 1, placement.after_s), min(span_s.max(), placement.until_s) + trainer.history_s
        )
        window_row_count = len(
            readings_store.read_windows(sensor_id, stored_span_s[-1:], trainer.history_s).times_s
        )
        affordable_count = max(MAX_ROW_COUNT // max(len(sensors) * window_row_count, 1), MIN_SAMPLE_COUNT)
        # Where memory limits the sample, a plot's sensors take different ones, so the plot loses less.
        key = sensor_id if affordable_count < max_count else sensor.plot_id
        if len(rows := choose_sample(len(history.times_s), key, 0, min(affordable_count, max_count))):
            observations = Observations(history.times_s[rows], history.values[rows])
            stored = read_screened_windows(
                trainer, readings_store, placement, observations.times_s, cache=cache
            )
            readings = merge_readings(stored, *extra) if extra else stored
            evidence.append(SensorEvidence(sensor, readings, observations))
    return [item for item in evidence if len(item.readings.times_s)]


def find_forecast_slice(trainer: Trainer, model: CachedModel, sensor: SensorRecord) -> ModelSlice | None:
    """Return the slice of `sensor`. The built-in model needs only block 0, until the others are fetched."""
    blocks = np.frombuffer(sensor.blocks, BLOCK_DTYPE)
    if isinstance(trainer, DiseaseTrainer):  # In a partial slice, the cached blocks would weigh too much.
        return model.find_slice(blocks) or model.find_slice(blocks[:1])
    return model.find_slice(blocks)


def fit_model(trainer: Trainer, model: CachedModel, evidence: Sequence[SensorEvidence]) -> FittedModel:
    """Fit and evaluate the corrections of `model`. A failure of the trainer affects only its plot."""
    plots: dict[str, list[SensorExamples]] = {}
    for sensor, readings, observations in evidence:
        if model_slice := find_forecast_slice(trainer, model, sensor):
            plots.setdefault(sensor.plot_id, []).append(SensorExamples(model_slice, readings, observations))
    failures = PlotFailures()
    corrections = _fit_working_plots(trainer, plots, model.values.shape[1], failures)
    correction_errors = failures.errors.copy()
    losses = {
        plot_id: plot_losses
        for plot_id, sensors in plots.items()
        if (
            plot_losses := failures.run_call(plot_id, _compute_losses, trainer, plot_id, sensors, corrections)
        )
    }
    if failures.errors:
        logger.warning("version_not_evaluated", version=model.version, errors=failures.errors)
    return FittedModel(model, corrections, losses, failures.errors, correction_errors)


def _fit_working_plots(
    trainer: Trainer, plots: PlotExamples, block_size: int, failures: PlotFailures
) -> Corrections:
    """Fit all `plots` together. If that fails, leave out those that also fail alone."""

    def fit_plots(plot_ids: Iterable[str]) -> Corrections:
        selected = {plot_id: plots[plot_id] for plot_id in plot_ids}
        return fit_corrections(trainer, {UNSCOUTED_PLOT_ID: [], **selected}, block_size)

    with suppress(Exception):
        return fit_plots(plots)
    for plot_id in plots:
        failures.run_call(plot_id, fit_plots, [plot_id])
    try:
        return fit_plots(plot_id for plot_id in plots if plot_id not in failures.errors)
    except Exception as error:
        failures.errors |= dict.fromkeys([*plots, UNSCOUTED_PLOT_ID], describe_failure(error))
        return {}


def _compute_losses(
    trainer: Trainer, plot_id: str, sensors: Sequence[SensorExamples], corrections: Corrections
) -> Losses:
    """The sensors that have an observation share its weight of 1."""
    all_times_s = np.concatenate([sensor.observations.times_s for sensor in sensors])
    times_s, sensor_counts = np.unique(all_times_s, return_counts=True)
    totals = np.zeros(3)
    for model_slice, readings, observations in sensors:
        corrected = apply_correction(model_slice, corrections, plot_id)
        loss_sum, example_count = trainer.evaluate_slice(corrected, readings, observations)
        shared_loss_sum = loss_sum
        if corrected is not model_slice:
            shared_loss_sum, _ = trainer.evaluate_slice(model_slice, readings, observations)
        weight = np.mean(1 / sensor_counts[times_s.searchsorted(observations.times_s)])
        totals += np.multiply((loss_sum, shared_loss_sum, example_count), weight)
    if not np.isfinite(totals).all():
        raise TrainerError("evaluate_slice did not return a finite loss")
    return Losses(*totals.tolist())

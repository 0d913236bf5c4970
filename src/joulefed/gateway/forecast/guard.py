"""The choice of the forecast's version: the cluster's selection if it has one, and otherwise the newest.

The newest, and a selection by noised losses, must not be clearly worse on the farm's observations.
"""

import math
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.evidence import FittedModel, Losses, SensorEvidence
from joulefed.gateway.forecast.fit_cache import FitCache
from joulefed.gateway.store.kept_versions import Selection
from joulefed.gateway.store.model_cache import load_cached_model, save_cached_model
from joulefed.learning.trainer import Trainer
from joulefed.protocol.settings import ModelSettings

MAX_LOSS_INCREASE = 0.02  # A fraction of the reference's loss.
# Corrections can hide a bad version on the observations that they were fitted to, but not in other weather.
# So the loss without them counts too (journal/model-quality.md).
SHARED_LOSS_WEIGHT = 0.25
MIN_OBSERVATION_COUNT = 8
SUFFICIENT_OBSERVATION_COUNT = 48  # With fewer, the limit grows as the standard error does.
SERVED_FILE_NAME = "model-forecast.bin"
SERVED_COPY_FILE_NAME = "model-forecast-copy.bin"
REFERENCE_FILE_NAME = "model-reference.bin"
IDENTITY_FILE_NAME = "forecast.identity"
NO_SELECTION = Selection()


class ForecastVersions(NamedTuple):
    served: CachedModel
    # The best version so far. A comparison with `served` would accept a drift, one small step at a time.
    reference: CachedModel


def choose_version(
    trainer: Trainer,
    evidence: Sequence[SensorEvidence],
    previous: ForecastVersions | None,
    newest: CachedModel,
    selection: Selection = NO_SELECTION,
    cache: FitCache | None = None,
) -> tuple[FittedModel, ForecastVersions]:
    """Return the model to serve, which is never older than `previous.served`, and the next state."""
    fit_model = (cache or FitCache()).fit_model
    if selection.served_version is not None:
        candidates = [model for model in (selection.model, previous.served if previous else None) if model]
        newest = _align_blocks(max(candidates, key=lambda model: model.version, default=newest), newest)
    if not _needs_check(previous, newest, selection):
        return fit_model(trainer, newest, evidence), ForecastVersions(newest, newest)
    assert previous is not None
    if previous.reference.version < selection.rollback_version:
        previous = previous._replace(reference=previous.served)
    models = {model.version: _align_blocks(model, newest) for model in (*previous, newest)}
    fitted = {version: fit_model(trainer, model, evidence) for version, model in models.items()}
    candidate = fitted[newest.version]
    for version, model in models.items():  # A transient failure must not let a version pass unchecked.
        if fitted[version].loss_errors.keys() - candidate.loss_errors.keys():
            fitted[version] = fit_model(trainer, model, evidence)
    served, reference = (fitted[model.version] for model in previous)
    reference = choose_better_model(served, reference)
    if newest.version > served.model.version:
        if error := _find_check_error(candidate, served, evidence):
            served = served._replace(version_error=f"it could not be checked: {error}")
        elif choose_better_model(candidate, served) is candidate or not _is_clearly_worse(
            candidate, reference
        ):
            served, reference = candidate, choose_better_model(candidate, reference)
    return served, ForecastVersions(served.model, reference.model)


def load_versions(data_directory: Path, settings: ModelSettings) -> ForecastVersions | None:
    reference = load_cached_model(data_directory, settings, REFERENCE_FILE_NAME)
    served = load_cached_model(data_directory, settings, SERVED_FILE_NAME)
    if served is None and (data_directory / SERVED_FILE_NAME).exists():  # Damage must not end the checks.
        served = load_cached_model(data_directory, settings, SERVED_COPY_FILE_NAME)
    if served is None:
        return None
    return ForecastVersions(
        served, reference if reference and reference.version <= served.version else served
    )


def save_versions(data_directory: Path, settings: ModelSettings, versions: ForecastVersions) -> None:
    """Store `versions` durably, or raise OSError."""
    for name in (SERVED_COPY_FILE_NAME, SERVED_FILE_NAME):
        save_cached_model(data_directory, settings, versions.served, name)
    save_cached_model(data_directory, settings, versions.reference, REFERENCE_FILE_NAME)


def _needs_check(previous: ForecastVersions | None, candidate: CachedModel, selection: Selection) -> bool:
    """The farm's observations include those that the versions were trained on.

    So the check favors an overfitted version, unless the farm's batches have noise. It must not override an
    exact validation or an operator.
    """
    if previous is None or (selection.served_version is not None and not selection.is_checked):
        return False
    served_version = previous.served.version
    return served_version > 0 and not served_version < selection.rollback_version <= candidate.version


def _combine_losses(losses: Losses) -> float:
    return losses.forecast_sum + SHARED_LOSS_WEIGHT * losses.shared_sum


def _sum_losses(fitted: FittedModel, plot_ids: Collection[str]) -> Losses:
    rows = [losses for plot_id, losses in fitted.losses.items() if plot_id in plot_ids]
    return Losses(*np.reshape(rows, (-1, len(Losses._fields))).sum(axis=0).tolist())


def _sum_common_losses(first: FittedModel, second: FittedModel) -> tuple[Losses, Losses]:
    """Return the losses of both models on the plots on which neither has failed."""
    return _sum_losses(first, second.losses), _sum_losses(second, first.losses)


def choose_better_model(first: FittedModel, second: FittedModel) -> FittedModel:
    """Return `first` unless it is worse. A model that predicts fewer observations is worse."""
    first_rank, second_rank = (
        (-losses.observation_count, _combine_losses(losses)) for losses in _sum_common_losses(first, second)
    )
    return first if first_rank <= second_rank and (first.losses or not second.losses) else second


def _find_check_error(
    candidate: FittedModel, served: FittedModel, evidence: Sequence[SensorEvidence]
) -> str | None:
    """Return an error of `candidate` if `served` lacks it, or if the errors leave too few observations."""
    unchecked = {
        (sensor.plot_id, time_s)
        for sensor, _, observations in evidence
        if sensor.plot_id in candidate.loss_errors
        for time_s in observations.times_s.tolist()
    }
    checked_count = _sum_losses(candidate, candidate.losses).observation_count
    if checked_count + len(unchecked) < MIN_OBSERVATION_COUNT:
        return None
    for plot_id, error in candidate.loss_errors.items():
        if plot_id in served.losses or checked_count < MIN_OBSERVATION_COUNT:
            return f"on plot {plot_id}, {error}"
    return None


def _is_clearly_worse(candidate_model: FittedModel, reference_model: FittedModel) -> bool:
    candidate, reference = _sum_common_losses(candidate_model, reference_model)
    if reference.observation_count < MIN_OBSERVATION_COUNT:
        return False
    if candidate.observation_count < reference.observation_count:
        return True  # It has no prediction where `reference` has one.
    noise_factor = math.sqrt(max(SUFFICIENT_OBSERVATION_COUNT / reference.observation_count, 1))
    reference_loss = _combine_losses(reference)
    max_increase = noise_factor * MAX_LOSS_INCREASE * abs(reference_loss)
    return _combine_losses(candidate) - reference_loss > max_increase


def _align_blocks(model: CachedModel, newest: CachedModel) -> CachedModel:
    """Return `model` with the blocks of `newest`, which supplies those of sensors enrolled since."""
    _, rows, newest_rows = np.intersect1d(model.blocks, newest.blocks, return_indices=True)
    values = newest.values.copy()
    values[newest_rows] = model.values[rows]
    return CachedModel(model.version, newest.blocks, values)

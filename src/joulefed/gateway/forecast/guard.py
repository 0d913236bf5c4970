"""The choice of the forecast's version: the newest, unless it is clearly worse on the farm's observations."""

import math
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from joulefed.client.versions import CachedModel
from joulefed.gateway.forecast.evidence import FittedModel, SensorEvidence, fit_model
from joulefed.gateway.store.model_cache import load_cached_model, save_cached_model
from joulefed.learning.trainer import Trainer
from joulefed.protocol.settings import ModelSettings

# Fractions of the reference's loss, with and without the corrections. Corrections can hide a bad version on
# the observations that they were fitted to, but not in other weather.
MAX_LOSS_INCREASES = (0.02, 0.1)
MIN_COMPARED_GROUP_COUNT = 8
SERVED_FILE_NAME = "model-forecast.bin"
REFERENCE_FILE_NAME = "model-reference.bin"


class ForecastVersions(NamedTuple):
    served: CachedModel
    # The best version so far. A comparison with `served` would accept a drift, one small step at a time.
    reference: CachedModel


def choose_version(
    trainer: Trainer,
    evidence: Sequence[SensorEvidence],
    previous: ForecastVersions | None,
    newest: CachedModel,
) -> tuple[FittedModel, ForecastVersions]:
    """Return the model to serve, which is never older than `previous.served`, and the next state."""
    if previous is None or previous.served.version == 0:
        return fit_model(trainer, newest, evidence), ForecastVersions(newest, newest)
    models = {model.version: _select_blocks(model, newest) for model in (*previous, newest)}
    fitted = {version: fit_model(trainer, model, evidence) for version, model in models.items()}
    served, reference, candidate = (fitted[model.version] for model in (*previous, newest))
    reference = min(served, reference, key=_sum_losses)
    is_acceptable = not _is_clearly_worse(candidate, reference) or _sum_losses(candidate) <= _sum_losses(
        served
    )
    if is_acceptable and newest.version > served.model.version:
        served, reference = candidate, min(candidate, reference, key=_sum_losses)
    return served, ForecastVersions(served.model, reference.model)


def load_versions(data_directory: Path, settings: ModelSettings) -> ForecastVersions | None:
    reference = load_cached_model(data_directory, settings, REFERENCE_FILE_NAME)
    served = load_cached_model(data_directory, settings, SERVED_FILE_NAME)
    if served is None:
        return None
    return ForecastVersions(
        served, reference if reference and reference.version <= served.version else served
    )


def save_versions(data_directory: Path, settings: ModelSettings, versions: ForecastVersions) -> None:
    """Store `versions` durably, or raise OSError."""
    save_cached_model(data_directory, settings, versions.served, SERVED_FILE_NAME)
    save_cached_model(data_directory, settings, versions.reference, REFERENCE_FILE_NAME)


def _sum_losses(fitted: FittedModel) -> float:
    return math.inf if fitted.losses is None else float(fitted.losses[:, 0].sum())


def _is_clearly_worse(candidate: FittedModel, reference: FittedModel) -> bool:
    """Return True if the forecast's loss rises, and either loss beyond its limit and its standard error."""
    if reference.losses is None:
        return False
    if candidate.losses is None or len(candidate.losses) < len(reference.losses):
        return True  # Its predictions fail where those of `reference` do not.
    if not MIN_COMPARED_GROUP_COUNT <= len(candidate.losses) == len(reference.losses):
        return False
    increases = candidate.losses - reference.losses
    standard_errors = np.sqrt(len(increases) * increases.var(axis=0, ddof=1))
    limits = np.maximum(np.abs(reference.losses.sum(axis=0)) * MAX_LOSS_INCREASES, standard_errors)
    return _sum_losses(candidate) > _sum_losses(reference) and bool((increases.sum(axis=0) > limits).any())


def _select_blocks(model: CachedModel, newest: CachedModel) -> CachedModel:
    """Return `model` with the blocks of `newest`, which supplies those of sensors enrolled since."""
    _, rows, newest_rows = np.intersect1d(model.blocks, newest.blocks, return_indices=True)
    values = newest.values.copy()
    values[newest_rows] = model.values[rows]
    return CachedModel(model.version, newest.blocks, values)

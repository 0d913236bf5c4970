"""The choice of a model's best version, and when it rests (journal/validation.md). No I/O.

A version replaces the best one if the farms' mean loss on the same held-out labels is significantly lower.
After `rest_after_versions` without that, the best weights are republished. The model then rests, unless
labels or settings have changed since they became the best.

Noised losses seldom differ significantly, and noised batches cannot overfit. So if most farms add noise, any
lower mean wins, and the model rests once their budgets are low (journal/score-noise.md).
"""

import math
import zlib
from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import ModelEntry
from joulefed.coordinator.log.records import Control, View
from joulefed.coordinator.state.catalog import is_farm_selected
from joulefed.coordinator.state.registry import RegisteredFarm, Registry
from joulefed.learning.blocks import Floats
from joulefed.protocol.models import Comparison
from joulefed.protocol.operator import ModelComparison
from joulefed.protocol.settings import RoundSettings
from joulefed.protocol.training import (
    MAX_METRIC_COUNT,
    RECENT_VERSION_COUNT,
    TrainingState,
    Validation,
    ValidationFigures,
    VersionScore,
)

MIN_LABEL_COUNT = 48  # Held out in the fleet. With fewer, a model is unvalidated.
MIN_FARM_COUNT = 3  # Of a score, unless the fleet has fewer: one farm is then never its median.
CLIPPED_FARM_FRACTION = 0.1  # At each end, and at least one farm.
MAX_WEIGHT_RATIO = 2.0  # To the median farm's label count.
# Without this margin, the luckiest of many similar versions wins, and training goes on into overfitting.
MIN_GAIN_STANDARD_ERRORS = 1.5
MIN_NEWEST_FARM_FRACTION = 0.8  # The newest version's scores may still be arriving. Half suffices for others.
MAX_SCORING_GATEWAY_COUNT = 1024
_DIGEST_MODULUS = 2**48


class _FarmResult(NamedTuple):
    label_count: int
    loss: float
    loss_change: float
    metrics: dict[str, float]
    noise_std: float
    has_budget: bool


def choose_scoring_modulus(gateway_count: int) -> int:
    """Return n, if one farm in n scores versions. A power of two keeps the sample as the fleet grows."""
    return 1 << math.ceil(math.log2(max(gateway_count / MAX_SCORING_GATEWAY_COUNT, 1)))


def collect_validations(
    registry: Registry, control: Control, model: ModelEntry, now_s: float
) -> ValidationFigures:
    farms = []
    unscored_farm_count = 0
    label_digest = 0
    for farm in _select_farms(registry, control, model):
        validations = []
        has_labels = False
        for gateway in farm.gateways.values():
            entry = gateway.entry
            declaration = entry.find_model(model.model_id)
            validation = declaration.validation if declaration else None
            if validation and entry.serial not in control.revoked_serials:
                label_digest += validation.label_tag
            can_train = entry.can_train_model(model.model_id)
            if can_train and registry.is_active(gateway, control.revoked_serials, now_s):
                has_labels = True
                if validation:
                    validations.append(validation)
        if scored := tuple(item for item in validations if item.label_count and item.losses):
            farms.append(scored)
        unscored_farm_count += has_labels and not validations
    return ValidationFigures(tuple(farms), unscored_farm_count, label_digest % _DIGEST_MODULUS)


def collect_comparisons(
    registry: Registry, control: Control, model: ModelEntry, now_s: float
) -> list[list[Comparison]]:
    """Return, by farm, its active gateways' comparisons of `model` with the one that serves now."""
    serving = control.find_serving_model(model.label_kind)
    if serving is None or model.is_serving:
        return []
    farms = []
    for farm in _select_farms(registry, control, model):
        declarations = (
            gateway.entry.find_model(model.model_id)
            for gateway in farm.gateways.values()
            if registry.is_active(gateway, control.revoked_serials, now_s)
        )
        comparisons = [item.comparison for item in declarations if item and item.comparison]
        farms.append([item for item in comparisons if item.serving_model_id == serving.model_id])
    return list(filter(None, farms))


def compare_models(farms: Sequence[Sequence[Comparison]], name: str, serving_name: str) -> ModelComparison:
    """Return the fleet's result, with the same bounds on one farm's influence as a version's score."""
    label_counts = []
    losses = []
    changes = []
    for farm in farms:
        counts = [item.label_count for item in farm]
        label_counts.append(sum(counts))
        losses.append(float(np.average([item.loss for item in farm], weights=counts)))
        changes.append(float(np.average([item.loss - item.serving_loss for item in farm], weights=counts)))
    weights = _limit_weights(label_counts)
    loss, _ = _estimate_mean(losses, weights)
    loss_change, standard_error = _estimate_mean(changes, weights)
    if len(farms) == 3:  # Their winsorized values are equal.
        standard_error = _compute_standard_error(np.array(changes), weights)
    return ModelComparison(
        name=name,
        serving_name=serving_name,
        version=max(item.version for farm in farms for item in farm),
        loss=max(loss, 0.0),
        loss_change=loss_change,
        standard_error=standard_error if len(farms) > 1 else None,
        label_count=sum(label_counts),
        farm_count=len(farms),
    )


def _select_farms(registry: Registry, control: Control, model: ModelEntry) -> list[RegisteredFarm]:
    return [
        farm
        for farm_id, farm in registry.farms.items()
        if farm_id not in control.quarantined_farm_ids and is_farm_selected(model, farm_id)
    ]


def merge_figures(parts: Sequence[ValidationFigures]) -> ValidationFigures:
    return ValidationFigures(
        tuple(farm for part in parts for farm in part.farms),
        sum(part.unscored_farm_count for part in parts),
        sum(part.label_digest for part in parts) % _DIGEST_MODULUS,
    )


def review_training(
    state: TrainingState,
    figures: ValidationFigures | None,
    settings: RoundSettings,
    newest_version: int,
    oldest_version: int = 0,
) -> TrainingState:
    """Return `state` after the scores in `figures`, which is None until the owners have answered.

    Gateways also score versions before `oldest_version`, which a prune or a restore may have removed.
    """
    if settings.force_rounds:
        state = replace(state, is_resting=False)
    if figures is None:
        return state
    input_digest = _compute_input_digest(figures, settings)
    if state.is_resting and input_digest != state.input_digest:
        state = replace(state, is_resting=False, input_digest=input_digest)
    for version in _list_unscored_versions(state, figures, oldest_version, newest_version):
        score = score_version(figures, version, state.best_version)
        if score is None:
            continue
        state = replace(state, scores=(*state.scores, score)[-RECENT_VERSION_COUNT:])
        if score.is_best and version != state.best_version:
            state = replace(state, best_version=version, input_digest=input_digest)
    return state


def is_revert_due(state: TrainingState, settings: RoundSettings) -> bool:
    if state.best_version is None or not state.scores or settings.force_rounds:
        return False
    score = state.scores[-1]
    since_version = state.best_version
    if score.noise_std and not score.has_budget:  # A new best version may be mere noise.
        since_version = min(since_version, state.last_copy[0] if state.last_copy else 0)
    return score.version - since_version >= settings.rest_after_versions


def record_revert(
    state: TrainingState, figures: ValidationFigures, settings: RoundSettings, version: int
) -> TrainingState:
    """Return `state` once `version` has the weights of the best version."""
    input_digest = _compute_input_digest(figures, settings)
    is_resting = input_digest == state.input_digest and not state.scores[-1].has_budget
    return replace(state, best_version=version, is_resting=is_resting, input_digest=input_digest)


def record_rollback(state: TrainingState, version: int, is_pinned: bool) -> TrainingState:
    """Return `state` once an operator has republished old weights as `version`. It replaces any pin."""
    return replace(
        state,
        best_version=None if state.best_version is None else version,
        pinned_version=version if is_pinned else None,
        rollback_version=version,
        is_resting=False,
    )


def find_renumbering(view: View) -> tuple[int, int, TrainingState] | None:
    """Return a model's id, a kept version to republish after a restore, and the state after that.

    Forecasts may have shown higher numbers since the backup, and they never return to a lower one.
    """
    if view.control.awaits_revocations or not view.round.has_ended:
        return None
    for model_id in view.control.active_models:
        state = view.round.models[model_id]
        served_version = state.training.served_version
        if served_version is not None and served_version < view.control.restored_round_id:
            is_pinned = state.training.pinned_version is not None
            return model_id, served_version, record_rollback(state.training, state.version + 1, is_pinned)
    return None


def score_version(figures: ValidationFigures, version: int, best_version: int | None) -> VersionScore | None:
    """Return the fleet's result, or None unless enough farms have scored both versions."""
    compared_version = version if best_version is None else best_version
    results = [result for farm in figures.farms if (result := _merge_farm(farm, version, compared_version))]
    possible_count = len(figures.farms) + figures.unscored_farm_count
    if len(results) <= len(figures.farms) / 2 or len(results) < min(MIN_FARM_COUNT, possible_count):
        return None
    exact_results = [result for result in results if not result.noise_std]
    if len(exact_results) >= max(len(results) / 2, min(MIN_FARM_COUNT, len(results))):
        results = exact_results
    weights = _limit_weights([result.label_count for result in results])
    if weights.sum() < MIN_LABEL_COUNT:
        return None
    loss_change, standard_error = _estimate_mean([result.loss_change for result in results], weights)
    noise_std = float(np.median([result.noise_std for result in results])) / math.sqrt(len(results))
    min_gain = 0.0 if noise_std else MIN_GAIN_STANDARD_ERRORS * standard_error
    return VersionScore(
        version=version,
        loss=max(_estimate_mean([result.loss for result in results], weights)[0], 0.0),
        is_best=loss_change < -min_gain or version == compared_version,
        loss_change=None if version == compared_version else loss_change,
        label_count=int(weights.sum()),
        farm_count=len(results),
        metrics=_merge_metrics(results),
        noise_std=noise_std,
        has_budget=sum(result.has_budget for result in results) > len(results) / 2,
    )


def _limit_weights(label_counts: Sequence[int]) -> Floats:
    return np.minimum(label_counts, MAX_WEIGHT_RATIO * np.median(label_counts))


def _estimate_mean(values: Sequence[float], weights: Floats) -> tuple[float, float]:
    """Return the weighted mean of the farms' winsorized `values`, and its standard error."""
    clipped = _clip_extremes(values)
    return float(np.average(clipped, weights=weights)), _compute_standard_error(clipped, weights)


def _compute_standard_error(values: Floats, weights: Floats) -> float:
    squared_deviation = np.square(weights * (values - np.average(values, weights=weights))).sum()
    return math.sqrt(squared_deviation * len(values) / max(len(values) - 1, 1)) / float(weights.sum())


def _compute_input_digest(figures: ValidationFigures, settings: RoundSettings) -> int:
    return figures.label_digest + zlib.crc32(msgspec.msgpack.encode(settings, order="sorted"))


def _list_unscored_versions(
    state: TrainingState, figures: ValidationFigures, oldest_version: int, newest_version: int
) -> list[int]:
    next_version = state.scores[-1].version + 1 if state.scores else 0
    lowest_version = max(next_version, state.best_version or 0, state.rollback_version, oldest_version)
    farm_counts = Counter(
        version
        for farm in figures.farms
        for version in {item.version for validation in farm for item in validation.losses}
        if lowest_version <= version <= newest_version
    )
    if farm_counts[newest_version] < MIN_NEWEST_FARM_FRACTION * len(figures.farms):
        del farm_counts[newest_version]
    return sorted(version for version, count in farm_counts.items() if count > len(figures.farms) / 2)


def _merge_farm(farm: Sequence[Validation], version: int, compared_version: int) -> _FarmResult | None:
    """A farm counts once, however many gateways it has."""
    label_count = 0
    loss_sum = 0.0
    compared_loss_sum = 0.0
    metrics: dict[str, float] = {}
    for validation in farm:
        by_version = {item.version: item for item in validation.losses}
        if version in by_version and compared_version in by_version:
            label_count += validation.label_count
            loss_sum += validation.label_count * by_version[version].loss
            compared_loss_sum += validation.label_count * by_version[compared_version].loss
            metrics = metrics or by_version[version].metrics or {}
    if label_count == 0:
        return None
    loss_change = (loss_sum - compared_loss_sum) / label_count
    noise_std = max(validation.noise_std for validation in farm)
    has_budget = all(validation.has_budget for validation in farm)
    return _FarmResult(label_count, loss_sum / label_count, loss_change, metrics, noise_std, has_budget)


def _clip_extremes(values: Sequence[float]) -> Floats:
    """Winsorize `values`. They then stay within the honest farms' range, whatever one farm states."""
    clipped_count = min(math.ceil(CLIPPED_FARM_FRACTION * len(values)), (len(values) - 1) // 2)
    ordered = sorted(values)
    return np.array(values, np.float64).clip(ordered[clipped_count], ordered[-1 - clipped_count])


def _merge_metrics(results: Sequence[_FarmResult]) -> dict[str, float]:
    farm_counts = Counter(name for result in results for name in result.metrics)
    return {
        name: float(np.median([result.metrics[name] for result in results if name in result.metrics]))
        for name, farm_count in farm_counts.most_common(MAX_METRIC_COUNT)
        if farm_count > len(results) / 2
    }

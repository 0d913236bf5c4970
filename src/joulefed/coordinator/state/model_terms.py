"""What `RoundChanged` tells every gateway about each model. No I/O."""

from joulefed.coordinator.log.catalog import ModelEntry
from joulefed.coordinator.log.formats import get_version_id
from joulefed.coordinator.log.records import View
from joulefed.coordinator.state.validation import choose_scoring_modulus
from joulefed.protocol.messages import ModelTerms, VersionCopy
from joulefed.protocol.models import DEFAULT_MODEL_ID


def build_model_terms(view: View) -> tuple[ModelTerms, ...]:
    terms = tuple(_build_terms(view, model) for model in view.control.active_models.values())
    return () if terms == (ModelTerms(),) else terms


def _build_terms(view: View, model: ModelEntry) -> ModelTerms:
    entry = view.round
    state = entry.models[model.model_id]
    settings = state.settings
    training = state.training
    copy = None
    if training.last_copy is not None and training.last_copy[0] == state.version:
        copy = VersionCopy(state.version, get_version_id(state.blob), training.last_copy[1])
    is_custom = model.specification.is_validated
    gateway_count = sum(head.gateway_count for head in view.heads) if is_custom else 0
    if model.trial is not None:
        gateway_count = round(gateway_count * model.trial.fraction)
    return ModelTerms(
        model_id=model.model_id,
        version=0 if model.model_id == DEFAULT_MODEL_ID else state.version,
        is_due=state.is_due or not entry.due_models,  # The default, in a round without jobs.
        quorum=settings.quorum if is_custom else 0,
        scoring_modulus=choose_scoring_modulus(gateway_count),
        best_version=training.best_version,
        pinned_version=training.pinned_version,
        rollback_version=training.rollback_version,
        copy=copy,
        noise_std=settings.noise_std,
        clip_norm=None if settings.clip_norm == entry.settings.clip_norm else settings.clip_norm,
        hyperparameters=settings.hyperparameters or None,
    )

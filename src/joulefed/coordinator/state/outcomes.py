"""The summary of an ended round, with the outcome of each model. No I/O."""

from collections.abc import Collection, Mapping

from msgspec.structs import asdict, replace

from joulefed.coordinator.log.catalog import ModelState
from joulefed.coordinator.log.records import Control, Counts, RoundEntry, View
from joulefed.coordinator.state.rounds import count_farms, has_quorum
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import AbandonReason, ModelOutcome, RoundKind, RoundSummary
from joulefed.protocol.outcomes import RoundPhase
from joulefed.protocol.training import VersionScore


def summarize_round(view: View, now_s: float, unreadable_ids: Collection[int] = ()) -> RoundSummary:
    """Return the outcome of the closed round in `view`, whose set of updates is frozen.

    The models of `unreadable_ids` have updates that no reachable replica stores.
    """
    entry = view.round
    outcomes = [
        _decide_outcome(view, state, state.model_id in unreadable_ids) for state in entry.models.values()
    ]
    due_outcomes = [outcome for outcome in outcomes if outcome.phase is not None]
    is_published = any(outcome.phase is RoundPhase.PUBLISHED for outcome in due_outcomes)
    delay_s = now_s - entry.opened_at_s
    return RoundSummary(
        round_id=entry.round_id,
        kind=RoundKind.TRAINING,
        phase=RoundPhase.PUBLISHED if is_published else RoundPhase.ABANDONED,
        version=outcomes[0].version,
        opened_unix_s=entry.opened_unix_s,
        quorum=entry.total_quorum,
        is_quorum_lowered=any(outcome.is_quorum_lowered for outcome in due_outcomes),
        farm_count=count_farms(view),
        owners=tuple(head.owner for head in view.heads),
        slow_replicas=tuple(view.slow_replicas.values()),
        close_delay_s=entry.closed_at_s - entry.opened_at_s,
        publish_delay_s=delay_s if is_published else None,
        is_deadline_missed=not is_published or delay_s > entry.settings.deadline_s,
        abandon_reason=None if is_published else due_outcomes[0].abandon_reason,
        models=tuple(outcomes) if entry.added_models else (),
        **asdict(view.sum_counts()),
    )


def summarize_republication(
    entry: RoundEntry, control: Control, kind: RoundKind, source_versions: Mapping[int, int]
) -> RoundSummary:
    """Summarize a round without updates. `entry` has its versions, which copy `source_versions`."""
    outcomes = tuple(
        ModelOutcome(
            model_id=model_id,
            name=control.models[model_id].name,
            version=state.version,
            phase=RoundPhase.PUBLISHED if model_id in source_versions else None,
            source_version=source_versions.get(model_id),
        )
        for model_id, state in entry.models.items()
    )
    return RoundSummary(
        round_id=entry.round_id,
        kind=kind,
        phase=RoundPhase.PUBLISHED,
        version=entry.version,
        opened_unix_s=entry.opened_unix_s,
        source_version=source_versions.get(DEFAULT_MODEL_ID),
        models=outcomes if entry.added_models else (),
    )


def list_scores(models: Mapping[int, ModelState]) -> dict[tuple[int, int], VersionScore]:
    """Return the recent scores by model id and version."""
    return {
        (model_id, score.version): score
        for model_id, state in models.items()
        for score in state.training.scores
    }


def add_scores(summary: RoundSummary, scores: Mapping[tuple[int, int], VersionScore]) -> RoundSummary:
    """Return `summary` with the scores of the versions that it published, which later rounds record."""
    outcomes = summary.get_outcomes()
    for model_id, outcome in outcomes.items():
        if outcome.phase is RoundPhase.PUBLISHED:
            outcomes[model_id] = replace(outcome, validation=scores.get((model_id, outcome.version)))
    models = tuple(outcomes.values()) if summary.models else ()
    return replace(summary, validation=outcomes[DEFAULT_MODEL_ID].validation, models=models)


def _decide_outcome(view: View, state: ModelState, is_unreadable: bool) -> ModelOutcome:
    name = view.control.models[state.model_id].name
    outcome = ModelOutcome(model_id=state.model_id, name=name, version=state.version)
    if not state.is_due:
        return outcome
    counts = view.sum_counts(state.model_id)
    is_published = has_quorum(view, state.model_id) and not is_unreadable
    reason = (
        AbandonReason.UPDATES_UNAVAILABLE if is_unreadable else _find_abandon_reason(counts, state.quorum)
    )
    return replace(
        outcome,
        phase=RoundPhase.PUBLISHED if is_published else RoundPhase.ABANDONED,
        version=state.version + is_published,
        quorum=state.quorum,
        is_quorum_lowered=state.quorum < state.settings.quorum,
        assigned_count=counts.assigned_count,
        offload_count=counts.offload_count,
        update_count=counts.update_count,
        abandon_reason=None if is_published else reason,
    )


def _find_abandon_reason(counts: Counts, quorum: int) -> AbandonReason:
    if counts.check_in_count == 0:
        return AbandonReason.NO_CHECK_INS
    return AbandonReason.TOO_FEW_ELIGIBLE if counts.assigned_count < quorum else AbandonReason.TOO_MANY_LOST

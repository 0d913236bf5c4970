"""The round state machine: open, then closed, then published or abandoned. No I/O."""

import msgspec
from msgspec.structs import replace

from joulefed.coordinator.log.catalog import ModelEntry
from joulefed.coordinator.log.records import RoundEntry, View
from joulefed.coordinator.state.catalog import list_model_statuses
from joulefed.coordinator.state.explanations import find_round_warning
from joulefed.planner.cohorts import choose_cohort
from joulefed.planner.models import is_round_complete
from joulefed.planner.quorum import choose_quorums
from joulefed.protocol.messages import RoundStatus
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.operator import ClusterStatus
from joulefed.protocol.outcomes import PolicyName, RoundPhase
from joulefed.protocol.settings import RoundSettings
from joulefed.storage.refs import BlobRef

# An opening that is later than this fraction of the period shifts the schedule of the following rounds.
MAX_LATENESS_FRACTION = 0.1
OVERDUE_POLL_S = 2.0
ANNOUNCEMENT_LEAD_S = 20.0  # Enough for a failover, and then a plan for a million sensors.
HOLD_S = 10.0  # For one command that must run between two rounds.
FORECAST_TIMEOUT_S = 3.0  # From the close. An owner writes its forecast about a second after a round's end.


def build_initial_round(
    settings: RoundSettings, model: BlobRef, record: BlobRef, unix_s: float
) -> RoundEntry:
    return RoundEntry(
        outdated_gateway_count=0,
        round_id=0,
        phase=RoundPhase.PUBLISHED,
        quorum=0,
        settings=settings,
        opened_at_s=0.0,
        opened_unix_s=unix_s,
        closed_at_s=0.0,
        next_open_at_s=0.0,
        version=0,
        model=model,
        record=record,
        written_unix_s=unix_s,
    )


def get_announcement_time(view: View) -> float:
    """Return when the leader fixes the round after the ended one, so that the owners can make offers.

    It leaves half of the gap between the rounds for the checkpoints. A slow round leaves no gap, so a
    command that needs one, such as a rollback, sets `control.hold`. Unlike a pause, that ends by itself.
    """
    entry = view.round
    # Before a first round, the gateways need the time to learn whether they are in its cohort.
    is_large = sum(head.gateway_count for head in view.heads) > view.control.settings.min_cohort_size
    is_early = is_large or any(head.sensor_count for head in view.heads)
    time_s = entry.next_open_at_s
    if is_early and view.control.settings.policy is PolicyName.INCREMENTAL:
        time_s -= min(ANNOUNCEMENT_LEAD_S, max(time_s - entry.closed_at_s, 0) / 2)
    if _is_forecast_pending(view):
        time_s = max(time_s, entry.closed_at_s + FORECAST_TIMEOUT_S)
    if (hold := view.control.hold) and hold[0] == entry.round_id:
        return max(time_s, max(entry.closed_at_s, hold[1]) + HOLD_S)
    return time_s


def _is_forecast_pending(view: View) -> bool:
    """Return whether a head still lacks the forecast by which `min_quorum` lowers the next quorum."""
    settings = (view.round.models[model_id].settings for model_id in view.control.active_models)
    return any(item.lowest_quorum < item.quorum for item in settings) and any(
        head.sensor_count and not head.forecast.has_forecast for head in view.heads
    )


def is_announcement_due(view: View, now_s: float) -> bool:
    return view.round.has_ended and not view.is_suspended and now_s >= get_announcement_time(view)


def is_opening_overdue(view: View, now_s: float) -> bool:
    return is_announcement_due(view, now_s) and now_s >= view.round.next_open_at_s


def is_cleanup_due(view: View) -> bool:
    """Return True if the newest version may have the plot and farm blocks of release 0.1.0."""
    return view.round.outdated_gateway_count != 0 and view.round.has_ended and not view.control.is_paused


def is_closing_due(view: View, now_s: float) -> bool:
    entry = view.round
    return entry.phase is RoundPhase.OPEN and (is_complete(view) or now_s >= entry.close_by_s)


def is_complete(view: View) -> bool:
    """Return whether waiting can publish no further model. One that was retired meanwhile gets no job."""
    missing_counts = view.count_missing_updates()
    if not any(missing_counts.get(model_id) for model_id in view.control.active_models):
        return True
    if all(missing_counts.values()):
        return False
    models = view.round.build_spec().list_models()
    update_counts = [model.quorum - missing_counts[model.model_id] for model in models]
    round_id = view.round.round_id
    # A partition that has missed a whole round is in a lost group. Every round would wait for its forecast.
    forecasts = [head.forecast for head in view.heads if head.position.round_id >= round_id - 1]
    return is_round_complete(round_id, models, update_counts, forecasts)


def has_quorum(view: View, model_id: int = DEFAULT_MODEL_ID) -> bool:
    return view.count_missing_updates()[model_id] == 0


def count_farms(view: View) -> int:
    # Until all have split, some farms are in the heads of two partitions, or of none.
    if any(head.position.is_split_due(view.control) for head in view.heads):
        return view.control.former_farm_count
    return sum(head.forecast.farm_count for head in view.heads)


def open_round(view: View, now_s: float, unix_s: float, time_scale: float = 1.0) -> RoundEntry:
    """Return the next round. It is open from its announcement, but no job starts before `opened_at_s`.

    If no model is due, return the ended round with the following opening. The sensors still wake in between.
    """
    settings = view.control.settings
    scheduled_at_s = view.round.next_open_at_s
    opened_at_s = max(now_s, scheduled_at_s)
    is_on_schedule = now_s - scheduled_at_s <= MAX_LATENESS_FRACTION * settings.period_s
    next_open_at_s = (scheduled_at_s if is_on_schedule else now_s) + settings.period_s
    due_models = [model for model in view.control.active_models.values() if _is_due(view, model, opened_at_s)]
    due_models.sort(key=lambda model: not model.is_serving)
    if not due_models:
        return replace(view.round, next_open_at_s=next_open_at_s, is_skipping=True)
    # A split starts without estimates, so the other partitions' forecasts then cover only some farms.
    is_splitting = len({head.position.split_count for head in view.heads}) > 1
    forecasts = [head.forecast for head in view.heads]
    chosen = choose_quorums([model.settings for model in due_models], [] if is_splitting else forecasts)
    quorums = {model.model_id: quorum for model, quorum in zip(due_models, chosen, strict=True)}
    states = (
        replace(view.round.models[model_id], settings=model.settings, quorum=quorums.get(model_id, 0))
        for model_id, model in view.control.models.items()
    )
    previous_delay_s = view.round.closed_at_s - view.round.opened_at_s
    return replace(
        view.round.replace_models(*states),
        round_id=view.round.round_id + 1,
        phase=RoundPhase.OPEN,
        cohort=choose_cohort(settings, forecasts, view.round.cohort, previous_delay_s, sum(chosen)),
        opened_at_s=opened_at_s,
        opened_unix_s=unix_s + max(scheduled_at_s - now_s, 0.0) / time_scale,
        next_open_at_s=next_open_at_s,
        candidate_ids=frozenset(model.model_id for model in due_models if not model.is_serving),
        is_skipping=False,
    )


def _is_due(view: View, model: ModelEntry, opened_at_s: float) -> bool:
    """A model trains in the round that is nearest to the end of its period, and then until it publishes."""
    state = view.round.models[model.model_id]
    period_s = model.settings.training_period_s
    if state.training.is_resting:
        return False
    return period_s is None or opened_at_s - state.trained_at_s >= period_s - model.settings.period_s / 2


def close_round(view: View, now_s: float) -> RoundEntry:
    return replace(view.round, phase=RoundPhase.CLOSED, closed_at_s=now_s)


def compute_wake_delay(view: View, now_s: float) -> float:
    """Return the time until the sensors should next wake. A pause keeps them on the round schedule."""
    delay_s = view.round.next_open_at_s - now_s
    if delay_s > 0:
        return delay_s
    return delay_s % view.control.settings.period_s if view.is_suspended else OVERDUE_POLL_S


def keep_schedule(view: View, entry: RoundEntry, now_s: float) -> RoundEntry:
    """Return `entry`, which may end the rest of `view`, with an opening at which the sensors are awake."""
    if view.control.is_paused or not view.is_suspended or view.round.next_open_at_s > now_s:
        return entry
    return replace(entry, next_open_at_s=now_s + compute_wake_delay(view, now_s))


def build_round_status(view: View, now_s: float) -> RoundStatus:
    entry = view.round
    return RoundStatus(
        round_id=entry.round_id,
        phase=entry.phase,
        version=entry.version,
        revision=view.status_revision,
        deadline_after_s=max(entry.opened_at_s + entry.settings.deadline_s - now_s, 0.0),
        next_round_after_s=compute_wake_delay(view, now_s),
        batch_interval_s=entry.settings.batch_interval_s,
        clip_norm=entry.settings.clip_norm,
        max_weight=entry.settings.max_weight,
        is_paused=view.is_suspended,
        opening_after_s=max(entry.opened_at_s - now_s, 0.0),
        cohort=entry.cohort if entry.phase is RoundPhase.OPEN else None,
    )


def build_cluster_status(view: View, now_s: float) -> ClusterStatus:
    entry = view.round
    return ClusterStatus(
        leader=view.heads[0].owner,
        round_id=entry.round_id,
        model_version=entry.version,
        phase=entry.phase,
        quorum=entry.total_quorum,
        elapsed_s=now_s - entry.opened_at_s,
        deadline_s=entry.settings.deadline_s,
        next_round_after_s=compute_wake_delay(view, now_s),
        is_paused=view.control.is_paused,
        sensor_count=sum(head.sensor_count for head in view.heads),
        gateway_count=sum(head.gateway_count for head in view.heads),
        owners=[head.owner for head in view.heads],
        settings=view.control.settings,
        model=view.control.model,
        warning=find_round_warning(view, now_s),
        command_count=view.commands.count,
        awaits_revocations=view.control.awaits_revocations,
        training=entry.training,
        models=list_model_statuses(view),
        slow_replicas=tuple(view.slow_replicas.values()),
        needs_validation=view.control.model.is_validated,
        quarantined_farm_ids=tuple(sorted(view.control.quarantined_farm_ids)),
        **msgspec.structs.asdict(view.sum_counts()),
    )

"""A round publishes whenever enough eligible sensors remain reachable in time."""

from collections.abc import Iterator

from joulefed.protocol.messages import Batch, CheckIns, Rejected, Retry
from joulefed.protocol.outcomes import DecisionReason, RetryCause, RoundPhase
from tests.faults.checker.evidence import Evidence, Report, Violation
from tests.faults.history import Exchange, History, RoundOutcome

_MAX_LATENCY_S = 0.5  # Real seconds, as are the next two.
_MAX_RETRY_DELAY_S = 2.3  # From a scripted gateway's unanswered attempt to its next.
_MIN_WINDOW_S = 3.0  # A wake window, the longest job and four replies, at `time_scale` 50.
PUBLISHING_FRACTION = 0.05  # Of the deadline, after the round has closed.
_SENSORS_PER_UPDATE = 1.5  # The workload loses about a tenth of its jobs.
_SPARE_SENSOR_COUNT = 5
_INELIGIBLE_REASONS = (DecisionReason.LOW_ENERGY, DecisionReason.NO_CAPACITY, DecisionReason.UNREGISTERED)


def check_liveness(evidence: Evidence) -> Iterator[Violation]:
    """An abandoned round left too few idle, eligible sensors on gateways served in its last third.

    That also holds for model 0 alone, whose priority is the highest, even if the round closes early.
    """
    history = evidence.history
    window_s = max(history.settings.deadline_s / history.time_scale / 3, _MIN_WINDOW_S)
    for outcome in history.rounds:
        has_part = bool(outcome.models and outcome.models[0].phase) and not _is_retired_in(history, outcome)
        part = outcome.models[0] if has_part else outcome
        batches = evidence.acknowledged_by_round[outcome.round_id]
        update_count = sum(len(batch.members) for batch in batches if not (has_part and batch.model_id))
        # A higher reported count excuses the round only if no client could learn the outcome of a batch.
        if part.update_count < part.quorum or outcome.round_id in evidence.unresolved_round_ids:
            update_count = max(update_count, part.update_count)
        if part.phase != RoundPhase.ABANDONED or update_count >= part.quorum:  # See `check_quorums`.
            continue
        interval = _find_interval(history, outcome)
        if interval is None and outcome.phase == RoundPhase.PUBLISHED:
            interval = _find_early_interval(evidence, outcome.round_id)
        if interval is None:
            continue
        opened_at_s, closed_at_s = interval
        gateway_ids = find_served_gateways(history, closed_at_s - window_s, closed_at_s)
        idle_count = sum(
            exchange.gateway_id in gateway_ids
            and outcome.round_id not in evidence.jobs[check_in.sensor_id]
            and not history.is_excluded(exchange.farm_id, opened_at_s, closed_at_s)
            for check_in, _, exchange in list_eligible_reports(evidence, outcome.round_id)
        )
        missing_count = part.quorum - update_count
        if idle_count >= _SENSORS_PER_UPDATE * missing_count + _SPARE_SENSOR_COUNT:
            yield Violation("liveness.abandoned", f"{outcome} left {idle_count} eligible sensors idle")


def _is_retired_in(history: History, outcome: RoundOutcome) -> bool:
    """Whether `outcome` is the last round of model 0 before a retirement, which ends its jobs at once."""
    due_ids = [item.round_id for item in history.rounds if item.models and item.models[0].phase]
    return any(
        outcome.round_id == max((item for item in due_ids if item <= limit.round_id), default=0)
        for limit in history.model_limits
        if limit.model_id == 0
    )


def _find_early_interval(evidence: Evidence, round_id: int) -> tuple[float, float] | None:
    """Return the times of the round's first and last report."""
    reports = evidence.open_round_reports[round_id].values()
    times_s = [report.exchange.received_at_s for items in reports for report in items]
    return (min(times_s), max(times_s)) if times_s else None


def find_served_gateways(history: History, start_s: float, end_s: float) -> set[str]:
    """Return the gateways that were answered in the interval, and never had to wait or retry."""
    answered_ids, delayed_ids = set(), set()
    for exchange in history.exchanges:
        if hasattr(exchange.reply, "status") and start_s < exchange.received_at_s < end_s:
            answered_ids.add(exchange.gateway_id)
        delayed_until_s = get_delay_end(exchange)
        if delayed_until_s > start_s and exchange.sent_at_s < end_s:
            delayed_ids.add(exchange.gateway_id)
    return answered_ids - delayed_ids


def list_eligible_reports(evidence: Evidence, round_id: int) -> Iterator[Report]:
    """Yield the round's last report of each sensor that had the budget and the time for a local job."""
    history = evidence.history
    margin_s = PUBLISHING_FRACTION * history.settings.deadline_s + 3 * _MAX_LATENCY_S * history.time_scale
    for reports in evidence.open_round_reports[round_id].values():
        check_in, decision, exchange = reports[-1]
        profile = evidence.find_profile(check_in)
        if (
            decision.reason in _INELIGIBLE_REASONS
            or not check_in.has_labels
            or not check_in.goodput_bps.get(exchange.gateway_id)
            or evidence.may_be_stale(reports[-1])
        ):
            continue
        airtime_s = 8 * profile.slice_bytes / check_in.goodput_bps[exchange.gateway_id]
        cost_j = profile.train_j + (profile.tx_power_w + profile.rx_power_w) * airtime_s
        has_time = reports[0].exchange.reply.status.deadline_after_s > profile.train_s + margin_s
        if has_time and cost_j <= decision.budget_j - history.settings.reserve_j:
            yield reports[-1]


def get_delay_end(exchange: Exchange) -> float:
    """Return until when a failed or slow `exchange` kept its gateway waiting; 0 if it did not."""
    reply = exchange.reply
    if not isinstance(exchange.request, CheckIns | Batch):
        return 0.0
    is_redirect = isinstance(reply, Retry) and reply.cause == RetryCause.NOT_OWNER and reply.owner
    has_failed = reply is None or (isinstance(reply, Retry | Rejected) and not is_redirect)
    is_slow = reply is not None and exchange.received_at_s - exchange.sent_at_s > _MAX_LATENCY_S
    return max(
        exchange.sent_at_s + _MAX_RETRY_DELAY_S if has_failed else 0.0,
        exchange.received_at_s if is_slow else 0.0,
    )


def _find_interval(history: History, outcome: RoundOutcome) -> tuple[float, float] | None:
    """Return when the round opened and closed; None if no client saw it open, or its clock was irregular."""
    duration_s = history.settings.deadline_s / history.time_scale
    earliest_s, latest_s = 0.0, float("inf")  # Bounds on the deadline.
    for exchange in history.exchanges:
        status = getattr(exchange.reply, "status", None)
        if status is None or status.round_id < outcome.round_id:
            continue
        if status.round_id == outcome.round_id and status.phase == RoundPhase.OPEN:
            if remaining_s := status.deadline_after_s / history.time_scale:
                earliest_s = max(earliest_s, exchange.sent_at_s + remaining_s)
        else:
            remaining_s = PUBLISHING_FRACTION * duration_s
        latest_s = min(latest_s, exchange.received_at_s + remaining_s)
    if not earliest_s or abs(latest_s - earliest_s) > _MAX_LATENCY_S:
        return None
    return latest_s - duration_s, latest_s - PUBLISHING_FRACTION * duration_s

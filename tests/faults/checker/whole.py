"""Promise 4: a round publishes with its quorum or not at all, and every refusal has a true reason."""

from collections import defaultdict
from collections.abc import Iterator

import numpy as np

from joulefed.protocol.messages import (
    Accepted,
    Batch,
    CheckIns,
    Decisions,
    Expired,
    Refusal,
    Refused,
    Rejected,
)
from joulefed.protocol.operator import AbandonReason
from joulefed.protocol.outcomes import RefusalReason, RoundPhase
from tests.faults.checker.batches import decode_batch
from tests.faults.checker.evidence import Evidence, Violation
from tests.faults.history import Exchange, History


def check_quorums(evidence: Evidence) -> Iterator[Violation]:
    """A round is published if and only if its acknowledged updates reach its quorum.

    `check_unavailable_updates` verifies the one exception.
    """
    settings = evidence.history.settings
    for outcome in evidence.history.rounds:
        if outcome.round_id == 0 or outcome.source_version is not None:
            continue
        update_count = sum(len(batch.members) for batch in evidence.acknowledged_by_round[outcome.round_id])
        detail = f"{outcome} has {update_count} acknowledged updates"
        if outcome.phase == RoundPhase.PUBLISHED:
            if outcome.round_id in evidence.unresolved_round_ids:
                update_count = max(update_count, outcome.update_count)
            if update_count < max(outcome.quorum, settings.lowest_quorum):
                yield Violation("whole.below_quorum", detail)
            if update_count != outcome.update_count:
                yield Violation("whole.wrong_update_count", detail)
        elif update_count >= outcome.quorum and outcome.abandon_reason != AbandonReason.UPDATES_UNAVAILABLE:
            yield Violation("whole.quorum_abandoned", detail)


def check_unavailable_updates(evidence: Evidence) -> Iterator[Violation]:
    """`updates_unavailable` needs a group that has some of the updates, and no majority at the deadline."""
    history = evidence.history
    for outcome in history.rounds:
        for part in outcome.models or [outcome]:
            if part.abandon_reason != AbandonReason.UPDATES_UNAVAILABLE:
                continue
            key = (outcome.round_id, part.model_id if outcome.models else 0)
            farm_ids = {
                upload.attempts[0].farm_id
                for upload in evidence.acknowledged
                if (upload.batch.round_id, upload.batch.model_id) == key
            }
            deadline_s, ended_at_s = _find_deadline_and_end(history, outcome.round_id)
            has_outage = any(
                outage.start_s < ended_at_s
                and deadline_s < outage.end_s
                and (outage.farm_ids is None or farm_ids.intersection(outage.farm_ids))
                for outage in history.outages
            )
            if ended_at_s < deadline_s or not has_outage:
                detail = f"round {outcome.round_id} has {part}, {deadline_s=:.1f} and {ended_at_s=:.1f}"
                yield Violation("whole.false_unavailability", detail)


def _find_deadline_and_end(history: History, round_id: int) -> tuple[float, float]:
    """Return a lower bound on the round's deadline, and an upper bound on its end."""
    deadline_s, ended_at_s = 0.0, float("inf")
    for exchange in history.exchanges:
        status = getattr(exchange.reply, "status", None)
        if status is None or status.round_id < round_id:
            continue
        if status.round_id > round_id or status.phase in (RoundPhase.PUBLISHED, RoundPhase.ABANDONED):
            ended_at_s = min(ended_at_s, exchange.received_at_s)
        elif status.deadline_after_s:
            deadline_s = max(deadline_s, exchange.sent_at_s + status.deadline_after_s / history.time_scale)
    return deadline_s, ended_at_s


def check_acceptances(evidence: Evidence) -> Iterator[Violation]:
    """An acknowledged batch is valid, was assigned to its sender, and was never refused."""
    for upload in evidence.acknowledged:
        if not _is_valid(upload.batch, evidence.history):
            yield Violation("whole.invalid_accepted", str(upload))
        for member in upload.batch.members:
            gateway_ids = evidence.list_assigned_gateways(member.sensor_id, upload.batch.round_id)
            if upload.attempts[0].gateway_id not in gateway_ids:
                yield Violation("whole.unassigned_accepted", f"{member.sensor_id} in {upload}")
        acknowledged_attempts = [attempt for attempt, _ in upload.acknowledgements]
        for attempt in upload.attempts:
            is_earlier = attempt.sent_at_s < upload.acknowledged_at_s
            if isinstance(attempt.reply, Refused) and is_earlier and attempt not in acknowledged_attempts:
                yield Violation("whole.refused_and_accepted", f"{upload} also got {attempt.reply}")


def check_refusals(evidence: Evidence) -> Iterator[Violation]:
    open_until_s: dict[int, float] = defaultdict(float)
    for exchange in evidence.history.select_exchanges(CheckIns, Decisions):
        if exchange.reply.status.phase == RoundPhase.OPEN:
            round_id = exchange.reply.status.round_id
            open_until_s[round_id] = max(open_until_s[round_id], exchange.sent_at_s)
    for upload in evidence.uploads.values():
        for attempt in upload.attempts:
            if not isinstance(attempt.reply, Refused):
                continue
            if not attempt.reply.refusals:
                yield Violation("whole.false_refusal", f"{upload} was refused without a reason")
            for refusal in attempt.reply.refusals:
                if not _is_justified(evidence, attempt, refusal, open_until_s[upload.batch.round_id]):
                    yield Violation("whole.false_refusal", f"{upload} got {refusal}")


def check_duplicates(evidence: Evidence) -> Iterator[Violation]:
    """A refusal names every member that was already acknowledged as a duplicate, whatever else applies."""
    for attempt in evidence.history.select_exchanges(Batch, Refused):
        reasons = {refusal.sensor_id: refusal.reason for refusal in attempt.reply.refusals}
        for member in attempt.request.members:
            update = (member.sensor_id, attempt.request.round_id)
            reason = reasons.get(member.sensor_id)
            if evidence.acknowledged_at_s[update] < attempt.sent_at_s and reason != RefusalReason.DUPLICATE:
                yield Violation("whole.missing_duplicate", f"the acknowledged {update=} got {reason=}")


def check_final_answers(evidence: Evidence) -> Iterator[Violation]:
    """A valid batch is not rejected, expired within retention, or acknowledged with another's receipt."""
    history = evidence.history
    for upload in evidence.uploads.values():
        for attempt in upload.attempts:
            reply = attempt.reply
            if (
                (isinstance(reply, Expired) and not evidence.may_expire(upload.batch, attempt.received_at_s))
                or (isinstance(reply, Rejected) and _is_valid(upload.batch, history))
                or (isinstance(reply, Accepted) and reply.receipt.batch_digest != upload.digest)
            ):
                yield Violation("whole.wrong_answer", f"{upload} got {reply}")


def _is_valid(batch: Batch, history: History) -> bool:
    """Whether clipped updates of distinct sensors can have the sums of `batch`. NaN fails each bound."""
    settings = history.settings
    weights = [member.weight for member in batch.members]
    norm = np.linalg.norm(decode_batch(batch, history.get_layout(batch.model_id))[2].astype(float))
    return bool(
        len({member.sensor_id for member in batch.members}) == len(weights)
        and all(0 < weight <= settings.max_weight for weight in weights)
        and batch.precision_bits >= settings.precision_bits
        and norm <= 1.001 * settings.clip_norm * sum(weights)
    )


def _is_justified(evidence: Evidence, attempt: Exchange, refusal: Refusal, open_until_s: float) -> bool:
    batch = attempt.request
    job = evidence.jobs[refusal.sensor_id].get(batch.round_id)
    match refusal.reason:
        case RefusalReason.DUPLICATE:
            original = refusal.receipt and evidence.uploads.get(refusal.receipt.batch_digest)
            return bool(
                original
                and original.batch.round_id == batch.round_id
                and any(member.sensor_id == refusal.sensor_id for member in original.batch.members)
            )
        case RefusalReason.LATE:
            return attempt.received_at_s > open_until_s
        case RefusalReason.NOT_ASSIGNED:
            return not any(
                item.sent_at_s < attempt.sent_at_s and item.decision.gateway_id == attempt.gateway_id
                for item in evidence.hand_overs[refusal.sensor_id].get(batch.round_id, ())
            ) and (
                job is None
                or job.exchange.received_at_s > attempt.sent_at_s
                or job.decision.gateway_id != attempt.gateway_id
            )
        case RefusalReason.STALE_MODEL if batch.model_id:
            return evidence.history.base_versions[batch.round_id][batch.model_id] != batch.base_version
        case RefusalReason.STALE_MODEL:
            job = job or next(iter(evidence.offers[refusal.sensor_id].get(batch.round_id, ())), None)
            return job is None or job.exchange.reply.status.version != batch.base_version
        case RefusalReason.INVALID_UPDATE:
            return not _is_valid(batch, evidence.history)

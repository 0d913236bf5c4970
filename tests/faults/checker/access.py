"""Revocations, quarantines and pauses hold from the moment at which the operator's call returns."""

from collections.abc import Iterator

from joulefed.protocol.messages import Batch, CheckIns, Decisions, Refused, Rejected, Retry
from joulefed.protocol.outcomes import DecisionReason, RoundPhase
from tests.faults.checker.budget import precedes_assignment
from tests.faults.checker.evidence import Evidence, Report, Violation, compute_digest
from tests.faults.history import Quarantine


def check_revocations(evidence: Evidence) -> Iterator[Violation]:
    """A revoked request gets no answer and has no effect, which a later refusal's receipt would show."""
    refusals = (
        item
        for exchange in evidence.history.select_exchanges(Batch, Refused)
        for item in exchange.reply.refusals
    )
    foreign_digests = {
        item.receipt.batch_digest for item in refusals if item.receipt
    } - evidence.uploads.keys()
    for exchange in evidence.history.revoked_exchanges:
        if isinstance(exchange.request, Batch) and compute_digest(exchange.request) in foreign_digests:
            detail = f"a batch that a revoked certificate sent at {exchange.sent_at_s:.3f} has a receipt"
            yield Violation("access.revoked_stored", detail)
        if not isinstance(exchange.reply, Rejected | Retry | None):
            detail = (
                f"{exchange.replica} sent {type(exchange.reply).__name__} at {exchange.received_at_s:.3f}"
            )
            yield Violation("access.revoked_served", f"{detail} to a revoked certificate")


def check_quarantines(evidence: Evidence) -> Iterator[Violation]:
    """A quarantined farm gets no new job, and no other farm is told that it is quarantined."""
    for sensor_id, reports in evidence.reports.items():
        farm_id = reports[0].exchange.farm_id
        quarantines = [item for item in evidence.history.quarantines if item.farm_id == farm_id]
        reasons = {report.decision.reason for report in reports if report.decision}
        if DecisionReason.QUARANTINED in reasons and not quarantines:
            yield Violation("access.false_quarantine", f"{sensor_id} of {farm_id}")
        for quarantine in quarantines:
            for round_id, job in evidence.firm_jobs[sensor_id].items():
                if job.exchange.received_at_s < quarantine.end_s and _is_new_job(
                    reports, round_id, quarantine
                ):
                    yield Violation("access.quarantined_job", f"{sensor_id} in round {round_id}")


def check_quarantined_offers(evidence: Evidence) -> Iterator[Violation]:
    """An offer from before the quarantine is an assigned job, so its holder may get it again."""
    for quarantine in evidence.history.quarantines:
        earlier = [
            item
            for item in evidence.history.select_exchanges(CheckIns)
            if item.farm_id == quarantine.farm_id and item.sent_at_s < quarantine.start_s
        ]
        previous_round_s = max(
            (
                item.sent_at_s
                for item in earlier
                if isinstance(item.reply, Decisions) and item.reply.status.round_id < quarantine.round_id
            ),
            default=0.0,
        )
        has_lost_reply = any(
            item.sent_at_s >= previous_round_s and not isinstance(item.reply, Decisions) for item in earlier
        )
        for sensor_id, offers_by_round in evidence.offers.items():
            for round_id, offers in offers_by_round.items():
                exchange = min((held.exchange for held in offers), key=lambda item: item.sent_at_s)
                is_new = round_id > quarantine.round_id or (
                    exchange.sent_at_s > quarantine.start_s and not has_lost_reply
                )
                if (
                    is_new
                    and exchange.farm_id == quarantine.farm_id
                    and exchange.received_at_s < quarantine.end_s
                ):
                    yield Violation("access.quarantined_job", f"{sensor_id} got an offer in round {round_id}")


def check_pauses(evidence: Evidence) -> Iterator[Violation]:
    for pause in evidence.history.pauses:
        for exchange in evidence.history.exchanges:
            status = getattr(exchange.reply, "status", None)
            is_open = status is not None and status.phase == RoundPhase.OPEN
            if is_open and status.round_id > pause.round_id and exchange.received_at_s < pause.end_s:
                yield Violation(
                    "access.opened_during_pause", f"round {status.round_id} opened during {pause}"
                )


def _is_new_job(reports: list[Report], round_id: int, quarantine: Quarantine) -> bool:
    """Whether the sensor's `reports` prove that its job of `round_id` followed the quarantine's start."""
    earlier = [item for item in reports if item.exchange.sent_at_s <= quarantine.start_s]
    later = [item for item in reports if item.exchange.sent_at_s > quarantine.start_s]
    return (
        round_id > quarantine.round_id
        or any(precedes_assignment(report, round_id) for report in later)
        or all(item.decision and item.exchange.reply.status.round_id < round_id for item in earlier)
    )

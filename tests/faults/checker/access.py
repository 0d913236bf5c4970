"""Revocations and quarantines hold from the moment at which the operator's call returns."""

from collections.abc import Iterator

from joulefed.protocol.messages import Rejected, Retry
from joulefed.protocol.outcomes import DecisionReason
from tests.faults.checker.budget import precedes_assignment
from tests.faults.checker.evidence import Evidence, Violation


def check_revocations(evidence: Evidence) -> Iterator[Violation]:
    for exchange in evidence.history.revoked_exchanges:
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
            later_reports = [item for item in reports if item.exchange.sent_at_s > quarantine.start_s]
            for round_id, job in evidence.jobs[sensor_id].items():
                is_new = round_id > quarantine.round_id or any(
                    precedes_assignment(report, round_id) for report in later_reports
                )
                if is_new and job.exchange.received_at_s < quarantine.end_s:
                    yield Violation("access.quarantined_job", f"{sensor_id} in round {round_id}")

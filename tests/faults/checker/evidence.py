"""Indexes of a history that several checks share."""

from collections import defaultdict
from typing import NamedTuple

import msgspec
from blake3 import blake3

from joulefed.protocol.messages import (
    Accepted,
    Batch,
    CheckIn,
    CheckIns,
    Decision,
    Decisions,
    Receipt,
    Refused,
    Rejected,
    Reply,
    Retry,
)
from joulefed.protocol.outcomes import Mode, RetryCause
from tests.faults.history import Exchange, History


class Violation(NamedTuple):
    rule: str  # "<promise>.<rule>"
    detail: str


class Report(NamedTuple):
    """One check-in of an exchange. `decision` is None if the outcome is unknown."""

    check_in: CheckIn
    decision: Decision | None
    exchange: Exchange


class Upload:
    """All attempts to send one batch."""

    def __init__(self, digest: bytes, attempts: list[Exchange]) -> None:
        self.digest = digest
        self.attempts = attempts
        self.batch: Batch = attempts[0].request
        # A `duplicate` refusal with this batch's own receipt also acknowledges it.
        self.acknowledgements = [
            (attempt, receipt)
            for attempt in attempts
            for receipt in _get_receipts(attempt)
            if receipt.batch_digest == digest
        ]
        self.acknowledged_at_s = min(
            (attempt.received_at_s for attempt, _ in self.acknowledgements), default=float("inf")
        )

    def __str__(self) -> str:
        return (
            f"batch {self.digest.hex()[:12]} of {self.attempts[0].gateway_id} in round {self.batch.round_id}"
        )


class Evidence:
    """Sensor and gateway ids must be unique across the farms of `history`."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.rounds = {outcome.round_id: outcome for outcome in history.rounds}
        self.reports: dict[str, list[Report]] = defaultdict(list)
        # By sensor and round: the first reply that named the job.
        self.jobs: dict[str, dict[int, Report]] = defaultdict(dict)
        for exchange in sorted(history.select_exchanges(CheckIns), key=lambda item: item.received_at_s):
            self._add_reports(exchange)

        attempts = defaultdict(list)
        for exchange in history.select_exchanges(Batch):
            attempts[blake3(msgspec.msgpack.encode(exchange.request)).digest()].append(exchange)
        self.uploads = {digest: Upload(digest, exchanges) for digest, exchanges in attempts.items()}
        self.acknowledged = [upload for upload in self.uploads.values() if upload.acknowledgements]
        # Rounds past retention with a batch whose outcome no client has learned.
        self.unresolved_round_ids = {
            upload.batch.round_id
            for upload in self.uploads.values()
            if history.may_expire
            and not any(isinstance(item.reply, Accepted | Refused | Rejected) for item in upload.attempts)
            and any(item.reply is None or _is_unavailable(item.reply) for item in upload.attempts)
        }
        self.acknowledged_by_round: dict[int, list[Batch]] = defaultdict(list)
        # By sensor and round.
        self.acknowledged_at_s: dict[tuple[str, int], float] = defaultdict(lambda: float("inf"))
        for upload in self.acknowledged:
            self.acknowledged_by_round[upload.batch.round_id].append(upload.batch)
            for member in upload.batch.members:
                self.acknowledged_at_s[member.sensor_id, upload.batch.round_id] = upload.acknowledged_at_s

    def _add_reports(self, exchange: Exchange) -> None:
        for index, check_in in enumerate(exchange.request.check_ins):
            decision = exchange.reply.decisions[index] if isinstance(exchange.reply, Decisions) else None
            report = Report(check_in, decision, exchange)
            self.reports[check_in.sensor_id].append(report)
            if decision and decision.mode != Mode.SIT_OUT:
                self.jobs[check_in.sensor_id].setdefault(exchange.reply.status.round_id, report)


def _is_unavailable(reply: Reply) -> bool:
    return isinstance(reply, Retry) and reply.cause == RetryCause.UNAVAILABLE


def _get_receipts(attempt: Exchange) -> set[Receipt]:
    if isinstance(attempt.reply, Accepted):
        return {attempt.reply.receipt}
    if isinstance(attempt.reply, Refused):
        return {refusal.receipt for refusal in attempt.reply.refusals if refusal.receipt}
    return set()

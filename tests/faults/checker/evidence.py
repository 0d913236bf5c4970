"""Indexes of a history that several checks share."""

from collections import defaultdict
from typing import NamedTuple

import msgspec
from blake3 import blake3
from msgspec.structs import replace

from joulefed.protocol.messages import (
    NO_POLL_S,
    Accepted,
    Batch,
    CheckIn,
    CheckIns,
    Decision,
    Decisions,
    Declare,
    Declared,
    GatewayProfile,
    Offer,
    Receipt,
    Refused,
    Rejected,
    Retry,
    SensorProfile,
)
from joulefed.protocol.operator import RoundKind
from joulefed.protocol.outcomes import DecisionReason, Mode, RetryCause, RoundPhase
from tests.faults.history import ANY_REPLICA, Exchange, History, Measurement, Split, ToldJob

TOLERANCE_J = 1e-6


class Violation(NamedTuple):
    rule: str  # "<promise>.<rule>"
    detail: str


class Report(NamedTuple):
    """One check-in of an exchange. `decision` is None if the outcome is unknown."""

    check_in: CheckIn
    decision: Decision | None
    exchange: Exchange


class HeldOffer(NamedTuple):
    """An offer in one reply."""

    offer: Offer
    exchange: Exchange
    released_at_s: float  # When its connection first sent a release that covers it; infinite if never.
    resolved_at_s: float  # That, or when its gateway first reported a hand-over.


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
        self._measurement_indexes = {
            (sensor_id, *get_counters(item), item.energy_j): index
            for sensor_id, measurements in history.measurements.items()
            for index, item in enumerate(measurements)
        }
        self._restore_ids = [item.round_id for item in history.rounds if item.kind == RoundKind.RESTORE]
        # A restore takes effect when the cluster first runs, at the latest with its first reply.
        replies = [item for item in history.exchanges if hasattr(item.reply, "status")]
        self._restore_times_s = history.restored_at_s + [
            min(
                (item.received_at_s for item in replies if item.reply.status.round_id >= round_id),
                default=0.0,
            )
            for round_id in self._restore_ids
        ]
        # By round and sensor: the reports that were answered while the round was open.
        self.open_round_reports: dict[int, dict[str, list[Report]]] = defaultdict(lambda: defaultdict(list))
        # By sensor and round: every reply that named a job. A later one may have raised its price.
        self.job_replies: dict[str, dict[int, list[Report]]] = defaultdict(dict)
        # By sensor and round: the first reply that named the job, or else its first hand-over.
        self.jobs: dict[str, dict[int, Report]] = defaultdict(dict)
        for exchange in sorted(history.select_exchanges(CheckIns), key=lambda item: item.received_at_s):
            self._add_reports(exchange)
        # These three are by sensor and round too, and each list is in the order of time.
        self.offers = _index_offers(history)
        self.hand_overs: dict[str, dict[int, list[ToldJob]]] = defaultdict(dict)
        for job in sorted(history.told_jobs, key=lambda item: item.sent_at_s):
            if not self._repeats_decision(job):
                self._add_hand_over(job)
        # The first reply with a job that the coordinator assigned by itself.
        self.firm_jobs: dict[str, dict[int, Report]] = defaultdict(dict)
        for sensor_id, reports in self.reports.items():
            for report in reports:
                if (
                    report.decision
                    and report.decision.mode != Mode.SIT_OUT
                    and not self.repeats_offer(report)
                ):
                    self.firm_jobs[sensor_id].setdefault(report.exchange.reply.status.round_id, report)
        self._declarations = defaultdict(list)  # By gateway: (connection number and sequence, exchange).
        for exchange in history.select_exchanges(Declare):
            order = (exchange.request.connection_number, exchange.request.sequence)
            self._declarations[exchange.gateway_id].append((order, exchange))

        attempts = defaultdict(list)
        for exchange in history.select_exchanges(Batch):
            attempts[compute_digest(exchange.request)].append(exchange)
        self.uploads = {digest: Upload(digest, exchanges) for digest, exchanges in attempts.items()}
        self.acknowledged = [upload for upload in self.uploads.values() if upload.acknowledgements]
        # By round: bounds on an instant at which it was open, from one batch that it accepted.
        self._open_intervals_s: dict[int, tuple[float, float]] = {}
        for upload in sorted(self.acknowledged, key=lambda item: item.acknowledged_at_s):
            sent_at_s = min(attempt.sent_at_s for attempt in upload.attempts)
            self._open_intervals_s.setdefault(upload.batch.round_id, (sent_at_s, upload.acknowledged_at_s))
        # The batches of the real gateways, unless a restore has lost their base version.
        self.device_uploads = [
            upload
            for upload in self.uploads.values()
            if upload.batch.members[0].sensor_id in history.device_sensors
            and upload.batch.base_version in history.models
            and not history.get_delivered_update(upload.batch.model_id)
        ]
        # Expired rounds with a batch whose outcome no client has learned.
        self.unresolved_round_ids = {
            upload.batch.round_id
            for upload in self.uploads.values()
            if self.may_expire(upload.batch)
            and not any(isinstance(item.reply, Accepted | Refused | Rejected) for item in upload.attempts)
            and any(map(_may_have_taken_effect, upload.attempts))
        }
        self.acknowledged_by_round: dict[int, list[Batch]] = defaultdict(list)
        # By sensor and round.
        self.acknowledged_at_s: dict[tuple[str, int], float] = defaultdict(lambda: float("inf"))
        for upload in self.acknowledged:
            self.acknowledged_by_round[upload.batch.round_id].append(upload.batch)
            for member in upload.batch.members:
                self.acknowledged_at_s[member.sensor_id, upload.batch.round_id] = upload.acknowledged_at_s

    def find_profile(self, check_in: CheckIn) -> SensorProfile | None:
        """Return the profile that the sensor had when it sent `check_in`. A real device's is constant."""
        if measurements := self.history.measurements.get(check_in.sensor_id):
            return measurements[self.get_true_order(check_in)].profile
        profiles = (item.check_in.profile for item in self.reports[check_in.sensor_id])
        return next(filter(None, profiles), None)

    def get_true_order(self, check_in: CheckIn) -> int:
        """Return a number that orders one sensor's reports in time, also across an erasure."""
        key = (check_in.sensor_id, *get_counters(check_in), check_in.energy_j)
        return self._measurement_indexes.get(key, check_in.boot_count << 32 | check_in.sequence)

    def repeats_offer(self, report: Report) -> bool:
        """Whether the job in `report` is an offer of a sensor that has had a hand-over."""
        (check_in, decision, exchange), round_id = report, report.exchange.reply.status.round_id
        hand_overs = self.hand_overs[check_in.sensor_id].get(round_id)
        return bool(hand_overs and hand_overs[0].sent_at_s < exchange.received_at_s) and any(
            covers_job(held.offer, decision) for held in self.offers[check_in.sensor_id].get(round_id, ())
        )

    def list_assigned_gateways(self, sensor_id: str, round_id: int) -> set[str]:
        """Return the gateway of the sensor's job, and of each of its offers."""
        job, offers = self.firm_jobs[sensor_id].get(round_id), self.offers[sensor_id].get(round_id, ())
        return {held.offer.gateway_id for held in offers} | ({job.decision.gateway_id} if job else set())

    def list_jobs(self, gateway_id: str, round_id: int) -> list[Report]:
        jobs = (jobs.get(round_id) for jobs in self.jobs.values())
        return [job for job in jobs if job and job.decision.gateway_id == gateway_id]

    def list_gateway_profiles(self, gateway_id: str, round_id: int, until_s: float) -> list[GatewayProfile]:
        """Return the declarations that can have been in force in round `round_id` before `until_s`."""
        round_ids = range(self.find_restore(round_id), round_id)
        recorded_orders = [
            order
            for order, exchange in self._declarations[gateway_id]
            if isinstance(exchange.reply, Declared) and exchange.reply.status.round_id in round_ids
        ]
        lowest_order = max(recorded_orders, default=(0, 0))
        return [
            exchange.request.profile
            for order, exchange in self._declarations[gateway_id]
            if order >= lowest_order and exchange.sent_at_s < until_s
        ]

    def find_restore(self, round_id: int) -> int:
        """Return the id of the last restore up to `round_id`, or 0. The planner's history starts there."""
        return max((restore_id for restore_id in self._restore_ids if restore_id <= round_id), default=0)

    def may_be_stale(self, report: Report) -> bool:
        """Whether `report` was called stale, after a restore or an erasure that lowered its counters."""
        check_in, decision, exchange = report
        if decision.reason != DecisionReason.STALE_REPORT:
            return False
        measured_at_s = exchange.sent_at_s - check_in.age_s / self.history.time_scale
        earlier = self.history.measurements.get(check_in.sensor_id, [])[: self.get_true_order(check_in)]
        return any(get_counters(item) > get_counters(check_in) for item in earlier) or any(
            measured_at_s < time_s < exchange.received_at_s for time_s in self._restore_times_s
        )

    def is_lost_by_restore(self, round_id: int) -> bool:
        """Whether the next listed round is a restore: the disks were lost before this one could be listed."""
        return min((later for later in self.rounds if later > round_id), default=0) in self._restore_ids

    def may_expire(self, batch: Batch, time_s: float = float("inf")) -> bool:
        """Whether retention or a restore can have deleted the round of `batch` by `time_s`."""
        earlier_count = sum(restore_id < batch.round_id for restore_id in self._restore_ids)
        later_times_s = self.history.restored_at_s[earlier_count:]
        is_restored = any(restored_at_s < time_s for restored_at_s in later_times_s)
        return is_restored or self._compute_max_age(batch.round_id, time_s) > self.history.retention_s

    def list_partitions(self, upload: Upload) -> set[int]:
        """Return the partition of an acknowledged batch, or two if a split's call overlapped its round.

        A split takes effect between two rounds, and leaves the earlier ones in the log of the parent.
        """
        history = self.history
        sent_at_s, acknowledged_at_s = self._open_intervals_s[upload.batch.round_id]
        splits = [Split(history.partition_count, 0.0), *history.splits]
        ends_s = [*(split.completed_at_s for split in history.splits), float("inf")]
        farm_hash = int.from_bytes(blake3(upload.attempts[0].farm_id.encode()).digest(8), "little")
        return {
            farm_hash % split.partition_count
            for split, end_s in zip(splits, ends_s, strict=True)
            if split.requested_at_s < acknowledged_at_s and sent_at_s < end_s
        }

    def _compute_max_age(self, round_id: int, time_s: float) -> float:
        """Bound a round's scaled age at `time_s` by the clock, and by the number of later rounds."""
        history, starts_s = self.history, {key: item[0] for key, item in self._open_intervals_s.items()}
        opened_after_s = max((start_s for key, start_s in starts_s.items() if key < round_id), default=0.0)
        newest_id = min((key for key, start_s in starts_s.items() if start_s > time_s), default=float("inf"))
        return min(
            (time_s - opened_after_s) * history.time_scale + history.clock_jump_s,
            (newest_id - round_id) * history.settings.period_s,
        )

    def _repeats_decision(self, job: ToldJob) -> bool:
        return any(
            decision
            and (exchange.gateway_id, exchange.reply.status.round_id) == (job.gateway_id, job.round_id)
            and exchange.received_at_s <= job.sent_at_s
            and get_job_terms(decision) == get_job_terms(job.decision)
            for _, decision, exchange in self.reports[job.check_in.sensor_id]
        )

    def _add_hand_over(self, job: ToldJob) -> None:
        """For the rules about the planner, a hand-over is a check-in that was answered in no time."""
        sensor_id = job.check_in.sensor_id
        self.hand_overs[sensor_id].setdefault(job.round_id, []).append(job)
        for held in self.offers[sensor_id].get(job.round_id, ())[:1]:
            status, elapsed_s = held.exchange.reply.status, job.sent_at_s - held.exchange.received_at_s
            status = replace(
                status, deadline_after_s=status.deadline_after_s - elapsed_s * self.history.time_scale
            )
            exchange = replace(
                held.exchange,
                reply=Decisions([], status),
                sent_at_s=job.sent_at_s,
                received_at_s=job.sent_at_s,
            )
            self.jobs[sensor_id].setdefault(
                job.round_id, report := Report(job.check_in, job.decision, exchange)
            )
            self.open_round_reports[job.round_id][sensor_id].append(report)

    def _add_reports(self, exchange: Exchange) -> None:
        for index, check_in in enumerate(exchange.request.check_ins):
            decision = exchange.reply.decisions[index] if isinstance(exchange.reply, Decisions) else None
            report = Report(check_in, decision, exchange)
            self.reports[check_in.sensor_id].append(report)
            if (
                decision
                and exchange.reply.status.phase == RoundPhase.OPEN
                and check_in.poll_after_s < NO_POLL_S
            ):
                self.open_round_reports[exchange.reply.status.round_id][check_in.sensor_id].append(report)
            if decision and decision.mode != Mode.SIT_OUT:
                self.jobs[check_in.sensor_id].setdefault(round_id := exchange.reply.status.round_id, report)
                self.job_replies[check_in.sensor_id].setdefault(round_id, []).append(report)


def _index_offers(history: History) -> dict[str, dict[int, list[HeldOffer]]]:
    releases, hand_overs = defaultdict(list), defaultdict(list)
    for exchange in history.select_exchanges(CheckIns):
        for index, rows in ((releases, exchange.request.releases), (hand_overs, exchange.request.hand_overs)):
            for row in rows:
                index[exchange.gateway_id, row.round_id, row.sensor_id].append(exchange)
    offers = defaultdict(dict)
    for exchange in sorted(
        history.select_exchanges(CheckIns, Decisions), key=lambda item: item.received_at_s
    ):
        request, round_id = exchange.request, exchange.reply.status.round_id
        for offer in exchange.reply.offers:
            key = (exchange.gateway_id, round_id, offer.sensor_id)
            times_s = [
                item.sent_at_s
                for item in releases[key]
                if item.request.connection_number == request.connection_number
                and item.request.sequence > request.sequence
            ]
            released_at_s = min(times_s, default=float("inf"))
            resolved_at_s = min([released_at_s, *(item.sent_at_s for item in hand_overs[key])])
            offers[offer.sensor_id].setdefault(round_id, []).append(
                HeldOffer(offer, exchange, released_at_s, resolved_at_s)
            )
    return offers


def covers_job(offer: Offer, job: Decision) -> bool:
    is_same_work = (offer.mode, offer.gateway_id) == (job.mode, job.gateway_id)
    return is_same_work and job.estimated_j <= offer.limit_j + TOLERANCE_J


def get_job_terms(decision: Decision) -> tuple[Mode, str | None, float, int]:
    return decision.mode, decision.gateway_id, decision.estimated_j, decision.upload_limit_bytes


def compute_digest(batch: Batch) -> bytes:
    return blake3(msgspec.msgpack.encode(batch)).digest()


def get_counters(report: CheckIn | Measurement) -> tuple[int, int]:
    return report.boot_count, report.sequence


def may_take_effect_in_round(attempt: Exchange, round_id: int) -> bool:
    if isinstance(attempt.reply, Decisions):
        return attempt.reply.status.round_id == round_id
    return _may_have_taken_effect(attempt)


def _may_have_taken_effect(attempt: Exchange) -> bool:
    is_unavailable = isinstance(attempt.reply, Retry) and attempt.reply.cause == RetryCause.UNAVAILABLE
    return attempt.reply is None or is_unavailable or attempt.replica == ANY_REPLICA


def _get_receipts(attempt: Exchange) -> set[Receipt]:
    if isinstance(attempt.reply, Accepted):
        return {attempt.reply.receipt}
    if isinstance(attempt.reply, Refused):
        return {refusal.receipt for refusal in attempt.reply.refusals if refusal.receipt}
    return set()

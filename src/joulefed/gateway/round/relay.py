"""Check-ins on their way to the coordinator, and decisions that wait for a poll.

A sensor spends far more on listening than on a message, so no request waits for the backhaul. A check-in
starts an *exchange*: the sensor gets a time to poll, the check-in travels in a report, and the decision is
kept for the poll. If the decision is to wait, the gateway sends the check-in again at the time that the
coordinator named, while the sensor sleeps, so that the next poll also finds a decision.

An exchange is *urgent* if its sensor polls as soon as a reply can be there; it makes a report due. Any other
is *deferred*, and leaves with whichever report is next.
"""

import heapq
import math
from dataclasses import dataclass
from itertools import islice

from msgspec.structs import replace

from joulefed.gateway.round.profiles import SensorProfiles
from joulefed.gateway.round.status import RoundView
from joulefed.protocol.fields import MAX_QUANTITY
from joulefed.protocol.messages import (
    MAX_ITEMS_PER_REQUEST,
    NO_POLL_S,
    CheckIn,
    Decision,
    Decisions,
    Offer,
    RoundStatus,
    SensorProfile,
)
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase
from joulefed.protocol.sensor_timing import (
    INITIAL_LATENCY_S,
    MAX_RETRY_DELAY_S,
    choose_poll_time,
    update_latency,
)

MAX_AGE_S = MAX_QUANTITY / 2  # Retries add to it, and one age past the limit would reject a whole request.
AWAITING_PLAN = Decision(Mode.SIT_OUT, DecisionReason.AWAITING_PLAN)


@dataclass(slots=True, eq=False)
class Exchange:
    """One check-in and its decision."""

    report: CheckIn  # The newest until it is sent.
    reported_at_s: float
    status: RoundStatus | None = None  # Of `decision`, or else of `interim`.
    due_s: float = math.inf  # When an urgent exchange may enter a report.
    interim: Decision = AWAITING_PLAN  # What polls get until the decision arrives.
    send_by_s: float = 0.0
    poll_at_s: float = math.inf
    is_sent: bool = False
    decision: Decision | None = None
    decided_at_s: float = 0.0
    job_terms: Offer | None = None  # Of the job in `decision`.
    repricing_count: int = 0  # Earlier exchanges whose terms for that job a poll has outdated.
    is_job_started: bool = False  # The sensor was told to run `decision`.
    unconfirmed_profile: SensorProfile | None = None  # The known one, until a poll skipped a `sequence`.
    error: str | None = None

    def __lt__(self, other: "Exchange") -> bool:
        return self.due_s < other.due_s

    def get_job(self) -> Decision | None:
        return self.decision if self.decision and self.decision.mode is not Mode.SIT_OUT else None


class CheckInRelay:
    def __init__(self, view: RoundView, timeout_s: float) -> None:
        self.latency_s = INITIAL_LATENCY_S  # From sending check-ins to their decisions.
        self.profiles = SensorProfiles()
        self._view = view
        self._expiry_s = timeout_s + MAX_RETRY_DELAY_S  # After a missed poll.
        self._exchanges: dict[str, Exchange] = {}  # Those that a poll may ask for.
        self._urgent: list[Exchange] = []  # A heap. It also holds exchanges that have been replaced.
        self._deferred: dict[str, Exchange] = {}
        self._in_flight: list[Exchange] = []

    def forget_sensor(self, sensor_id: str) -> None:
        """The sensor goes to another gateway, which may deliver a newer report and profile."""
        self.profiles.pop(sensor_id, None)
        self._deferred.pop(sensor_id, None)
        self._exchanges.pop(sensor_id, None)

    def take_exchange(self, report: CheckIn, now_s: float) -> Exchange | None:
        """Remove and return the exchange that `report` polls for; None if `report` starts a new one."""
        known = self.profiles.get(report.sensor_id)
        has_new_profile = self.profiles.record_check_in(report)
        exchange, view = self._exchanges.pop(report.sensor_id, None), self._view
        if exchange is None or now_s >= exchange.poll_at_s + self._expiry_s:
            return None
        is_next_round_due = now_s >= view.next_round_at_s and not view.is_open(view.status.round_id, now_s)
        if self._is_of_earlier_round(exchange) or (exchange.status and is_next_round_due):
            return None
        if not (exchange.is_sent or exchange.decision):
            return exchange
        if report.boot_count == exchange.report.boot_count and report.sequence > exchange.report.sequence:
            has_new_profile &= report.profile != exchange.unconfirmed_profile
            exchange.unconfirmed_profile = None
            if known and report.sensor_id not in self.profiles:
                # The sensor repeats this poll with its profile. If that is unchanged, the decision stands.
                exchange.unconfirmed_profile = known.profile
                self.keep_exchange(exchange)
        return None if has_new_profile else exchange

    def keep_exchange(self, exchange: Exchange) -> None:
        self._exchanges[exchange.report.sensor_id] = exchange

    def queue_exchange(self, exchange: Exchange) -> None:
        if exchange.due_s < math.inf:
            self._deferred.pop(exchange.report.sensor_id, None)
            heapq.heappush(self._urgent, exchange)
        else:
            self._deferred[exchange.report.sensor_id] = exchange

    def schedule_poll(self, exchange: Exchange, now_s: float, not_before_s: float = -math.inf) -> Decision:
        reply_at_s = float(choose_poll_time(exchange.send_by_s, self.latency_s, now_s))
        exchange.poll_at_s = max(reply_at_s, not_before_s)
        self.keep_exchange(exchange)
        return replace(exchange.interim, wait_s=exchange.poll_at_s - now_s)

    def has_round_closed(self, exchange: Exchange, now_s: float) -> bool:
        """Return whether `exchange` belongs to an open round that has closed since."""
        if exchange.status is None or exchange.status.phase is not RoundPhase.OPEN:
            return exchange.get_job() is not None
        return not self._view.is_open(exchange.status.round_id, now_s)

    def has_deferred_check_ins(self) -> bool:
        return bool(self._deferred)

    def get_due_time(self) -> float:
        return self._urgent[0].due_s if self._urgent else math.inf

    def discard_obsolete_exchanges(self, now_s: float) -> None:
        """Make `get_due_time` later than `now_s`, unless a sensor still waits for a due exchange."""
        while self.get_due_time() <= now_s and not self._is_awaited(self._urgent[0], now_s):
            heapq.heappop(self._urgent)

    def discard_closed_exchanges(self, now_s: float) -> None:
        """Have no report fall due for the polls of a round that has closed."""
        self._urgent = sorted(item for item in self._urgent if not self.has_round_closed(item, now_s))

    def defer_urgent_exchanges(self, send_by_s: float, now_s: float) -> None:
        """The gateway has learned only now that it is on standby. The next polls get a later time."""
        exchanges, self._urgent = self._urgent, []
        for exchange in exchanges:
            if self._is_awaited(exchange, now_s):
                exchange.status = self._view.status
                exchange.due_s = math.inf
                exchange.send_by_s = send_by_s
                self.queue_exchange(exchange)

    def take_check_ins(self, now_s: float) -> list[CheckIn]:
        """Return the check-ins of a report that is sent at `now_s`."""
        exchanges: list[Exchange] = []
        while self.get_due_time() <= now_s and len(exchanges) < MAX_ITEMS_PER_REQUEST:
            if self._is_awaited(exchange := heapq.heappop(self._urgent), now_s):
                exchanges.append(exchange)
        check_ins = [self._send_exchange(exchange, 0.0, now_s) for exchange in exchanges]
        reply_by_s = float(
            choose_poll_time(now_s + self._view.status.batch_interval_s, self.latency_s, now_s)
        )
        for sensor_id in list(islice(self._deferred, MAX_ITEMS_PER_REQUEST - len(exchanges))):
            exchanges.append(exchange := self._deferred.pop(sensor_id))
            poll_after_s = NO_POLL_S
            if self._is_awaited(exchange, now_s):
                poll_after_s = exchange.poll_at_s - now_s if exchange.poll_at_s > reply_by_s else 0.0
            elif self._exchanges.get(sensor_id) is exchange and self._is_of_earlier_round(exchange):
                del self._exchanges[sensor_id]  # Its decision would answer the sensor's next check-in.
            check_ins.append(self._send_exchange(exchange, poll_after_s, now_s))
        self._in_flight = exchanges
        return check_ins

    def record_decisions(self, reply: Decisions, sent_at_s: float, now_s: float) -> list[str]:
        """Keep the decisions for their polls, and return the ids of the sensors that got a job."""
        exchanges, self._in_flight, assigned_ids = self._in_flight, [], []
        job_terms = {terms.sensor_id: terms for terms in reply.job_terms}
        for exchange, decision in zip(exchanges, reply.decisions, strict=True):
            sensor_id, profile = exchange.report.sensor_id, exchange.report.profile
            if profile is not None:
                self.profiles.record_reported_profile(sensor_id, profile)
            elif decision.reason is DecisionReason.UNREGISTERED:
                self.profiles.record_coordinator_tag(sensor_id, None)
            if exchange.decision is None:
                exchange.decision, exchange.status, exchange.decided_at_s = decision, reply.status, now_s
                if decision.mode is not Mode.SIT_OUT:
                    exchange.job_terms = job_terms.get(sensor_id)
                    assigned_ids.append(sensor_id)
        if exchanges:  # The coordinator may let an empty report wait for others.
            self.latency_s = float(update_latency(self.latency_s, now_s - sent_at_s))
        return assigned_ids

    def record_failure(self, error: str) -> None:
        exchanges, self._in_flight = self._in_flight, []
        for exchange in exchanges:
            if exchange.decision is None:
                exchange.error = error

    def _is_of_earlier_round(self, exchange: Exchange) -> bool:
        return exchange.status is not None and exchange.status.round_id != self._view.status.round_id

    def _is_awaited(self, exchange: Exchange, now_s: float) -> bool:
        return (
            exchange.decision is None
            and self._exchanges.get(exchange.report.sensor_id) is exchange
            and now_s < exchange.poll_at_s + self._expiry_s
            and not self.has_round_closed(exchange, now_s)
        )

    def _send_exchange(self, exchange: Exchange, poll_after_s: float, now_s: float) -> CheckIn:
        report, waited_s = exchange.report, now_s - exchange.reported_at_s
        exchange.is_sent = True
        exchange.report = replace(
            report,
            age_s=min(report.age_s + waited_s, MAX_AGE_S),
            profile=self.profiles.get_unreported_profile(report.sensor_id),
            waited_s=waited_s,
            poll_after_s=poll_after_s,
        )
        return exchange.report

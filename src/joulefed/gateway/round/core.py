"""What a gateway does in a round: events in, answers and requests out, and the time as a parameter.

A round is announced before it opens. The gateway then sends a *report*, and the reply has its *offers*: jobs
that the coordinator has already committed, with the *terms* for using them. When a sensor wakes, the gateway
hands its offer over in the first reply, or releases it. It needs no backhaul for that, and never creates a
job. Check-ins, hand-overs, releases and losses collect until the terms ask for the next report, whose reply
repairs the plan. Without terms, as in a first round, every check-in is relayed at once.

A gateway outside the round's cohort is on *standby* (protocol/cohorts.py). It collects the check-ins, and has
its sensors poll at its time to join. Any report in an open round ends the standby. A gateway that has
not heard of a round that is due expects the cohort that follows the last one.

An overloaded gateway starts no job. It has its sensors poll at a rate that it can serve, or sit out.

A release frees the offer's charge on the battery, so a released offer must never run. Three rules ensure it:

- Offers live only in memory, so no disk can bring one back.
- One report is in flight at a time. The gateway has then seen every offer that its release could cover.
- A sensor that has a job gets no release in that round, whatever is offered to it later.

The caller passes each event to a `record_` method or to `answer_check_in`. At `get_report_time` it sends
`take_report`. At `get_seal_time` it sends `take_upload_request`, or else sums `take_update_groups`. At
`get_fetch_time` it asks for the round's version with `take_fetch_hold`. Any event can change those times.
"""

import math
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from itertools import islice
from typing import TypeVar

from msgspec.structs import replace

from joulefed.errors import UnavailableError
from joulefed.gateway.round.hand_over import (
    JobPrice,
    JobQueues,
    TimedTerms,
    Verdict,
    compute_budget,
    compute_price,
    judge_delivery,
)
from joulefed.gateway.round.overload import PollSchedule
from joulefed.gateway.round.relay import CheckInRelay, Exchange
from joulefed.gateway.round.status import RoundView
from joulefed.gateway.round.waiting_updates import BatchSchedule, WaitingUpdates, has_free_slot
from joulefed.protocol import cohorts
from joulefed.protocol.decision_reasons import UNREGISTERED_DECISION
from joulefed.protocol.messages import (
    MAX_ITEMS_PER_REQUEST,
    CheckIn,
    CheckIns,
    Decision,
    Decisions,
    GatewayProfile,
    HandOver,
    LostJob,
    Offer,
    Release,
    RequestUpload,
    RoundStatus,
)
from joulefed.protocol.models import DEFAULT_MODEL_ID
from joulefed.protocol.outcomes import DecisionReason, Mode, RoundPhase, UploadAction
from joulefed.protocol.sensor_timing import compute_hold_check_interval

IDLE_REPORT_INTERVAL_S = 10.0  # Between rounds. It also keeps the last report out of the way of the fetch.
MAX_UNAFFORDABLE_COUNT = 3  # After this many offers in a row, the gateway is running out of work.
MAX_REPRICING_COUNT = 3  # Per job, so that a link that keeps fading does not keep its sensor polling.
# With terms, most sensors need no decision, so a silent coordinator is tolerated this many times longer.
OFFER_TIMEOUT_FACTOR = 4
FETCH_LEAD_S = 1.0  # Before the last update batches, so that the coordinator does not get both at once.
MAX_FETCH_HOLD_S = 60.0

_ROUND_NOT_OPEN = Decision(Mode.SIT_OUT, DecisionReason.ROUND_NOT_OPEN)
_NO_CAPACITY = Decision(Mode.SIT_OUT, DecisionReason.NO_CAPACITY)
_WITHHOLDING_REASONS = {
    Verdict.NO_LABELS: DecisionReason.NO_LABELS,
    Verdict.LAST_RESORT: DecisionReason.LAST_RESORT,
}

RowT = TypeVar("RowT")


@dataclass(slots=True)
class _RoundPlan:
    """What the gateway holds for the open round. It is empty between rounds."""

    queues: JobQueues
    batches: BatchSchedule
    polls: PollSchedule = field(default_factory=PollSchedule)
    offers: dict[str, Offer] = field(default_factory=dict)
    assigned_ids: set[str] = field(default_factory=set)  # Sensors with a hand-over or a job in a decision.
    model_ids: dict[str, int] = field(default_factory=dict)  # Of the jobs, by sensor.
    queried_ids: dict[str, None] = field(
        default_factory=dict
    )  # Sensors whose job's model is to be asked for.
    asked_ids: tuple[str, ...] = ()  # Those of the report in flight.
    terms: TimedTerms | None = None
    is_on_standby: bool = False
    unaffordable_count: int = 0  # In a row.
    needs_repair: bool = False
    report_gap_s: float = 0.0
    is_version_requested: bool = False


class RoundCore:
    """The daemon, the load generator and the fault tests all drive this class."""

    def __init__(self, gateway_id: str, profile: GatewayProfile, timeout_s: float, farm_id: str = "") -> None:
        """Sensors are sent to other gateways once the coordinator has been silent for `timeout_s`."""
        self.view = RoundView()
        self.profile = profile  # A lower capacity applies to the offers that are still held.
        self.overload_interval_s = 0.0  # The time per request while the gateway is overloaded, and else 0.
        self.job_times_s: dict[int, float] = {}  # By added model: the declared CPU time of a job, if any.
        self._gateway_id = gateway_id
        self._timeout_s = timeout_s
        self._position = cohorts.compute_farm_position(farm_id)
        self._called_round_id = -1
        self._next_join_delay_s = 0.0  # From the next round's opening, if its cohort follows the last one.
        self._relay = CheckInRelay(self.view, timeout_s)
        self._plan = self._create_plan()
        self._updates = WaitingUpdates()
        self._sealed_at_s = -math.inf
        self._awaits_admission = False
        self._is_admitted = False
        self._reserve_j = 0.0
        self._delivered_round_ids: dict[str, int] = {}  # By sensor: of the last job that it was told to run.
        # The events for the next report, as ordered sets.
        self._hand_overs: dict[HandOver, None] = {}
        self._releases: dict[Release, None] = {}
        self._lost_jobs: dict[LostJob, None] = {}
        self._undelivered_jobs: dict[LostJob, None] = {}
        self._connection_number = 0
        self._sequence = 1
        self._is_report_in_flight = False
        self._sent_at_s = -math.inf
        self._silent_since_s = math.inf
        self._report_at_s = -math.inf  # Events wait until then.
        self._report_by_s = math.inf  # A report is due then, even without events.

    def record_connection(self, connection_number: int) -> None:
        """The coordinator has accepted a declaration on this connection. No report precedes the first."""
        if not self._connection_number:
            self._silent_since_s = math.inf
        self._connection_number = connection_number

    def record_status(self, status: RoundStatus, now_s: float) -> None:
        previous = self.view.status
        self.view.record_status(status, now_s)
        status = self.view.status
        is_open = status.phase is RoundPhase.OPEN
        if (status.round_id, is_open) == (previous.round_id, previous.phase is RoundPhase.OPEN):
            return
        self._releases |= {Release(previous.round_id, sensor_id): None for sensor_id in self._plan.offers}
        self._release_undelivered_jobs(previous.round_id, sorted(self._plan.assigned_ids))
        self._relay.discard_closed_exchanges(now_s)
        was_on_standby = self._plan.is_on_standby
        self._plan = self._create_plan()
        if is_open:
            self._schedule_first_report(now_s)
            self._next_join_delay_s = self._predict_next_join_delay()
            return
        delay_s = IDLE_REPORT_INTERVAL_S
        if was_on_standby:
            delay_s = cohorts.compute_report_delays(self._position, status.next_round_after_s).item()
        self._report_at_s = now_s + delay_s
        self._report_by_s = math.inf

    def answer_check_in(self, report: CheckIn, now_s: float) -> Decision:
        """Return the answer for round `view.status.round_id`, or raise UnavailableError."""
        relay, sensor_id = self._relay, report.sensor_id
        if not self._connection_number:
            self._silent_since_s = min(self._silent_since_s, now_s)
        exchange = relay.take_exchange(report, now_s)
        offer = self._plan.offers.get(sensor_id) if self._is_round_open(now_s) else None
        if offer:
            relay.profiles.record_coordinator_tag(sensor_id, offer.profile_tag)
        has_profile = sensor_id in relay.profiles
        if has_profile and self._must_postpone(sensor_id, exchange, now_s):
            return self._postpone_check_in(report, now_s)
        if offer and has_profile and (job := self._use_offer(offer, report, now_s)):
            return job
        if error := self._find_backhaul_error(exchange, report, now_s):
            relay.forget_sensor(sensor_id)
            raise UnavailableError(error)
        if not has_profile:
            return UNREGISTERED_DECISION
        if exchange is None:
            return self._answer_first_request(report, now_s)
        return self._answer_poll(exchange, report, now_s)

    def is_taking_part(self, now_s: float) -> bool:
        """Return whether a round is open, and the gateway is not on standby."""
        return self._is_round_open(now_s) and not self._plan.is_on_standby

    def get_idle_time(self, now_s: float) -> float:
        """Return how long no round will need the backhaul."""
        if self.view.status.phase.has_ended:
            return max(self.view.next_round_at_s - now_s, 0.0)
        return max(self._report_at_s - now_s, 0.0) if self._plan.is_on_standby else 0.0

    def is_job_known(self, sensor_id: str) -> bool:
        """Return whether the sensor's job in the open round came through this gateway."""
        return sensor_id in self._plan.assigned_ids

    def find_job_model(self, sensor_id: str) -> int | None:
        """Return the model id of the sensor's job in the open round, if the gateway has heard of the job."""
        return self._plan.model_ids.get(sensor_id)

    def request_job_model(self, sensor_id: str) -> None:
        """Ask for the model of a job that came through a sibling, or before a restart."""
        if sensor_id not in self._plan.model_ids:
            self._plan.queried_ids[sensor_id] = None

    def is_backhaul_down(self, now_s: float) -> bool:
        factor = OFFER_TIMEOUT_FACTOR if self._plan.terms else 1
        return now_s > self._silent_since_s + factor * self._timeout_s

    def record_upload(self, sensor_id: str) -> None:
        """The readings of an offload of the open round have arrived."""
        self._plan.queues.record_upload(sensor_id, is_complete=True)

    def record_lost_job(self, round_id: int, sensor_id: str, now_s: float) -> None:
        if self.view.is_open(round_id, now_s):
            self._plan.queues.record_upload(sensor_id, is_complete=False)
            self._plan.batches.record_result(sensor_id)
            self._lost_jobs[LostJob(round_id, sensor_id)] = None

    def get_report_time(self) -> float:
        if self._is_report_in_flight or not self._connection_number:
            return math.inf
        is_urgent = self._plan.needs_repair or self._plan.queried_ids
        due_s = -math.inf if is_urgent else min(self._report_by_s, self._relay.get_due_time())
        events = self._hand_overs, self._releases, self._lost_jobs, self._undelivered_jobs
        if self._relay.has_deferred_check_ins() or any(events):
            due_s = min(due_s, self._report_at_s)
        return max(due_s, self._sent_at_s + self._get_report_gap())

    def _get_report_gap(self) -> float:
        return max(self.view.status.batch_interval_s, self._plan.report_gap_s)

    def take_report(self, now_s: float) -> CheckIns | None:
        """Return the report to send, if one is due. `record_reply` or `record_failure` must follow it."""
        self._relay.discard_obsolete_exchanges(now_s)
        if self.get_report_time() > now_s:
            return None
        self._is_report_in_flight, self._sent_at_s, self._report_by_s = True, now_s, math.inf
        self._silent_since_s = min(self._silent_since_s, now_s)
        self._plan.needs_repair = self._plan.is_on_standby = False
        if timed := self._plan.terms:  # Until the reply says otherwise, expect the same interval again.
            self._report_at_s = now_s + max(self._report_at_s - max(timed.origin_s, self.view.opens_at_s), 0)
        self._plan.asked_ids = tuple(islice(self._plan.queried_ids, MAX_ITEMS_PER_REQUEST))
        return CheckIns(
            min_version=self.view.min_version,
            check_ins=self._relay.take_check_ins(now_s),
            lost_jobs=_take_rows(self._lost_jobs),
            connection_number=self._connection_number,
            sequence=self._sequence,
            hand_overs=tuple(
                replace(row, start_after_s=row.start_after_s - now_s) for row in _take_rows(self._hand_overs)
            ),
            releases=_take_rows(self._releases),
            undelivered_jobs=_take_rows(self._undelivered_jobs),
            queried_sensor_ids=self._plan.asked_ids,
        )

    def record_reply(self, reply: Decisions, now_s: float) -> None:
        self._is_report_in_flight, self._silent_since_s = False, math.inf
        self._sequence += 1
        self._reserve_j = reply.reserve_j or 0.0
        if reply.is_called:
            self._called_round_id = reply.status.round_id + 1
        self.record_status(reply.status, now_s)
        self._record_job_models(reply)
        assigned_ids = self._relay.record_decisions(reply, self._sent_at_s, now_s)
        if self.view.is_open(reply.status.round_id, now_s):
            self._record_repair(reply, assigned_ids)
            return
        self._release_undelivered_jobs(reply.status.round_id, assigned_ids)
        if not self._is_round_open(now_s):
            self._report_at_s = now_s + IDLE_REPORT_INTERVAL_S

    def record_failure(self, error: str, is_rejected: bool) -> None:
        """The report was rejected or timed out. Its events are dropped, so their charges remain."""
        self._is_report_in_flight = False
        self._relay.record_failure(error)
        if is_rejected:
            self._plan.queried_ids.clear()
            self._silent_since_s = math.inf
        else:
            self._report_by_s = -math.inf  # Only a reply shows that the backhaul is back.

    def record_update(
        self,
        round_id: int,
        base_version: int,
        sensor_id: str,
        blocks: bytes = b"",
        model_id: int = DEFAULT_MODEL_ID,
        size_bytes: int = 0,
    ) -> None:
        """An update of `blocks` awaits a batch, in which it alone would take about `size_bytes`.

        Without `blocks`, as after a refusal, it is due at once.
        """
        self._updates.add_update(round_id, base_version, sensor_id, blocks, model_id, size_bytes)
        self._plan.batches.record_result(sensor_id)
        if len(self._updates) == len(self._relay.profiles):  # No other sensor's update can join them.
            self._updates.may_wait = False

    def get_seal_time(self, in_flight_bytes: Sequence[int]) -> float:
        """Return when to sum the waiting updates, given the sizes of the unanswered batches."""
        if not self._updates or self._awaits_admission or not has_free_slot(in_flight_bytes):
            return math.inf
        due_s = self._plan.batches.get_due_time(self._updates.may_wait)
        return max(due_s, self._sealed_at_s + self.view.status.batch_interval_s)

    def take_upload_request(self) -> RequestUpload | None:
        """Return the request that must precede the sealing, if any. `record_admission` must follow it.

        A large batch is sealed only once the owner has room, so that it gains the updates that end meanwhile.
        """
        request = None if self._is_admitted else self._updates.build_upload_request()
        if request is None or self.view.has_closed(request.round_id):
            return None
        self._awaits_admission = True
        return request

    def record_admission(self, action: UploadAction, now_s: float) -> None:
        """If a report's reply has extended the hold meanwhile, the gateway asks again at its end."""
        self._awaits_admission = False
        self._is_admitted = action is not UploadAction.ASK_AGAIN and self.get_seal_time(()) <= now_s

    def take_update_groups(self, now_s: float) -> Iterator[tuple[int, int, list[str]]]:
        """Remove the waiting updates, and return the (round_id, base_version, sensor_ids) of each batch."""
        self._sealed_at_s = now_s
        self._is_admitted = False
        self._plan.batches.record_batch(now_s, self.view.close_at_s)
        return self._updates.take_groups()

    def get_fetch_time(self) -> float:
        plan = self._plan
        if plan.is_version_requested:
            return math.inf
        if plan.is_on_standby:
            return self.view.opens_at_s + cohorts.STANDBY_FETCH_SPREAD_S * self._position
        if plan.terms is None and not plan.batches.gap_s:
            return math.inf
        return max(plan.batches.hold_until_s - FETCH_LEAD_S, self.view.opens_at_s)

    def take_fetch_hold(self, now_s: float) -> float:
        """Return how long a fetch that is sent now may wait for the round's end."""
        self._plan.is_version_requested = True
        return min(MAX_FETCH_HOLD_S, max(self.view.next_round_at_s - now_s, 0.0) / 2)

    def _create_plan(self) -> _RoundPlan:
        return _RoundPlan(JobQueues(self.profile, self.job_times_s), BatchSchedule(self.profile.job_cpu_s))

    def _schedule_first_report(self, now_s: float) -> None:
        status = self.view.status
        may_stand_by = self._may_stand_by(status.round_id)
        if may_stand_by and status.cohort and cohorts.find_standby(status.cohort, self._position):
            self._plan.is_on_standby = True
            lead_s = cohorts.compute_join_leads(status.cohort, self._position).item()
            self._report_at_s = self._report_by_s = self.view.deadline_at_s - lead_s
            self._relay.defer_urgent_exchanges(self._predict_send_time(self._report_at_s, now_s), now_s)
        else:
            self._report_at_s = -math.inf
            self._report_by_s = now_s

    def join_next_round(self) -> None:
        """Take part in the next round whatever its cohort, as if the coordinator had called the gateway."""
        self._called_round_id = self.view.status.round_id + 1

    def _may_stand_by(self, round_id: int) -> bool:
        """The coordinator knows the farm's position only if the gateway has declared its sensors."""
        return self.profile.sensor_count > 0 and round_id != self._called_round_id

    def _predict_next_join_delay(self) -> float:
        view = self.view
        if view.status.cohort is None:
            return 0.0
        cohort = replace(view.status.cohort, start=cohorts.find_next_start(view.status.cohort))
        if not cohorts.find_standby(cohort, self._position):
            return 0.0
        lead_s = cohorts.compute_join_leads(cohort, self._position).item()
        return max(view.deadline_at_s - view.opens_at_s - lead_s, 0.0)

    def _is_round_open(self, now_s: float) -> bool:
        return self.view.is_open(self.view.status.round_id, now_s)

    def _find_backhaul_error(self, exchange: Exchange | None, report: CheckIn, now_s: float) -> str | None:
        if exchange and (exchange.decision or exchange.error):
            return exchange.error
        # A sensor without another gateway would only sleep longer, so its timeout starts at the opening.
        is_early = self._is_round_open(now_s) and now_s < self.view.opens_at_s + self._timeout_s
        if is_early and len(report.goodput_bps) <= 1:
            return None
        return "the coordinator is unreachable" if self.is_backhaul_down(now_s) else None

    def _record_job_models(self, reply: Decisions) -> None:
        plan = self._plan
        if reply.status.round_id != self.view.status.round_id:
            return
        for sensor_id in plan.asked_ids:  # The coordinator will refuse the update of a sensor without a job.
            plan.model_ids.setdefault(sensor_id, (reply.job_model_ids or {}).get(sensor_id, DEFAULT_MODEL_ID))
            plan.queried_ids.pop(sensor_id, None)
        for terms in reply.job_terms:
            plan.model_ids[terms.sensor_id] = terms.model_id

    def _record_repair(self, reply: Decisions, assigned_ids: list[str]) -> None:
        plan, view = self._plan, self.view
        origin_s = view.deadline_at_s - reply.status.deadline_after_s
        plan.is_on_standby = False
        plan.batches.gap_s = reply.batch_gap_s
        plan.report_gap_s = reply.report_gap_s
        if reply.terms or assigned_ids or reply.batch_gap_s:
            plan.batches.record_hold(origin_s, reply.hold_s or 0.0)
        plan.terms, self._report_at_s, self._report_by_s = None, -math.inf, math.inf
        if terms := reply.terms:
            plan.terms = TimedTerms(terms, origin_s, view.close_at_s)
            plan.queues.success_rate = terms.success_rate
            self._report_at_s = origin_s + min(terms.report_after_s, terms.report_within_s)
            self._report_by_s = origin_s + terms.report_within_s
        elif reply.batch_gap_s:
            check_at_s = origin_s + float(compute_hold_check_interval(origin_s - view.opens_at_s))
            if check_at_s < plan.batches.hold_until_s - self.profile.job_cpu_s:
                self._report_by_s = check_at_s
        for sensor_id in assigned_ids:
            if reply.batch_gap_s and sensor_id not in plan.assigned_ids:  # Its poll will book it.
                plan.batches.record_job(sensor_id, origin_s + self.profile.job_cpu_s)
            plan.assigned_ids.add(sensor_id)
            plan.offers.pop(sensor_id, None)
            self._releases.pop(Release(view.status.round_id, sensor_id), None)
        for sensor_id in reply.cancelled_sensor_ids:
            self._release_offer(sensor_id)
        for offer in reply.offers:
            if offer.sensor_id not in plan.assigned_ids:
                plan.offers[offer.sensor_id] = offer
                # An unsent release of the earlier offer would also cover this one.
                self._releases.pop(Release(view.status.round_id, offer.sensor_id), None)

    def _release_offer(self, sensor_id: str) -> None:
        if self._plan.offers.pop(sensor_id, None):
            self._releases[Release(self.view.status.round_id, sensor_id)] = None

    def _release_undelivered_jobs(self, round_id: int, sensor_ids: list[str]) -> None:
        for sensor_id in sensor_ids:
            if self._delivered_round_ids.get(sensor_id, 0) < round_id:
                self._undelivered_jobs[LostJob(round_id, sensor_id)] = None

    def _use_offer(self, offer: Offer, report: CheckIn, now_s: float) -> Decision | None:
        """Hand `offer` over and return its job, or else release it."""
        plan, known = self._plan, self._relay.profiles[report.sensor_id]
        price = self._compute_price(offer.mode, offer.gateway_id, report, offer.cost_scale)
        budget_j = min(compute_budget(offer, report, known.profile), offer.max_budget_j or math.inf)
        verdict = judge_delivery(offer, price.cost_j, report, known, self._reserve_j)
        is_affordable = verdict is Verdict.DELIVERABLE
        plan.unaffordable_count = 0 if is_affordable else plan.unaffordable_count + 1
        plan.needs_repair |= plan.unaffordable_count == MAX_UNAFFORDABLE_COUNT
        # A sibling's queues are unknown here. The coordinator's repair corrects for them.
        queues = (
            plan.queues if offer.gateway_id == self._gateway_id else JobQueues(self.profile, self.job_times_s)
        )
        is_full = queues is plan.queues and (
            queues.offload_count >= self.profile.capacity
            or 0 < self.profile.max_readings_bytes < price.upload_bytes
        )
        start_s = max(now_s, self.view.opens_at_s)
        if (
            not is_affordable
            or (is_full and offer.mode is Mode.OFFLOAD)
            or (
                plan.terms and not plan.terms.admits_job(offer, price, known.profile.train_s, queues, start_s)
            )
        ):
            self._release_offer(report.sensor_id)
            return None
        if queues is plan.queues:
            self._record_job(report.sensor_id, offer.mode, price.airtime_s, start_s, offer.model_id)
        start_s += queues.book_job(report.sensor_id, offer.mode, price.airtime_s, start_s, offer.model_id)
        limit_bytes = price.upload_bytes if report.missing_bytes else 0
        job = Decision(
            offer.mode, offer.reason, offer.gateway_id, price.cost_j, budget_j, start_s - now_s, limit_bytes
        )
        self._record_hand_over(job, price.upload_bytes, report, now_s)
        return job

    def _record_job(
        self, sensor_id: str, mode: Mode, airtime_s: float, start_s: float, model_id: int
    ) -> None:
        """Have a large batch wait for a job that is about to enter the queues."""
        if self._plan.batches.gap_s:
            train_s = self._relay.profiles[sensor_id].profile.train_s
            finish_at_s = self._plan.queues.predict_finish(mode, airtime_s, train_s, start_s, model_id)
            self._plan.batches.record_job(sensor_id, finish_at_s)

    def _record_hand_over(self, job: Decision, upload_bytes: int, report: CheckIn, now_s: float) -> None:
        offer, status = self._plan.offers.pop(report.sensor_id), self.view.status
        self._plan.assigned_ids.add(report.sensor_id)
        self._plan.model_ids[report.sensor_id] = offer.model_id
        self._delivered_round_ids[report.sensor_id] = status.round_id
        start_s = now_s + (job.wait_s or 0.0)  # `take_report` makes it a duration.
        row = HandOver(
            status.round_id,
            offer.sensor_id,
            job.mode,
            offer.gateway_id,
            job.estimated_j,
            start_s,
            upload_bytes,
            max(self.view.deadline_at_s - start_s, 0.0),
            offer.model_id,
        )
        self._hand_overs[row] = None
        exchange = Exchange(report, now_s, status, decision=job, decided_at_s=now_s, is_job_started=True)
        # The report of this hand-over lowers the charge from the offer's limit to the job's price.
        exchange.job_terms = replace(offer, limit_j=job.estimated_j, headroom_j=0.0)
        self._relay.queue_exchange(exchange)
        self._relay.keep_exchange(exchange)  # The sensor asks again if this reply is lost.

    def _compute_price(self, mode: Mode, gateway_id: str, report: CheckIn, scale: float = 1.0) -> JobPrice:
        profile = self._relay.profiles[report.sensor_id].profile
        return compute_price(mode, gateway_id, self._gateway_id, report, profile, scale)

    def _answer_first_request(self, report: CheckIn, now_s: float) -> Decision:
        relay, timed, is_open = self._relay, self._plan.terms, self._is_round_open(now_s)
        if not is_open and self.view.next_round_at_s > now_s + IDLE_REPORT_INTERVAL_S:
            relay.queue_exchange(Exchange(report, now_s))
            return _ROUND_NOT_OPEN
        poll_at_s = due_s = max(now_s, self.view.opens_at_s)
        if is_open and timed and report.sensor_id not in self._plan.assigned_ids:
            airtime_s = self._compute_price(Mode.OFFLOAD, self._gateway_id, report).airtime_s
            poll_at_s = timed.choose_first_poll_time(
                airtime_s, relay.profiles[report.sensor_id].profile.train_s, now_s
            )
        elif is_open and self._plan.is_on_standby:
            poll_at_s = self._report_at_s
        elif not is_open and self._next_join_delay_s and self._may_stand_by(self.view.status.round_id + 1):
            poll_at_s = self._report_at_s = self.view.next_round_at_s + self._next_join_delay_s
        if poll_at_s <= due_s:
            return self._queue_urgently(Exchange(report, now_s, due_s=due_s), now_s)
        return self._defer_check_in(report, poll_at_s, now_s)

    def _must_postpone(self, sensor_id: str, exchange: Exchange | None, now_s: float) -> bool:
        if not self.overload_interval_s or not self.is_taking_part(now_s) or self.is_job_known(sensor_id):
            return False
        decision = exchange.decision if exchange else None
        return decision is None or decision.wait_s is not None

    def _postpone_check_in(self, report: CheckIn, now_s: float) -> Decision:
        """Start no job. The report tells the planner when the sensor will ask again, if at all."""
        view = self.view
        polls = self._plan.polls
        poll_at_s = polls.reserve_poll(self.overload_interval_s, view.opens_at_s, view.close_at_s, now_s)
        if poll_at_s is not None:
            return self._defer_check_in(report, poll_at_s, now_s)
        self._release_offer(report.sensor_id)
        self._relay.queue_exchange(Exchange(report, now_s))
        return _NO_CAPACITY

    def _defer_check_in(self, report: CheckIn, poll_at_s: float, now_s: float) -> Decision:
        exchange = Exchange(report, now_s, self.view.status)
        exchange.send_by_s = self._predict_send_time(self._report_at_s, now_s)
        self._relay.queue_exchange(exchange)
        return self._relay.schedule_poll(exchange, now_s, poll_at_s)

    def _queue_urgently(self, exchange: Exchange, now_s: float) -> Decision:
        exchange.send_by_s = self._predict_send_time(exchange.due_s, now_s)
        self._relay.queue_exchange(exchange)
        return self._relay.schedule_poll(exchange, now_s)

    def _predict_send_time(self, due_s: float, now_s: float) -> float:
        """Return the time by which a report leaves that is due at `due_s`."""
        interval_s = self.view.status.batch_interval_s
        busy_s = max(self._get_report_gap(), self._relay.latency_s * self._is_report_in_flight)
        return max(due_s + interval_s if due_s > now_s else now_s, self._sent_at_s + busy_s)

    def _answer_poll(self, exchange: Exchange, poll: CheckIn, now_s: float) -> Decision:
        decision = exchange.decision
        is_final = decision and decision.mode is Mode.SIT_OUT and decision.wait_s is None
        if decision and (is_final or decision.reason is DecisionReason.UNREGISTERED):
            return decision
        if self._relay.has_round_closed(exchange, now_s):
            return _ROUND_NOT_OPEN
        if decision is None:
            if not exchange.is_sent:
                exchange.report, exchange.reported_at_s = poll, now_s
                if exchange.due_s == math.inf and not self._is_report_in_flight:
                    exchange.send_by_s = self._predict_send_time(self._report_at_s, now_s)
            return self._relay.schedule_poll(exchange, now_s)
        wake_at_s = max(exchange.decided_at_s + (decision.wait_s or 0.0), now_s)
        if decision.mode is Mode.SIT_OUT:
            return self._queue_urgently(Exchange(poll, now_s, exchange.status, wake_at_s, decision), now_s)
        return self._deliver_job(exchange, replace(decision, wait_s=wake_at_s - now_s), poll, now_s)

    def _deliver_job(self, exchange: Exchange, job: Decision, poll: CheckIn, now_s: float) -> Decision:
        """Return `job` if `poll` meets its terms. If they are only outdated, relay `poll` for new ones."""
        if job.gateway_id != self._gateway_id and not poll.goodput_bps.get(job.gateway_id or ""):
            # The job is not reported as lost: a sibling runs that of an MQTT sensor by itself.
            return Decision(Mode.SIT_OUT, DecisionReason.NO_LINK, budget_j=job.budget_j)
        terms, known = exchange.job_terms, self._relay.profiles[poll.sensor_id]
        verdict, budget_j, airtime_s = Verdict.OUTDATED_TERMS, job.budget_j, 0.0
        if terms:
            # The upload has the job's limit, whichever gateway relays the poll.
            limited = replace(poll, missing_bytes=poll.missing_bytes and job.upload_limit_bytes)
            cost_j, airtime_s, _ = compute_price(
                job.mode, terms.gateway_id, terms.gateway_id, limited, known.profile, terms.cost_scale
            )
            verdict = judge_delivery(terms, max(cost_j, job.estimated_j), poll, known, self._reserve_j)
            budget_j = min(budget_j, max(compute_budget(terms, poll, known.profile), 0.0))
        if verdict is Verdict.OUTDATED_TERMS and exchange.repricing_count < MAX_REPRICING_COUNT:
            retry = Exchange(poll, now_s, exchange.status, now_s, is_job_started=exchange.is_job_started)
            retry.repricing_count = exchange.repricing_count + 1
            return self._queue_urgently(retry, now_s)
        if verdict is not Verdict.DELIVERABLE:
            self.record_lost_job(self.view.status.round_id, poll.sensor_id, now_s)
            reason = _WITHHOLDING_REASONS.get(verdict, DecisionReason.LOW_ENERGY)
            return Decision(Mode.SIT_OUT, reason, budget_j=budget_j)
        if not exchange.is_job_started and job.gateway_id == self._gateway_id:
            model_id = terms.model_id if terms else DEFAULT_MODEL_ID
            self._record_job(poll.sensor_id, job.mode, airtime_s, now_s, model_id)
            self._plan.queues.book_job(poll.sensor_id, job.mode, airtime_s, now_s, model_id)
        exchange.is_job_started = True
        self._delivered_round_ids[poll.sensor_id] = self.view.status.round_id
        self._relay.keep_exchange(exchange)
        return job


def _take_rows(rows: dict[RowT, None]) -> tuple[RowT, ...]:
    """Remove and return the oldest of `rows` that fit one request."""
    taken = tuple(islice(rows, MAX_ITEMS_PER_REQUEST))
    for row in taken:
        del rows[row]
    return taken

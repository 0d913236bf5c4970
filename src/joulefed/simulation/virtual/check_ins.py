"""The gateways' answers to check-ins and polls during one round: the array form of gateway/round/core.py.

Requests are answered late and together, with their own times. That saves most array operations, and changes
nothing as long as it happens before a report is sent and before any of their jobs has a result.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import overwrite_records
from joulefed.planner.types import Floats, Indexes, Mask, Plan, Records
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import choose_poll_time, update_latency
from joulefed.simulation.virtual.backhaul import (
    DECISION_BYTES,
    EVENT_BYTES,
    OFFER_BYTES,
    TERMS_BYTES,
    VirtualBackhaul,
)
from joulefed.simulation.virtual.batch_queue import BatchIntervals
from joulefed.simulation.virtual.hand_overs import Offers, Requests, build_no_terms
from joulefed.simulation.virtual.report_forwarder import CHECK_IN, HAND_OVER, ReportBatch, ReportForwarder
from joulefed.simulation.virtual.sensor_messages import CheckInSender


class Repair(NamedTuple):
    """The replies to a `ReportBatch`, with the world's sensor indexes."""

    plan: Plan
    offers: Offers
    planned_s: float
    committed_s: Floats  # By sender.


class StartedJobs(NamedTuple):
    sensors: Indexes
    collected_s: Floats
    start_s: Floats
    hand_overs: Records | None = None  # OFFER_DTYPE. The other jobs are known from their decisions.


class CheckInRelay:
    """Answers each request at once, and keeps a decision until the sensor polls. Arrays are by sensor."""

    def __init__(
        self,
        sender: CheckInSender,
        forwarder: ReportForwarder,
        backhaul: VirtualBackhaul,
        intervals: BatchIntervals,
        job_lookahead_s: float,
        sensors: Indexes,
    ) -> None:
        """`sensors` wake in this round. No job has a result for `job_lookahead_s` after its start."""
        self._sender = sender
        self._forwarder, self._holders = forwarder, forwarder.holders
        self._backhaul = backhaul
        self._intervals = intervals
        self._job_lookahead_s = job_lookahead_s
        sensor_count = len(forwarder.gateways)
        self._send_by_s = np.zeros(sensor_count)  # The gateway expects to send the report by then.
        self._decided_s = np.full(sensor_count, np.inf)  # When it receives the decision.
        self._wake_s = np.full(sensor_count, np.inf)  # The time of a decision that awaits its poll.
        self._modes = np.zeros(sensor_count, dtype=np.int8)
        self._job_gateways = np.zeros(sensor_count, dtype=np.int64)
        self._request_s = np.full(sensor_count, np.inf)  # The sensor's next request.
        self.has_job = np.zeros(sensor_count, dtype=np.bool_)
        self.first_reply_job_count = 0
        self._previous_latency_s = backhaul.decision_latency_s.copy()  # By gateway: until its newest reply.
        first = Requests(*sender.send_requests(sensors, forwarder.times.wake_s[sensors]))
        self._request_s[sensors] = forwarder.times.wake_s[sensors]
        self._first_requests = first.select_rows(first.asked_s.argsort())  # Those not yet answered.
        self._effect_s: float | None = None

    def receive_repair(self, batch: ReportBatch, repair: Repair) -> None:
        (plan, offers, planned_s, committed_s) = repair
        senders = batch.reports.senders
        backhaul = self._backhaul
        sensors = plan.decisions["sensor"]
        gateways = batch.reports.rows["gateway"]
        gateway_count = len(backhaul.latency_s)
        decision_counts = np.bincount(gateways, minlength=gateway_count)
        byte_counts = DECISION_BYTES * decision_counts + OFFER_BYTES * np.bincount(
            offers.rows["holder"], minlength=gateway_count
        )
        byte_counts += EVENT_BYTES * np.bincount(
            self._holders.offers["holder"][plan.cancelled], minlength=gateway_count
        )
        byte_counts[plan.terms["gateway"]] += TERMS_BYTES
        received_s = np.zeros(gateway_count)
        received_s[senders] = backhaul.send_replies(senders, byte_counts[senders], committed_s)
        latency_s, relays = backhaul.decision_latency_s, decision_counts.nonzero()[0]
        self._previous_latency_s[senders] = latency_s[senders]
        latency_s[relays] = update_latency(latency_s[relays], (received_s - self._forwarder.sent_s)[relays])

        terms = build_no_terms(senders)
        overwrite_records(terms, senders.searchsorted(plan.terms["gateway"]), plan.terms)
        self._forwarder.receive_terms(terms, received_s[senders], plan.cancelled)
        if len(offers.rows) or len(plan.cancelled):
            rows = (~self.has_job[offers.rows["sensor"]]).nonzero()[0]
            self._holders.receive_offers(Offers._make(column.take(rows) for column in offers), plan.cancelled)
        self._holders.drop_offers(plan.assignments["sensor"])
        self._decided_s[sensors] = received_s[gateways]
        self._wake_s[sensors] = received_s[gateways] + np.maximum(plan.decisions["wake_at_s"] - planned_s, 0)
        self._modes[sensors], self._job_gateways[sensors] = plan.decisions["mode"], plan.decisions["gateway"]
        self._effect_s = None

    def get_next_time(self, is_open: bool) -> float:
        """Return when `answer_requests` is due. After a failure, any request can yield a new report."""
        first = self._first_requests
        request_s = min(
            self._sender.requests.next_due_s, first.asked_s[0] if len(first.sensors) else math.inf
        )
        if self._sender.has_failures:
            return request_s
        if self._effect_s is None:
            self._effect_s = np.maximum(first.asked_s, self._forwarder.report_at_s[first.gateways]).min(
                initial=np.inf
            )
            if is_open:
                offered = (self._holders.held_from_s < np.inf).nonzero()[0]
                report_at_s = self._forwarder.report_at_s[self._holders.offers["holder"][offered]]
                offered_s = self._request_s[offered]
                effect_s = np.clip(report_at_s, offered_s, offered_s + self._job_lookahead_s)
                decided_s = np.maximum(self._wake_s, self._request_s) + self._job_lookahead_s * (
                    self._modes != 0
                )
                self._effect_s = min(self._effect_s, effect_s.min(initial=np.inf), decided_s.min())
        return max(request_s, self._effect_s)

    def answer_requests(self, now_s: float, closed_s: Floats) -> Iterator[StartedJobs]:
        """Answer the requests up to `now_s`. Each gateway learns of the round's close at its `closed_s`."""
        forwarder, sender, first = self._forwarder, self._sender, self._first_requests
        self._holders.correct_queues(now_s)
        if count := int(first.asked_s.searchsorted(now_s, "right")):
            self._first_requests, self._effect_s = Requests._make(column[count:] for column in first), None
            yield from self._answer_requests(
                Requests._make(column[:count] for column in first), None, closed_s
            )
        while sender.requests.next_due_s <= now_s:
            polls = Requests(
                *sender.send_requests(*sender.requests.pop_due(now_s), may_rekey=sender.has_failures)
            )
            is_known, self._effect_s = np.ones(len(polls.sensors), dtype=np.bool_), None
            if sender.has_failures:
                is_known = forwarder.gateways[polls.sensors] == polls.gateways
                is_known &= polls.asked_s < forwarder.outage_s[polls.sensors]
            yield from self._answer_requests(polls, is_known, closed_s)
        if self._effect_s is None:
            self._request_s[sender.has_browned_out] = np.inf

    def _answer_requests(
        self, requests: Requests, is_known: Mask | None, closed_s: Floats
    ) -> Iterator[StartedJobs]:
        """`is_known` is true where the gateway has the sensor's earlier check-in; None stands for nowhere."""
        forwarder, is_open = self._forwarder, requests.asked_s < closed_s[requests.gateways]
        is_first = np.ones(len(is_open), bool) if is_known is None else ~is_known
        forwarder.hold_reports(requests.select_rows(is_first.nonzero()[0]))
        self._request_s[requests.sensors], is_unanswered = np.inf, np.ones(len(is_open), bool)
        rows = self._holders.find_offered_rows(requests)
        if len(rows := rows[is_open[rows]]):
            indexes, jobs = self._holders.use_offers(requests.select_rows(rows))
            handed = requests.select_rows(rows := rows[indexes])
            is_unanswered[rows] = False
            self.has_job[handed.sensors] = True
            forwarder.poll_s[handed.sensors] = np.inf
            overwrite_records(self._holders.offers, handed.sensors, jobs)
            forwarder.add_events(HAND_OVER, handed)
            forwarder.add_events(CHECK_IN, handed)
            self.first_reply_job_count += len(rows) * (is_known is None)
            yield StartedJobs(handed.sensors, handed.asked_s, jobs["limit_j"].copy(), jobs)
        if len(rows := (is_first & is_unanswered).nonzero()[0]):
            self._answer_check_ins(requests.select_rows(rows), is_open[rows])
        if len(rows := (~is_first & is_unanswered & is_open).nonzero()[0]):
            yield from self._answer_polls(requests.select_rows(rows))

    def _answer_check_ins(self, requests: Requests, is_open: Mask) -> None:
        forwarder, sensors = self._forwarder, requests.sensors
        forwarder.poll_s[sensors] = self._decided_s[sensors] = self._wake_s[sensors] = np.inf
        earliest_s = (
            self._holders.choose_first_poll_times(requests) if self._holders.has_terms else requests.asked_s
        )
        is_urgent = is_open & (earliest_s <= requests.asked_s)
        forwarder.add_events(CHECK_IN, requests.select_rows((~is_urgent).nonzero()[0]))
        forwarder.add_urgent_check_ins(requests.select_rows(is_urgent.nonzero()[0]))
        due_s = np.where(is_urgent, -np.inf, forwarder.report_at_s[requests.gateways])
        requests = requests.select_rows(rows := is_open.nonzero()[0])
        self._predict_send_times(requests, due_s[rows])
        forwarder.poll_s[requests.sensors] = (
            self._schedule_polls(requests, earliest_s[rows]) * ~is_urgent[rows]
        )

    def _answer_polls(self, requests: Requests) -> Iterator[StartedJobs]:
        sensors, _, asked_s = requests
        is_decided, wake_s = self._decided_s[sensors] <= asked_s, np.maximum(self._wake_s[sensors], asked_s)
        gets_job = is_decided & (self._modes[sensors] != Mode.SIT_OUT.value)
        self._wake_s[sensors[is_decided]] = self._decided_s[sensors[is_decided]] = np.inf
        is_waiting = is_decided & ~gets_job & (wake_s < np.inf)
        if len(rows := is_waiting.nonzero()[0]):
            waiting = requests.select_rows(rows)
            self._forwarder.poll_s[waiting.sensors] = 0.0
            self._forwarder.add_urgent_check_ins(waiting._replace(asked_s=wake_s[rows]))
            self._predict_send_times(waiting, wake_s[rows])
        if len(rows := (is_waiting | ~is_decided).nonzero()[0]):
            self._schedule_polls(requests.select_rows(rows), 0.0)
        if len(rows := gets_job.nonzero()[0]):
            sensors = sensors[rows]
            self.has_job[sensors] = True
            is_local = self._modes[sensors] == Mode.LOCAL.value
            self._holders.book_decided_jobs(requests.select_rows(rows), self._job_gateways[sensors], is_local)
            yield StartedJobs(sensors, asked_s[rows], wake_s[rows])

    def _predict_send_times(self, requests: Requests, due_s: Floats) -> None:
        (sensors, gateways, asked_s), forwarder = requests, self._forwarder
        next_batch_s = self._intervals.find_ends(asked_s)
        send_by_s = np.where(
            due_s <= np.maximum(next_batch_s, asked_s), next_batch_s, due_s + self._intervals.interval_s
        )
        is_in_flight = asked_s < forwarder.received_s[gateways]
        free_s = (forwarder.sent_s + self._backhaul.decision_latency_s)[gateways]
        self._send_by_s[sensors] = np.where(is_in_flight, np.maximum(send_by_s, free_s), send_by_s)

    def _schedule_polls(self, requests: Requests, earliest_s: Floats | float) -> Floats:
        sensors, gateways, asked_s = requests
        received_s = self._forwarder.received_s[gateways]
        is_early = (asked_s < received_s) & (received_s < np.inf)
        latency_s = np.where(
            is_early, self._previous_latency_s[gateways], self._backhaul.decision_latency_s[gateways]
        )
        poll_s = choose_poll_time(self._send_by_s[sensors], latency_s, asked_s)
        self._request_s[sensors] = poll_s = np.maximum(poll_s, earliest_s)
        self._sender.requests.push_events(sensors, poll_s)
        return poll_s

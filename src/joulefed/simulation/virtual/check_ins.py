"""The gateways' answers to check-ins and polls during one round: the array form of gateway/round/core.py.

Requests are answered late and together, with their own times. That saves most array operations, and changes
nothing as long as it happens before a report is sent and before any of their jobs has a result.
"""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

from joulefed.planner.types import Floats, Indexes, Mask, Plan
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import choose_poll_time, update_latency
from joulefed.simulation.virtual.backhaul import (
    DECISION_BYTES,
    EVENT_BYTES,
    OFFER_BYTES,
    TERMS_BYTES,
    VirtualBackhaul,
)
from joulefed.simulation.virtual.hand_overs import Offers
from joulefed.simulation.virtual.job_log import Jobs
from joulefed.simulation.virtual.queues import BatchIntervals, Requests
from joulefed.simulation.virtual.report_forwarder import CHECK_IN, HAND_OVER, ReportBatch, ReportForwarder
from joulefed.simulation.virtual.sensors import CheckInSender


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
    hand_overs: Jobs | None = None  # The other jobs are known from their decisions.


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
        self._checked_in_s = np.zeros(sensor_count)
        self._send_by_s = np.zeros(sensor_count)  # The gateway expects to send the report by then.
        self._decided_s = np.full(sensor_count, np.inf)  # When it receives the decision.
        self._wake_s = np.full(sensor_count, np.inf)  # The time of a decision that awaits its poll.
        self._modes = np.zeros(sensor_count, dtype=np.int8)
        self._job_gateways = np.zeros(sensor_count, dtype=np.int64)
        self._request_s = np.full(sensor_count, np.inf)  # The sensor's next request.
        self.has_job = np.zeros(sensor_count, dtype=np.bool_)
        self.first_reply_job_count = 0
        self._previous_latency_s = backhaul.decision_latency_s.copy()  # By gateway: until its newest reply.
        self._request_s[sensors] = wake_s = forwarder.reports.times.wake_s[sensors]
        first = sender.send_requests(sensors, wake_s)
        self._first_requests = first.select_rows(first.asked_s.argsort())  # Those not yet answered.
        # The first time at which a request can affect the coordinator; and that of each poll for a decision.
        self._effect_s: float | None = None
        self._poll_effect_s = np.full(sensor_count, np.inf)

    def receive_repair(self, batch: ReportBatch, repair: Repair) -> None:
        (plan, offers, planned_s, _), (sensors, gateways, _) = repair, batch.check_ins
        forwarder, senders = self._forwarder, batch.reports.senders
        forwarder.receive_terms(senders, self._send_replies(batch, repair), plan.terms)
        if len(plan.holds):  # A large batch waits for the booked jobs.
            self._holders.has_terms = True
            forwarder.schedule_hold_checks(plan.holds, planned_s)
            jobs = plan.assignments.compress(plan.assignments["mode"] == Mode.OFFLOAD.value)
            self._holders.queues.expect_jobs(
                jobs["sensor"], jobs["gateway"], forwarder.received_s[jobs["gateway"]]
            )
        if len(offers.rows):
            rows = (~self.has_job[offers.rows["sensor"]]).nonzero()[0]
            self._holders.receive_offers(Offers._make(column.take(rows) for column in offers))
        if len(plan.cancelled):
            forwarder.release_offers(plan.cancelled, self._holders.received_s)
        self._holders.drop_offers(plan.assignments["sensor"])
        self._decided_s[sensors] = decided_s = forwarder.received_s[gateways]
        self._wake_s[sensors] = decided_s + np.maximum(plan.decisions["wake_at_s"] - planned_s, 0)
        self._modes[sensors], self._job_gateways[sensors] = plan.decisions["mode"], plan.decisions["gateway"]
        self._update_poll_effects(sensors)

    def get_next_time(self, is_open: bool) -> float:
        """Return when `answer_requests` is due. After a failure, any request can yield a new report."""
        first_s = self._first_requests.asked_s
        request_s = min(self._sender.requests.next_due_s, first_s.item(0) if len(first_s) else math.inf)
        if self._sender.has_failures:
            return request_s
        if self._effect_s is None:
            self._effect_s = self._find_effect_time(is_open)
        return max(request_s, self._effect_s)

    def answer_requests(self, now_s: float, closed_s: Floats) -> Iterator[StartedJobs]:
        """Answer the requests up to `now_s`. Each gateway learns of the round's close at its `closed_s`."""
        forwarder, sender, first = self._forwarder, self._sender, self._first_requests
        self._holders.correct_queues(now_s)
        if count := int(first.asked_s.searchsorted(now_s, "right")):
            self._first_requests, self._effect_s = first.select_rows(slice(count, None)), None
            for jobs in self._answer_requests(
                first.select_rows(slice(count)), np.ones(count, bool), closed_s
            ):
                self.first_reply_job_count += len(jobs.sensors)
                yield jobs
        while sender.requests.next_due_s <= now_s:
            polls = sender.send_requests(*sender.requests.pop_due(now_s), may_rekey=sender.has_failures)
            is_new = np.zeros(len(polls.sensors), dtype=np.bool_)
            if sender.has_failures:
                is_new = forwarder.gateways[polls.sensors] != polls.gateways
                is_new |= polls.asked_s >= forwarder.outage_s[polls.sensors]
            yield from self._answer_requests(polls, is_new, closed_s)
            self._update_poll_effects(polls.sensors)
        if self._effect_s is None and len(off := sender.has_browned_out.nonzero()[0]):
            self._request_s[off] = self._poll_effect_s[off] = np.inf

    def _send_replies(self, batch: ReportBatch, repair: Repair) -> Floats:
        """Return when each sender of `batch` receives its reply, and update its estimate of the latency."""
        senders, latency_s = batch.reports.senders, self._backhaul.decision_latency_s

        def count_rows(gateways: Indexes) -> Indexes:
            return np.bincount(gateways, minlength=len(latency_s))[senders]

        decision_counts = count_rows(batch.check_ins.gateways)
        byte_counts = DECISION_BYTES * decision_counts + OFFER_BYTES * count_rows(
            repair.offers.rows["holder"]
        )
        byte_counts += EVENT_BYTES * count_rows(self._holders.gateways[repair.plan.cancelled])
        byte_counts += TERMS_BYTES * count_rows(repair.plan.terms["gateway"])
        received_s = self._backhaul.send_replies(senders, byte_counts, repair.committed_s)
        self._previous_latency_s[senders] = latency_s[senders]
        relays = senders[rows := decision_counts.nonzero()[0]]
        latency_s[relays] = update_latency(
            latency_s[relays], received_s[rows] - self._forwarder.sent_s[relays]
        )
        return received_s

    def _update_poll_effects(self, sensors: Indexes) -> None:
        # With terms, a job is booked at its poll, and so delays the hand-overs that follow it.
        lookahead_s = self._job_lookahead_s * (self._modes[sensors] != Mode.SIT_OUT.value)
        lookahead_s *= not self._holders.has_terms
        self._poll_effect_s[sensors] = (
            np.maximum(self._wake_s[sensors], self._request_s[sensors]) + lookahead_s
        )
        self._effect_s = None

    def _find_effect_time(self, is_open: bool) -> float:
        """Return the first time at which an unanswered request enters a report, or its job has a result."""
        first, report_at_s, holders = self._first_requests, self._forwarder.report_at_s, self._holders
        effect_s = float(self._poll_effect_s.min())
        # No request has an effect before it is sent, so each step reads only those before `effect_s`.
        if is_open:
            is_held = holders.held_from_s < np.inf
            offered_s = self._request_s.compress(is_held).min(initial=np.inf)
            effect_s = min(effect_s, offered_s + self._job_lookahead_s)
            if report_at_s.min() < effect_s:
                sensors = (is_held & (self._request_s < effect_s)).nonzero()[0]
                reported_s = np.maximum(self._request_s[sensors], report_at_s[holders.gateways[sensors]])
                effect_s = reported_s.min(initial=effect_s)
        first = first.select_rows(slice(first.asked_s.searchsorted(effect_s)))
        due_s = report_at_s[first.gateways]
        if is_open:  # A check-in after its time to poll is urgent, and does not wait for `report_at_s`.
            poll_s = np.maximum(
                holders.get_earliest_poll_times(first), self._forwarder.join_s[first.gateways]
            )
            due_s = np.minimum(due_s, poll_s)
        return float(np.maximum(first.asked_s, due_s).min(initial=effect_s))

    def _answer_requests(self, requests: Requests, is_new: Mask, closed_s: Floats) -> Iterator[StartedJobs]:
        """`is_new` is false where the gateway has the sensor's earlier check-in."""
        forwarder, is_open = self._forwarder, requests.asked_s < closed_s[requests.gateways]
        forwarder.hold_reports(requests.filter_rows(is_new))
        self._request_s[requests.sensors], is_unanswered = np.inf, np.ones(len(is_open), bool)
        if len(rows := self._holders.find_offered_rows(requests, is_open)):
            indexes, jobs, start_s = self._holders.use_offers(requests.select_rows(rows))
            handed = requests.select_rows(rows := rows[indexes])
            is_unanswered[rows] = False
            self.has_job[handed.sensors], forwarder.poll_s[handed.sensors] = True, np.inf
            forwarder.add_events(HAND_OVER, handed)
            forwarder.add_events(CHECK_IN, handed)
            yield StartedJobs(handed.sensors, handed.asked_s, start_s, jobs)
        if len(rows := (is_new & is_unanswered).nonzero()[0]):
            self._answer_check_ins(requests.select_rows(rows), is_open[rows])
        if len(rows := (~is_new & is_unanswered & is_open).nonzero()[0]):
            yield from self._answer_polls(requests.select_rows(rows))

    def _answer_check_ins(self, requests: Requests, is_open: Mask) -> None:
        forwarder, sensors, earliest_s = self._forwarder, requests.sensors, requests.asked_s
        if self._sender.has_failures:  # The sensor may have checked in before, at another gateway.
            forwarder.poll_s[sensors] = self._decided_s[sensors] = self._wake_s[sensors] = np.inf
        self._checked_in_s[sensors] = requests.asked_s
        if self._holders.has_terms:
            earliest_s = self._holders.choose_first_poll_times(requests)
        earliest_s = np.maximum(earliest_s, forwarder.join_s[requests.gateways])
        is_urgent = is_open & (earliest_s <= requests.asked_s)
        forwarder.add_events(CHECK_IN, requests.filter_rows(~is_urgent))
        forwarder.add_urgent_check_ins(requests.filter_rows(is_urgent))
        requests, is_urgent = requests.filter_rows(is_open), is_urgent[is_open]
        self._predict_send_times(requests, np.where(is_urgent, -np.inf, forwarder.get_report_times(requests)))
        forwarder.poll_s[requests.sensors] = self._schedule_polls(requests, earliest_s[is_open]) * ~is_urgent

    def _answer_polls(self, requests: Requests) -> Iterator[StartedJobs]:
        (sensors, gateways, asked_s), forwarder = requests, self._forwarder
        is_decided, wake_s = self._decided_s[sensors] <= asked_s, np.maximum(self._wake_s[sensors], asked_s)
        gets_job = is_decided & (self._modes[sensors] != Mode.SIT_OUT.value)
        self._wake_s[sensors[is_decided]] = self._decided_s[sensors[is_decided]] = np.inf
        is_waiting = is_decided & ~gets_job & (wake_s < np.inf)
        if len(rows := is_waiting.nonzero()[0]):
            waiting = requests.select_rows(rows)
            self._forwarder.poll_s[waiting.sensors] = 0.0
            self._forwarder.add_urgent_check_ins(waiting._replace(asked_s=wake_s[rows]))
            self._predict_send_times(waiting, wake_s[rows])
        is_deferred = (self._checked_in_s[sensors] > forwarder.sent_s[gateways]) & (
            forwarder.poll_s[sensors] > 0
        )
        unsent = requests.filter_rows(is_deferred & (asked_s >= forwarder.received_s[gateways]))
        if len(unsent.sensors):  # A reply has postponed their report.
            self._predict_send_times(unsent, forwarder.report_at_s[unsent.gateways])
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
        free_s = forwarder.sent_s[gateways] + self._get_latencies(requests)
        self._send_by_s[sensors] = np.where(is_in_flight, np.maximum(send_by_s, free_s), send_by_s)

    def _get_latencies(self, requests: Requests) -> Floats:
        """Return the gateway's estimate of the decision latency at the time of each of `requests`."""
        _, gateways, asked_s = requests
        received_s, latency_s = self._forwarder.received_s[gateways], self._backhaul.decision_latency_s
        is_early = (asked_s < received_s) & (received_s < np.inf)
        return np.where(is_early, self._previous_latency_s[gateways], latency_s[gateways])

    def _schedule_polls(self, requests: Requests, earliest_s: Floats | float) -> Floats:
        sensors, _, asked_s = requests
        poll_s = choose_poll_time(self._send_by_s[sensors], self._get_latencies(requests), asked_s)
        self._request_s[sensors] = poll_s = np.maximum(poll_s, earliest_s)
        self._sender.requests.push_events(sensors, poll_s)
        return poll_s

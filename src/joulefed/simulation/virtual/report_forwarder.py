"""The gateways' reports of one round, on their way to the coordinator, in virtual time."""

from typing import NamedTuple

import numpy as np

from joulefed.gateway.round.core import IDLE_REPORT_INTERVAL_S
from joulefed.planner.types import SEQUENCE_BITS, Floats, Indexes, Mask, Records, Reports
from joulefed.protocol import cohorts
from joulefed.protocol.messages import Cohort
from joulefed.protocol.sensor_timing import choose_poll_time, compute_hold_check_interval
from joulefed.simulation.virtual.backhaul import CHECK_IN_BYTES, EVENT_BYTES, VirtualBackhaul
from joulefed.simulation.virtual.hand_overs import OfferHolders
from joulefed.simulation.virtual.queues import BatchIntervals, GatewayQueue, Requests
from joulefed.simulation.virtual.sensors import SensorReports, SensorState
from joulefed.simulation.world.model import World

CHECK_IN, HAND_OVER, LOSS, RELEASE = range(4)  # The kinds of event in a report.


class ReportBatch(NamedTuple):
    """The reports of one commit, with the world's sensor indexes."""

    reports: Reports
    check_ins: Requests  # By row of `reports`.
    lost_sensors: Indexes
    arrival_s: Floats  # By sender.


class ReportForwarder:
    """The array form of the reports in gateway/round/core.py. A gateway has one report in flight."""

    def __init__(
        self,
        world: World,
        state: SensorState,
        reports: SensorReports,
        backhaul: VirtualBackhaul,
        intervals: BatchIntervals,
        round_index: int,
    ) -> None:
        self._world = world
        self._state = state
        self._backhaul = backhaul
        self._intervals = intervals
        self._round_index = round_index
        sensors, gateway_count = world.all_sensors, len(world.gateways.ids)
        self.gateways = np.full(len(sensors), -1)  # By sensor: the gateway that holds its report.
        self.outage_s = np.full(len(sensors), np.inf)  # When that next loses power, and with it the report.
        self.poll_s = np.full(len(sensors), np.inf)  # As a check-in announces it; 0 if it awaits the reply.
        self.reports = reports
        self.holders = OfferHolders(world, round_index, reports)
        self._urgent = GatewayQueue()
        self._unsent = [GatewayQueue() for _ in range(RELEASE)]
        self._in_flight = [GatewayQueue() for _ in range(RELEASE + 1)]
        # By gateway.
        self.sent_s = np.full(gateway_count, -np.inf)
        self._planned_s = np.full(gateway_count, -np.inf)  # Of the newest reply.
        self.received_s = np.full(gateway_count, -np.inf)  # Of the reply; infinite until it is known.
        self.report_at_s = np.full(gateway_count, -np.inf)  # Events wait until then.
        self._expected_report_at_s = self.report_at_s.copy()  # Its value until `received_s`.
        self._report_by_s = np.full(gateway_count, -np.inf)  # A report is due then, even without events.
        self._event_s = np.full(gateway_count, np.inf)  # Of the first unsent event.
        self._urgent_s = np.full(gateway_count, np.inf)
        self._arrival_s: Floats = np.full(gateway_count, np.inf)
        self._closed_s = np.full(gateway_count, np.inf)  # When it learns of the close.
        self._is_up = np.ones(gateway_count, bool)
        self.join_s = np.full(gateway_count, -np.inf)  # Of a gateway on standby.
        self._due_s: Floats | None = None

    def start_standby(self, cohort: Cohort, deadline_s: float) -> None:
        positions = self._world.farm_positions[self._world.gateways.farm]
        is_called = self._backhaul.called_round_ids == self._round_index + 1
        gateways = (cohorts.find_standby(cohort, positions) & ~is_called).nonzero()[0]
        self.join_s[gateways] = deadline_s - cohorts.compute_join_leads(cohort, positions[gateways])
        for times_s in (self.report_at_s, self._expected_report_at_s, self._report_by_s):
            times_s[gateways] = self.join_s[gateways]
        self._due_s = None

    def get_fetch_times(self) -> Floats:
        """Return, by gateway, when its terms or its standby have it ask for the round's version."""
        positions = self._world.farm_positions[self._world.gateways.farm]
        standby_s = self._intervals.opened_s + cohorts.STANDBY_FETCH_SPREAD_S * positions
        return np.where(self.join_s > -np.inf, standby_s, self.holders.get_fetch_times())

    def get_send_time(self) -> float:
        due_s = self._get_due_times()
        return due_s.item(due_s.argmin())

    def get_arrival_time(self) -> float:
        return self._arrival_s.item(self._arrival_s.argmin())

    def get_report_times(self, requests: Requests) -> Floats:
        """Return `report_at_s` as the gateway knows it at the time of each of `requests`."""
        _, gateways, asked_s = requests
        is_early = asked_s < self.received_s[gateways]
        return np.where(is_early, self._expected_report_at_s[gateways], self.report_at_s[gateways])

    def hold_reports(self, requests: Requests) -> None:
        """Give the gateways the reports that they first hear in `requests`."""
        (sensors, gateways, asked_s), power = requests, self._world.events.gateway_power
        self.gateways[sensors] = gateways
        if power.change_times_s:
            self.outage_s[sensors] = power.find_next_zero(gateways, asked_s, self._intervals.end_s)
        if self._world.scenario.sensor.reading_bytes is not None:
            missing_bytes = self._state.uploads.count_missing_bytes(sensors, gateways, self._round_index)
            self.reports.missing_bytes[sensors] = np.maximum(missing_bytes, 1)  # 0 stands for `raw_bytes`.

    def add_events(self, kind: int, events: Requests) -> None:
        """Have `events` wait for the gateways' next reports."""
        if len(events.sensors):
            self._unsent[kind].add_events(events)
            np.minimum.at(self._event_s, events.gateways, events.asked_s)
            self._due_s = None

    def add_urgent_check_ins(self, check_ins: Requests) -> None:
        """Make a report due at the time of each of `check_ins`."""
        self._urgent.add_events(check_ins)
        np.minimum.at(self._urgent_s, check_ins.gateways, check_ins.asked_s)
        self._due_s = None

    def receive_terms(self, gateways: Indexes, received_s: Floats, terms: Records) -> None:
        """`gateways` receive replies, of which some have a row in `terms` (TERMS_DTYPE)."""
        self.holders.receive_terms(gateways, received_s, terms)
        self.received_s[gateways], self._due_s = received_s, None
        terms, is_open = self.holders.newest_terms.take(gateways), received_s < self._closed_s[gateways]
        idle_s = received_s + IDLE_REPORT_INTERVAL_S
        self.report_at_s[gateways] = np.where(is_open, terms["report_at_s"], idle_s)
        self._report_by_s[gateways] = np.where(is_open, terms["report_by_s"], np.inf)

    def schedule_hold_checks(self, holds: Records, planned_s: float) -> None:
        """`holds` (HOLD_DTYPE) are in the replies that `receive_terms` has just recorded."""
        gateways = holds["gateway"]
        check_at_s = planned_s + compute_hold_check_interval(planned_s - self._intervals.opened_s)
        is_due = check_at_s < holds["hold_until_s"] - self._world.gateways.job_cpu_s[gateways]
        is_due &= (self._report_by_s[gateways] == np.inf) & (self._closed_s[gateways] == np.inf)
        self._report_by_s[gateways[is_due]] = check_at_s

    def release_offers(self, sensors: Indexes, released_s: Floats) -> None:
        """Have each gateway release its offers for `sensors` at its `released_s`, and report that."""
        self._event_s[self.holders.gateways[sensors]], self._due_s = -np.inf, None
        self.holders.release_offers(sensors, released_s)

    def record_close(self, closed_s: Floats) -> None:
        """The gateways learn at `closed_s` that the round has closed, and release their offers."""
        self._closed_s, self._due_s = closed_s, None
        self.release_offers((self.holders.held_from_s < np.inf).nonzero()[0], closed_s)
        positions = self._world.farm_positions[self._world.gateways.farm]
        standby_s = cohorts.compute_report_delays(positions, self._intervals.end_s - closed_s.min())
        self.report_at_s = closed_s + np.where(self.join_s > -np.inf, standby_s, IDLE_REPORT_INTERVAL_S)
        self._report_by_s[:] = np.inf
        self._urgent, self._urgent_s[:] = GatewayQueue(), np.inf

    def record_power(self, is_up: Mask, now_s: float) -> None:
        """A gateway loses its events with its power. After a restart, it reports on a new connection."""
        for events in (*self._unsent, *self._in_flight):
            events.take_events(self._is_up & ~is_up, now_s)
        self._urgent.take_events(~is_up, np.inf)
        self._arrival_s[~is_up] = self._urgent_s[~is_up] = np.inf
        restarted = (is_up & ~self._is_up).nonzero()[0]
        self._backhaul.report_numbers[restarted] += 1 << SEQUENCE_BITS
        self.received_s[restarted] = -np.inf
        self.report_at_s[restarted] = self.join_s[restarted]
        first_s = np.maximum(self.join_s[restarted], now_s)
        self._report_by_s[restarted] = np.where(now_s < self._closed_s[restarted], first_s, np.inf)
        self._is_up, self._due_s = is_up, None

    def send_reports(self, now_s: float) -> None:
        """Send the reports that are due."""
        if not len(senders := (is_sender := self._get_due_times() <= now_s + 1e-6).nonzero()[0]):
            return
        urgent = self._urgent.take_events(is_sender, now_s + 1e-6)
        urgent = urgent.filter_rows(self.gateways[urgent.sensors] == urgent.gateways)
        parts = [
            (CHECK_IN, urgent),
            *((kind, events.take_events(is_sender, now_s)) for kind, events in enumerate(self._unsent)),
            (RELEASE, self.holders.take_releases(is_sender, now_s)),
        ]
        byte_counts = np.zeros(len(is_sender))
        for kind, events in parts:
            if len(events.sensors):
                self._in_flight[kind].add_events(events)
                event_bytes = CHECK_IN_BYTES if kind == CHECK_IN else EVENT_BYTES
                byte_counts += event_bytes * np.bincount(events.gateways, minlength=len(is_sender))
        self._arrival_s[senders] = self._backhaul.send_requests(senders, byte_counts[senders], now_s)
        self._backhaul.report_numbers[senders] += 1
        self.report_at_s[senders[self.join_s[senders] > -np.inf]] = self.join_s[senders] = -np.inf
        # Until the reply says otherwise, a gateway expects the same interval again.
        previous_s = np.maximum(self._planned_s[senders], self._intervals.opened_s)
        self.report_at_s[senders] = now_s + np.maximum(self.report_at_s[senders] - previous_s, 0.0)
        self._expected_report_at_s[senders] = self.report_at_s[senders]
        self.sent_s[senders], self.received_s[senders], self._due_s = now_s, np.inf, None
        self.holders.needs_repair[senders] = False
        self._event_s[senders] = self._urgent_s[senders] = np.inf
        for first_s, queue in ((self._urgent_s, self._urgent), (self._event_s, self._unsent[LOSS])):
            np.minimum.at(first_s, queue.get_events().gateways, queue.get_events().asked_s)

    def collect_reports(self, until_s: float) -> ReportBatch:
        """Return the reports that reach the coordinator by `until_s`."""
        senders = (is_sender := self._arrival_s <= until_s).nonzero()[0]
        arrival_s, self._arrival_s[senders] = self._arrival_s[senders], np.inf
        self._planned_s[senders] = until_s - self._intervals.interval_s
        check_ins, hand_overs, losses, releases = (
            events.take_events(is_sender, np.inf) for events in self._in_flight
        )
        # A sensor that has asked again can have two check-ins in transit, of which the later counts.
        positions = np.full(len(self.gateways), -1, np.int32)
        positions[check_ins.sensors] = np.arange(len(check_ins.sensors), dtype=np.int32)
        check_ins = check_ins.select_rows(positions.compress(positions >= 0).astype(np.int64))
        sensors, gateways, asked_s = check_ins
        rows, recorded = self.reports.build_rows(sensors), self._state.recorded
        recorded["reported_j"][sensors] = self.reports.energy_j[sensors]
        recorded["reported_s"][sensors] = sent_s = self.sent_s[gateways]
        recorded["measured_s"][sensors] = measured_s = self.reports.times.measured_s[sensors]
        rows["gateway"], rows["age_s"], rows["waited_s"] = gateways, sent_s - measured_s, sent_s - asked_s
        send_by_s, poll_s = self.sent_s + self._intervals.interval_s, self.poll_s[sensors]
        reply_s = choose_poll_time(send_by_s, self._backhaul.decision_latency_s, np.maximum(self.sent_s, 0.0))
        rows["poll_after_s"] = np.where(poll_s > reply_s[gateways], poll_s - sent_s, 0.0)
        reports = Reports(
            rows,
            self._world.get_goodput(sensors, self._round_index, asked_s),
            senders,
            np.ones(len(senders), bool),
            self.holders.build_hand_overs(hand_overs.sensors),
            releases.sensors,
            self._backhaul.report_numbers[senders],
        )
        return ReportBatch(reports, check_ins, losses.sensors, arrival_s)

    def _get_due_times(self) -> Floats:
        if self._due_s is None:
            due_s = np.minimum(
                np.maximum(self.report_at_s, self._event_s), np.minimum(self._report_by_s, self._urgent_s)
            )
            due_s[self.holders.needs_repair] = -np.inf
            due_s = np.maximum(
                due_s, np.maximum(self.received_s, self.sent_s + self._intervals.interval_s / 2)
            )
            self._due_s = np.where(self._is_up, due_s, np.inf)
        return self._due_s

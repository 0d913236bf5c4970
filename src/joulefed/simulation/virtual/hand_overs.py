"""The gateways' offers during one round, in virtual time: the array form of gateway/round/hand_over.py."""

from typing import NamedTuple

import numpy as np

from joulefed.gateway.round.core import FETCH_LEAD_S, MAX_UNAFFORDABLE_COUNT
from joulefed.planner.arrays import build_records, find_group_starts, overwrite_records, sort_within_groups
from joulefed.planner.types import HAND_OVER_DTYPE, OFFER_DTYPE, TERMS_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import (
    DURATION_MARGIN,
    IDLE_PRIORITY_SCALE,
    MAX_DOWNLOAD_WAIT_S,
    REQUEST_LEAD_FRACTION,
    REQUEST_LEAD_S,
)
from joulefed.simulation.reporting.statistics import order_integers
from joulefed.simulation.virtual.job_log import Jobs
from joulefed.simulation.virtual.queues import DueQueue, Requests
from joulefed.simulation.virtual.sensors import SensorReports
from joulefed.simulation.world.model import World

MAX_AIRTIME_S = 1e12  # Stands for a missing link.
# Under this row, a gateway behaves as it does without terms.
NO_TERMS = build_records(
    TERMS_DTYPE,
    1,
    **dict.fromkeys(("finish_by_s", "max_airtime_s", "max_price_j", "report_by_s"), np.inf),
    success_rate=1.0,
    report_at_s=-np.inf,
    poll_airtimes_s=np.arange(4),
)


class Offers(NamedTuple):
    """Offers, with the parts of their messages that come from the ledger."""

    rows: Records  # OFFER_DTYPE
    cost_scales: Floats
    boot_counts: Indexes
    pending_j: Floats  # Of the charges that the sensor's report of this round does not settle.
    min_energy_j: Floats


class Bookings(NamedTuple):
    """Jobs that ask for room in the queues of their gateways, sorted by gateway and time."""

    sensors: Indexes
    gateways: Indexes
    asked_s: Floats
    is_offload: Mask
    airtime_s: Floats
    success_rates: Floats
    max_backlog_s: Floats  # Of the channel.
    core_free_by_s: Floats


class BookedQueues:
    """When each gateway expects its channel and cores to be free: the array form of `JobQueues`."""

    def __init__(self, world: World) -> None:
        self._world = world
        columns = world.gateways
        self.uploads, self.lost_uploads = DueQueue(), DueQueue()  # By the time that the gateway knows.
        self._booked_gateways = np.full(len(world.all_sensors), len(columns.ids))  # By sensor.
        self.finish_s = np.full(len(world.all_sensors), np.inf)  # Predicted, of each booked offload.
        self.models = np.zeros(len(world.all_sensors), np.int64)  # By sensor: that of its job or offer.
        self._offload_counts = np.zeros(len(columns.ids), np.int64)
        self._channel_free_s = np.full(len(columns.ids), -np.inf)
        self._core_counts = np.minimum(columns.core_count, world.farms.sensor_count[columns.farm]).clip(1)
        self._first_cores = self._core_counts.cumsum() - self._core_counts
        self._cores_free_s = np.full(self._core_counts.sum(), -np.inf)

    def get_job_cpu_times(self, sensors: Indexes, gateways: Indexes) -> Floats:
        world = self._world
        cpu_s: Floats = world.gateways.job_cpu_s[gateways] * world.job_cpu_scales[self.models[sensors]]
        return cpu_s

    def book_jobs(self, jobs: Bookings) -> Floats:
        """Book the jobs that fit. Return the channel's backlog before each of them, or else infinity."""
        ranks = np.arange(len(jobs.gateways)) - find_group_starts(jobs.gateways)
        order = order_integers(ranks)
        jobs = Bookings._make(column[order] for column in jobs)
        job_cpu_s = self.get_job_cpu_times(jobs.sensors, jobs.gateways)
        cpu_s = jobs.success_rates * job_cpu_s
        capacities = self._world.get_capacity(jobs.gateways, jobs.asked_s)
        capacities[~jobs.is_offload] = len(self._booked_gateways) + 1
        backlogs_s, is_booked, end = np.empty(len(order)), np.empty(len(order), np.bool_), 0
        for count in np.bincount(ranks).tolist():  # Each step has one job of each gateway.
            rows, end = slice(end, end + count), end + count
            gateways, now_s = jobs.gateways[rows], jobs.asked_s[rows]
            offload_counts, channel_free_s = self._offload_counts[gateways], self._channel_free_s[gateways]
            cores = self._first_cores[gateways] + offload_counts % self._core_counts[gateways]
            core_free_s = self._cores_free_s[cores]
            backlogs_s[rows] = backlog_s = np.maximum(channel_free_s, now_s) - now_s
            fits = (backlog_s <= jobs.max_backlog_s[rows]) & (core_free_s <= jobs.core_free_by_s[rows])
            is_booked[rows] = fits = fits & (offload_counts < capacities[rows])
            sent_s, takes_core = now_s + backlog_s + jobs.airtime_s[rows], fits & jobs.is_offload[rows]
            finish_s = np.maximum(sent_s, core_free_s) + job_cpu_s[rows]
            self.finish_s[jobs.sensors[rows][takes_core]] = finish_s[takes_core]
            np.putmask(channel_free_s, fits, sent_s)
            np.putmask(core_free_s, takes_core, np.maximum(sent_s, core_free_s) + cpu_s[rows])
            self._channel_free_s[gateways], self._cores_free_s[cores] = channel_free_s, core_free_s
            self._offload_counts[gateways] = offload_counts + takes_core
        offloads = (is_booked & jobs.is_offload).nonzero()[0]
        self._booked_gateways[jobs.sensors[offloads]] = jobs.gateways[offloads]
        backlogs_s[order] = np.where(is_booked, backlogs_s, np.inf)
        return backlogs_s

    def expect_jobs(self, sensors: Indexes, gateways: Indexes, decided_s: Floats) -> None:
        """Record the offloads of decisions, which are booked only at their polls."""
        self._booked_gateways[sensors] = gateways
        self.finish_s[sensors] = decided_s + self.get_job_cpu_times(sensors, gateways)

    def find_awaited_jobs(self, end_s: Floats) -> tuple[Indexes, Indexes]:
        """Return the booked offloads that should end by `end_s`, and their gateways."""
        sensors = (self.finish_s < np.inf).nonzero()[0]
        gateways = self._booked_gateways[sensors]
        is_awaited = self.finish_s[sensors] <= end_s[gateways]
        return sensors[is_awaited], gateways[is_awaited]

    def record_uploads(self, now_s: float, success_rates: Floats) -> None:
        """Replace the expected CPU time of the offloads whose uploads have ended with the real one."""
        for queue, result in ((self.uploads, 1.0), (self.lost_uploads, 0.0)):
            if queue.next_due_s <= now_s:
                sensors = queue.pop_due(now_s)[0]
                scales = self._world.job_cpu_scales[self.models[sensors]]
                counts = np.bincount(self._booked_gateways[sensors], scales, len(success_rates) + 1)[:-1]
                shifts_s = counts * (result - success_rates) * self._world.gateways.job_cpu_s
                self._cores_free_s += (shifts_s / self._core_counts).repeat(self._core_counts)


class OfferHolders:
    def __init__(self, world: World, round_index: int, reports: SensorReports) -> None:
        self._world = world
        self._round_index = round_index
        self._reports = reports
        self._settings = world.scenario.build_round_settings()
        self._close_at_s = round_index * world.period_s + self._settings.close_after_s
        self.queues = BookedQueues(world)
        self.has_terms = False
        sensor_count, gateway_count = len(world.all_sensors), len(world.gateways.ids)
        # By sensor.
        self._offers = np.zeros(sensor_count, OFFER_DTYPE)
        self.gateways: Indexes = self._offers["holder"]
        self._cost_scales, self._pending_j, self._start_s = np.empty((3, sensor_count))
        self.held_from_s = np.full(sensor_count, np.inf)
        self._released_s = np.full(sensor_count, np.inf)  # Infinite again once the release is reported.
        # By gateway. The terms of the previous replies precede the newest, which hold from `received_s`.
        self._terms = NO_TERMS.repeat(2 * gateway_count)
        self.newest_terms = self._terms[gateway_count:]
        self.received_s = np.zeros(gateway_count)
        self.needs_repair = np.zeros(gateway_count, np.bool_)
        self._unaffordable_counts = np.zeros(gateway_count, np.int64)  # In a row.

    def receive_terms(self, gateways: Indexes, received_s: Floats, terms: Records) -> None:
        """`gateways` receive replies, of which some have a row in `terms` (TERMS_DTYPE)."""
        overwrite_records(self._terms, gateways, self.newest_terms.take(gateways))
        overwrite_records(self.newest_terms, gateways, NO_TERMS)
        overwrite_records(self.newest_terms, terms["gateway"], terms)
        self.received_s[gateways] = received_s
        self.has_terms = self.has_terms or bool((terms["report_by_s"] < np.inf).any())

    def receive_offers(self, offers: Offers) -> None:
        """Hold `offers` from the time that their holders receive their terms."""
        sensors, holders = offers.rows["sensor"].copy(), offers.rows["holder"].copy()
        new = ((self.held_from_s[sensors] == np.inf) | (self.gateways[sensors] != holders)).nonzero()[0]
        overwrite_records(self._offers, sensors, offers.rows)
        self.queues.models[sensors] = offers.rows["model"]
        self.held_from_s[sensors[new]] = self.received_s[holders[new]]
        has_changed = offers.boot_counts != self._reports.boot_count[sensors]
        has_changed |= self._reports.energy_j[sensors] < offers.min_energy_j
        self._pending_j[sensors] = np.where(has_changed, np.inf, offers.pending_j)
        self._cost_scales[sensors], self._released_s[sensors] = offers.cost_scales, np.inf

    def release_offers(self, sensors: Indexes, released_s: Floats) -> None:
        """Have each gateway release, at its `released_s`, the offers that it still holds for `sensors`."""
        sensors = sensors[self.held_from_s[sensors] < np.inf]
        self._released_s[sensors] = np.minimum(self._released_s[sensors], released_s[self.gateways[sensors]])

    def drop_offers(self, sensors: Indexes) -> None:
        """`sensors` have a job, so their offers get no release."""
        self.held_from_s[sensors] = self._released_s[sensors] = np.inf

    def take_releases(self, is_sender: Mask, now_s: float) -> Requests:
        """Remove and return the releases until `now_s` of the gateways in the mask `is_sender`."""
        sensors = (self._released_s <= now_s).nonzero()[0]
        releases = Requests(sensors, self.gateways[sensors], self._released_s[sensors])
        releases = releases.filter_rows(is_sender[releases.gateways])
        self.drop_offers(releases.sensors)
        return releases

    def build_hand_overs(self, sensors: Indexes) -> Records:
        offers = self._offers.take(sensors)
        columns = {name: offers[name] for name in ("sensor", "mode", "gateway", "estimated_j", "model")}
        return build_records(HAND_OVER_DTYPE, len(sensors), wake_at_s=self._start_s[sensors], **columns)

    def get_fetch_times(self) -> Floats:
        """Return, by gateway, when its newest terms have it ask for the round's version."""
        terms = self.newest_terms
        return np.where(terms["report_by_s"] < np.inf, terms["hold_until_s"] - FETCH_LEAD_S, np.inf)

    def find_offered_rows(self, requests: Requests, is_open: Mask) -> Indexes:
        rows = ((self.held_from_s[requests.sensors] <= requests.asked_s) & is_open).nonzero()[0]
        sensors, gateways, asked_s = requests.select_rows(rows)
        offered: Indexes = rows[(self.gateways[sensors] == gateways) & (asked_s < self._released_s[sensors])]
        return offered

    def use_offers(self, requests: Requests) -> tuple[Indexes, Jobs, Floats]:
        """Hand over or release the offers of `requests`. Return the hand-overs' rows, jobs and starts."""
        sensors, gateways, asked_s = requests
        offers, world, terms = self._offers.take(sensors), self._world, self._terms
        is_local, term_rows = offers["mode"] == Mode.LOCAL.value, self._find_term_rows(requests)
        airtime_s = self._compute_airtimes(requests, offers["gateway"], is_local)
        cost_j = self._compute_costs(sensors, airtime_s, is_local) * self._cost_scales[sensors]
        idle_j = world.idle_power_w[sensors] * (asked_s - self._reports.times.measured_s[sensors])
        budget_j = self._reports.energy_j[sensors] - idle_j - self._pending_j[sensors]
        spendable_j = budget_j - self._settings.reserve_j - offers["headroom_j"]
        is_affordable = cost_j <= np.minimum(offers["limit_j"], spendable_j)
        is_cheap = cost_j * offers["priority_scale"] <= terms["max_price_j"][term_rows]

        # The tests of `TimedTerms.admits_job`, solved for the state of the queues.
        core_free_by_s = (
            terms["finish_by_s"][term_rows] - self.queues.get_job_cpu_times(sensors, gateways) * ~is_local
        )
        max_backlog_s = core_free_by_s - asked_s - airtime_s
        max_airtime_s = terms["max_airtime_s"][term_rows] / offers["priority_scale"]
        if len(rows := ((airtime_s > max_airtime_s) & ~is_local).nonzero()[0]):
            fractions = (max_airtime_s[rows] / airtime_s[rows] - IDLE_PRIORITY_SCALE) / (
                1 - IDLE_PRIORITY_SCALE
            )
            max_backlog_s[rows] = np.minimum(max_backlog_s[rows], fractions * REQUEST_LEAD_S)
        if len(rows := is_local.nonzero()[0]):
            max_wait_s, core_free_by_s[rows] = max_backlog_s[rows] - world.train_s[sensors[rows]], np.inf
            max_backlog_s[rows] = np.where(max_wait_s < MAX_DOWNLOAD_WAIT_S, max_wait_s, max_backlog_s[rows])

        order = sort_within_groups(gateways, asked_s)
        self._count_unaffordable_offers(gateways[order], is_affordable[order])
        may_fit = is_affordable & is_cheap & (max_backlog_s >= 0)
        backlog_s = np.where(may_fit, 0.0, np.inf)  # A sibling's queues count as empty.
        order = order[(may_fit & (offers["gateway"] == gateways))[order]]
        columns = (~is_local, airtime_s, terms["success_rate"][term_rows], max_backlog_s, core_free_by_s)
        backlog_s[order] = self.queues.book_jobs(
            Bookings._make(column[order] for column in requests + columns)
        )

        self.held_from_s[sensors], self._released_s[sensors] = np.inf, -np.inf
        rows = (backlog_s < np.inf).nonzero()[0]
        job_columns = (sensors, offers["gateway"], is_local, cost_j, budget_j, offers["model"])
        jobs = Jobs._make(column[rows] for column in job_columns)
        wait_s = np.maximum((1 - REQUEST_LEAD_FRACTION) * backlog_s[rows] - REQUEST_LEAD_S, 0.0)
        self._start_s[jobs.sensors] = start_s = asked_s[rows] + wait_s * ~jobs.is_local
        self._released_s[jobs.sensors], self._offers["estimated_j"][jobs.sensors] = np.inf, jobs.estimated_j
        return rows, jobs, start_s

    def book_decided_jobs(self, requests: Requests, job_gateways: Indexes, is_local: Mask) -> None:
        """Add the jobs that `requests` collect from the coordinator's decisions to the queues."""
        if self.has_terms:
            order = sort_within_groups(requests.gateways, requests.asked_s)
            order = order[(job_gateways == requests.gateways)[order]]
            airtime_s = self._compute_airtimes(requests, job_gateways, is_local)
            rates = self._terms["success_rate"][self._find_term_rows(requests)]
            columns = (
                ~is_local,
                np.minimum(airtime_s, MAX_AIRTIME_S),
                rates,
                *np.full((2, len(rates)), np.inf),
            )
            self.queues.book_jobs(Bookings._make(column[order] for column in requests + columns))

    def correct_queues(self, now_s: float) -> None:
        if self.has_terms:
            self.queues.record_uploads(now_s, self.newest_terms["success_rate"])

    def get_earliest_poll_times(self, requests: Requests) -> Floats:
        """Return the time at which the terms that hold at each of `requests` have the fastest sensor poll."""
        poll_s: Floats = self._terms["poll_at_s"][self._find_term_rows(requests), 0]
        return poll_s

    def choose_first_poll_times(self, requests: Requests) -> Floats:
        """See `TimedTerms.choose_first_poll_time`."""
        airtime_s, rows = self._compute_airtimes(requests, requests.gateways), self._find_term_rows(requests)
        knots_s, times_s = (
            self._terms[name].T.take(rows, axis=1) for name in ("poll_airtimes_s", "poll_at_s")
        )
        fractions = (airtime_s - knots_s[:-1]) / (knots_s[1:] - knots_s[:-1])
        poll_s = sum((times_s[1:] - times_s[:-1]) * fractions.clip(0.0, 1.0), times_s[0])
        train_s = self._world.train_s[requests.sensors]
        slack_s = self._close_at_s - DURATION_MARGIN * train_s - requests.asked_s
        latest_s = np.where(slack_s > 0, requests.asked_s + slack_s / 2, self._close_at_s)
        first_poll_s: Floats = np.minimum(poll_s, latest_s)
        return first_poll_s

    def _find_term_rows(self, requests: Requests) -> Indexes:
        """Return the rows of `_terms` that hold at `requests`."""
        is_newest = requests.asked_s >= self.received_s[requests.gateways]
        return requests.gateways + len(self.received_s) * is_newest

    def _compute_airtimes(
        self, requests: Requests, job_gateways: Indexes, is_local: Mask | None = None
    ) -> Floats:
        """Return the airtime of each job, by the sensor's declarations. By default, all are offloads."""
        world, columns, sensors = self._world, self._world.sensors, requests.sensors
        byte_counts = columns.raw_bytes[sensors]
        if world.scenario.sensor.reading_bytes is not None:
            missing_bytes = np.minimum(self._reports.missing_bytes[sensors], byte_counts)
            byte_counts = np.where(job_gateways == requests.gateways, missing_bytes, byte_counts)
        if is_local is not None:
            byte_counts[is_local] = 2 * columns.slice_bytes[sensors[is_local]]
        goodput_bps = self._reports.get_link_goodput(sensors, job_gateways)
        if world.events.link_scale.change_times_s:
            goodput_bps *= world.events.link_scale.get_values(columns.farm[sensors], requests.asked_s)
        airtime_s: Floats = byte_counts * (8 / (goodput_bps + 1e-30))
        return airtime_s

    def _compute_costs(self, sensors: Indexes, airtime_s: Floats, is_local: Mask) -> Floats:
        columns = self._world.sensors
        cost_j = columns.tx_power_w[sensors] * airtime_s
        if len(local := sensors[is_local]):
            power_w = columns.tx_power_w[local] + columns.rx_power_w[local]
            cost_j[is_local] = columns.train_j[local] + power_w * airtime_s[is_local] / 2
        return cost_j

    def _count_unaffordable_offers(self, gateways: Indexes, is_affordable: Mask) -> None:
        """Extend or end the runs of unaffordable offers. The offers are sorted by gateway and time."""
        if is_affordable.all():
            self._unaffordable_counts[gateways] = 0
            return
        rows, starts = np.arange(len(gateways)), find_group_starts(gateways)
        last_rows = np.maximum.accumulate(np.where(is_affordable, rows, -1))  # Of an affordable offer.
        counts = rows - np.where(
            last_rows < starts, starts - 1 - self._unaffordable_counts[gateways], last_rows
        )
        self._unaffordable_counts[gateways] = counts  # The last write to a gateway wins.
        self.needs_repair[gateways[counts == MAX_UNAFFORDABLE_COUNT]] = True

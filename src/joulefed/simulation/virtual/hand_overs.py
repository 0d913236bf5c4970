"""The gateways' offers during one round, in virtual time: the array form of gateway/round/hand_over.py."""

from typing import NamedTuple

import numpy as np

from joulefed.gateway.round.core import FETCH_LEAD_S, MAX_UNAFFORDABLE_COUNT
from joulefed.planner.arrays import build_records, overwrite_records, rank_within_groups
from joulefed.planner.types import OFFER_DTYPE, TERMS_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode
from joulefed.protocol.sensor_timing import (
    DURATION_MARGIN,
    IDLE_PRIORITY_SCALE,
    MAX_DOWNLOAD_WAIT_S,
    REQUEST_LEAD_FRACTION,
    REQUEST_LEAD_S,
)
from joulefed.simulation.reporting.statistics import order_integers
from joulefed.simulation.virtual.due_queue import DueQueue
from joulefed.simulation.world.model import World


class Offers(NamedTuple):
    """Offers, with the parts of their messages that come from the ledger."""

    rows: Records  # OFFER_DTYPE
    cost_scales: Floats
    boot_counts: Indexes
    pending_j: Floats  # Of the charges that the sensor's report of this round does not settle.


class Requests(NamedTuple):
    """Requests of distinct sensors, each with the gateway that answers it."""

    sensors: Indexes
    gateways: Indexes
    asked_s: Floats

    def select_rows(self, rows: Indexes) -> "Requests":
        return Requests(self.sensors[rows], self.gateways[rows], self.asked_s[rows])


class _Jobs(NamedTuple):
    """Jobs that ask for room in their relays' queues."""

    is_local: Mask
    is_own: Mask  # False for a job at a sibling.
    airtime_s: Floats
    train_s: Floats
    max_airtime_s: Floats
    finish_by_s: Floats  # Minus infinity for a job that is refused anyway.


class OfferHolders:
    """Every state array is indexed by sensor or by gateway."""

    def __init__(self, world: World, round_index: int, reports: Records, measured_s: Floats) -> None:
        """`reports` (REPORT_DTYPE) has the report that each sensor sends in this round."""
        self._world, self._round_index, self._reports, self._measured_s = (
            world,
            round_index,
            reports,
            measured_s,
        )
        sensor_count, gateway_count = len(reports), len(world.gateways.ids)
        self._settings = world.scenario.build_round_settings()
        self._close_at_s = round_index * world.period_s + self._settings.close_after_s
        self.offers = np.zeros(sensor_count, OFFER_DTYPE)
        self._cost_scales, self._pending_j = np.ones(sensor_count), np.zeros(sensor_count)
        self.held_from_s = np.full(sensor_count, np.inf)
        self._cancelled_s = np.full(sensor_count, np.inf)
        self._is_released = np.zeros(sensor_count, bool)  # And not yet reported.
        # The terms of each gateway's previous reply, and then those of the newest, from `_received_s`.
        self._terms = build_no_terms(np.arange(2 * gateway_count))
        self._received_s = np.zeros(gateway_count)
        self.has_terms = False
        self.needs_repair = np.zeros(gateway_count, bool)
        self._unaffordable_counts = np.zeros(gateway_count, np.int64)
        self.uploads, self.lost_uploads = DueQueue(), DueQueue()  # By the time that the gateway knows.
        self._booked_gateways = np.full(sensor_count, -1)
        self._offload_counts = np.zeros(gateway_count, np.int64)
        self._channel_free_s = np.full(gateway_count, -np.inf)
        self._core_counts = np.minimum(
            world.gateways.core_count, world.farms.sensor_count[world.gateways.farm]
        ).clip(1)
        self._first_cores = self._core_counts.cumsum() - self._core_counts
        self._cores_free_s = np.full(self._core_counts.sum(), -np.inf)

    def receive_terms(self, terms: Records, received_s: Floats) -> None:
        gateways, gateway_count = terms["gateway"], len(self._received_s)
        overwrite_records(self._terms, gateways, self._terms.take(gateway_count + gateways))
        overwrite_records(self._terms, gateway_count + gateways, terms)
        self._received_s[gateways] = received_s
        self.has_terms |= bool((terms["report_by_s"] < np.inf).any())

    def receive_offers(self, offers: Offers, cancelled: Indexes) -> None:
        """Hold `offers`, and release `cancelled`, from the time that their holders receive their terms."""
        sensors = offers.rows["sensor"].copy()
        is_replacement = (self.held_from_s[sensors] < np.inf) & (
            self.offers["holder"][sensors] == offers.rows["holder"]
        )
        overwrite_records(self.offers, sensors, offers.rows)
        self.held_from_s[sensors[~is_replacement]] = self._received_s[offers.rows["holder"][~is_replacement]]
        has_rebooted = offers.boot_counts != self._reports["boot_count"][sensors]
        self._cost_scales[sensors] = offers.cost_scales
        self._pending_j[sensors] = np.where(has_rebooted, np.inf, offers.pending_j)
        self._is_released[sensors], self._cancelled_s[sensors] = False, np.inf
        self._cancelled_s[cancelled] = self._received_s[self.offers["holder"][cancelled]]

    def drop_offers(self, sensors: Indexes) -> None:
        """`sensors` have a job, so their offers get no release."""
        self.held_from_s[sensors], self._is_released[sensors] = np.inf, False

    def take_releases(self, is_sender: Mask, now_s: float, has_closed: Mask) -> Indexes:
        """Return the sensors whose offers the reports at `now_s` release. The masks are by gateway."""
        sensors = (self._is_released | (self.held_from_s < np.inf)).nonzero()[0]
        holders = self.offers["holder"][sensors]
        is_released = self._is_released[sensors] | (self._cancelled_s[sensors] <= now_s) | has_closed[holders]
        released: Indexes = sensors[is_released & is_sender[holders]]
        self.drop_offers(released)
        return released

    def get_terms(self, requests: Requests, name: str) -> Floats:
        """Return the field `name` of the terms that hold at each of `requests`."""
        is_newest = requests.asked_s >= self._received_s[requests.gateways]
        values: Floats = self._terms[name].take(requests.gateways + len(self._received_s) * is_newest, axis=0)
        return values

    def get_fetch_times(self) -> Floats:
        """Return, by gateway, when its newest terms have it ask for the round's version."""
        terms = self._terms[len(self._received_s) :]
        return np.where(terms["report_by_s"] < np.inf, terms["hold_until_s"] - FETCH_LEAD_S, np.inf)

    def find_offered_rows(self, requests: Requests) -> Indexes:
        rows = (self.held_from_s[requests.sensors] <= requests.asked_s).nonzero()[0]
        sensors, gateways, asked_s = requests.select_rows(rows)
        offered: Indexes = rows[
            (self.offers["holder"][sensors] == gateways) & (asked_s < self._cancelled_s[sensors])
        ]
        return offered

    def use_offers(self, requests: Requests) -> tuple[Indexes, Records]:
        """Hand over or release the offers of `requests`. Return the rows and OFFER_DTYPE of the hand-overs.

        Their `estimated_j` and `budget_j` are those of the fresh report, and `limit_j` has the start time.
        """
        sensors, gateways, asked_s = requests
        offers, world = self.offers.take(sensors), self._world
        is_local, is_own = offers["mode"] == Mode.LOCAL.value, offers["gateway"] == gateways
        cost_j, airtime_s = self._compute_prices(requests, offers["gateway"], is_local)
        cost_j *= self._cost_scales[sensors]
        idle_j = world.idle_power_w[sensors] * (asked_s - self._measured_s[sensors])
        budget_j = self._reports["energy_j"][sensors] - idle_j - self._pending_j[sensors]
        is_affordable = cost_j <= np.minimum(
            offers["limit_j"], budget_j - self._settings.reserve_j - offers["headroom_j"]
        )
        is_cheap = cost_j * offers["priority_scale"] <= self.get_terms(requests, "max_price_j")
        jobs = _Jobs(
            is_local,
            is_own,
            np.minimum(airtime_s, 1e12),
            world.train_s[sensors],
            np.where(is_local, np.inf, self.get_terms(requests, "max_airtime_s") / offers["priority_scale"]),
            np.where(is_affordable & is_cheap, self.get_terms(requests, "finish_by_s"), -np.inf),
        )
        start_s = self._book_jobs(requests, jobs, is_affordable)
        self.held_from_s[sensors], self._is_released[sensors] = np.inf, start_s == np.inf
        offers["estimated_j"], offers["budget_j"], offers["limit_j"] = cost_j, budget_j, start_s
        rows = (start_s < np.inf).nonzero()[0]
        return rows, offers.take(rows)

    def book_decided_jobs(self, requests: Requests, job_gateways: Indexes, is_local: Mask) -> None:
        """Add the jobs that `requests` collect from the coordinator's decisions to the queues."""
        if self.has_terms:
            airtime_s = np.minimum(self._compute_prices(requests, job_gateways, is_local)[1], 1e12)
            unlimited = np.full(len(airtime_s), np.inf)
            jobs = _Jobs(
                is_local, job_gateways == requests.gateways, airtime_s, airtime_s, unlimited, unlimited
            )
            self._book_jobs(requests, jobs, None)

    def choose_first_poll_times(self, requests: Requests) -> Floats:
        _, airtime_s = self._compute_prices(requests, requests.gateways, np.zeros(1, bool))
        knots_s, times_s = (
            self.get_terms(requests, "poll_airtimes_s").T,
            self.get_terms(requests, "poll_at_s").T,
        )
        poll_s = times_s[0].copy()
        for index in range(1, len(knots_s)):
            fractions = (airtime_s - knots_s[index - 1]) / (knots_s[index] - knots_s[index - 1])
            poll_s += (times_s[index] - times_s[index - 1]) * np.minimum(np.maximum(fractions, 0), 1)
        slack_s = (
            self._close_at_s - DURATION_MARGIN * self._world.train_s[requests.sensors] - requests.asked_s
        )
        first_poll_s: Floats = np.minimum(
            poll_s, np.where(slack_s > 0, requests.asked_s + slack_s / 2, self._close_at_s)
        )
        return first_poll_s

    def correct_queues(self, now_s: float) -> None:
        """Replace the expected CPU time of the offloads whose uploads have ended with the real one."""
        gateway_count = len(self._received_s)
        for queue, result in ((self.uploads, 1.0), (self.lost_uploads, 0.0)):
            if self.has_terms and queue.next_due_s <= now_s:
                counts = np.bincount(
                    self._booked_gateways[queue.pop_due(now_s)[0]] + 1, None, gateway_count + 1
                )[1:]
                shifts_s = (
                    counts
                    * (result - self._terms["success_rate"][gateway_count:])
                    * self._world.gateways.job_cpu_s
                )
                self._cores_free_s += (shifts_s / self._core_counts).repeat(self._core_counts)

    def _compute_prices(
        self, requests: Requests, job_gateways: Indexes, is_local: Mask
    ) -> tuple[Floats, Floats]:
        """Return the energy and the airtime of each job, by the sensor's declarations."""
        world, columns, sensors = self._world, self._world.sensors, requests.sensors
        goodput_bps = world.get_goodput(sensors, self._round_index, requests.asked_s)
        cells = np.arange(len(sensors)) * goodput_bps.shape[1] + world.gateways.slot[job_gateways]
        byte_s = 8 / np.maximum(goodput_bps.take(cells), 1e-30)
        upload_bytes = columns.raw_bytes[sensors]
        if world.scenario.sensor.reading_bytes is not None:
            missing_bytes = np.minimum(self._reports["missing_bytes"][sensors], upload_bytes)
            upload_bytes = np.where(job_gateways == requests.gateways, missing_bytes, upload_bytes)
        airtime_s = upload_bytes * byte_s
        cost_j = columns.tx_power_w[sensors] * airtime_s
        if len(rows := is_local.nonzero()[0]):
            sensors = sensors[rows]
            slice_s = columns.slice_bytes[sensors] * byte_s[rows]
            cost_j[rows] = (
                columns.train_j[sensors]
                + (columns.tx_power_w[sensors] + columns.rx_power_w[sensors]) * slice_s
            )
            airtime_s[rows] = 2 * slice_s
        return cost_j, airtime_s

    def _book_jobs(self, requests: Requests, jobs: _Jobs, is_affordable: Mask | None) -> Floats:
        """Test and book each gateway's jobs in order of request. Return their starts, or infinity."""
        ranks = rank_within_groups(requests.gateways, requests.asked_s)
        order = order_integers(ranks)
        rates, (_, all_gateways, all_asked_s) = (
            self.get_terms(requests, "success_rate")[order],
            requests.select_rows(order),
        )
        jobs, cpu_s = (
            _Jobs._make(column[order] for column in jobs),
            self._world.gateways.job_cpu_s[all_gateways],
        )
        capacities = self._world.get_capacity(all_gateways, all_asked_s)
        is_queued, start_s = jobs.is_own & ~jobs.is_local, np.empty(len(order))
        backlogs_s, is_booked, end = np.empty(len(order)), np.empty(len(order), bool), 0
        has_local_jobs, is_unaffordable = (
            jobs.is_local.any(),
            None if is_affordable is None else ~is_affordable[order],
        )
        for count in np.bincount(ranks).tolist():
            rows, end = slice(end, end + count), end + count
            gateways, now_s, job_counts = (
                all_gateways[rows],
                all_asked_s[rows],
                self._offload_counts[all_gateways[rows]],
            )
            cores = self._first_cores[gateways] + job_counts % self._core_counts[gateways]
            backlogs_s[rows] = backlog_s = (
                np.maximum(self._channel_free_s[gateways] - now_s, 0.0) * jobs.is_own[rows]
            )
            sent_s = now_s + backlog_s + jobs.airtime_s[rows]
            begin_s = np.where(is_queued[rows], np.maximum(sent_s, self._cores_free_s[cores]), sent_s)
            finish_s = begin_s + cpu_s[rows]
            if has_local_jobs:
                unqueued_s = jobs.train_s[rows] - np.maximum(backlog_s - MAX_DOWNLOAD_WAIT_S, 0.0)
                finish_s = np.where(jobs.is_local[rows], sent_s + np.maximum(unqueued_s, 0.0), finish_s)
            weights = np.interp(backlog_s, (0.0, REQUEST_LEAD_S), (IDLE_PRIORITY_SCALE, 1.0))
            fits = (finish_s <= jobs.finish_by_s[rows]) & (
                jobs.airtime_s[rows] * weights <= jobs.max_airtime_s[rows]
            )
            fits &= (job_counts < capacities[rows]) | ~is_queued[rows]
            is_booked[rows], booked, queued = (
                fits,
                fits & jobs.is_own[rows],
                (fits & is_queued[rows]).nonzero(),
            )
            self._channel_free_s[gateways[booked]] = sent_s[booked]
            self._cores_free_s[cores[queued]] = (begin_s + rates[rows] * cpu_s[rows])[queued]
            self._offload_counts[gateways[queued]] += 1
            if is_unaffordable is not None:
                self._unaffordable_counts[gateways] = counts = (
                    self._unaffordable_counts[gateways] + 1
                ) * is_unaffordable[rows]
                self.needs_repair[gateways[counts == MAX_UNAFFORDABLE_COUNT]] = True
        indexes = order[is_booked & is_queued]
        self._booked_gateways[requests.sensors[indexes]] = requests.gateways[indexes]
        waits_s = np.maximum((1 - REQUEST_LEAD_FRACTION) * backlogs_s - REQUEST_LEAD_S, 0.0) * ~jobs.is_local
        start_s[order] = np.where(is_booked, all_asked_s + waits_s, np.inf)
        return start_s


def build_no_terms(gateways: Indexes) -> Records:
    """Return the TERMS_DTYPE rows under which `gateways` behave as they do without terms."""
    return build_records(
        TERMS_DTYPE,
        len(gateways),
        gateway=gateways,
        **dict.fromkeys(("finish_by_s", "max_airtime_s", "max_price_j", "report_by_s"), np.inf),
        success_rate=1.0,
        report_at_s=-np.inf,
        poll_airtimes_s=np.arange(4),
    )

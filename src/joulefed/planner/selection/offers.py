"""Offers: jobs that are committed before their sensors ask for them.

A sensor may turn out absent, poorer or on a worse link, so the offers exceed the need. They cover every
sensor that the forecast would choose, and as *spares* those just behind. The terms (terms.py) then select
among them at the gateway. Each reply renews a gateway's offers: it keeps those that still qualify, cancels
the others, and fills the free slots.
"""

import numpy as np

from joulefed.planner.arrays import build_records, concatenate_records, match_keys
from joulefed.planner.ledger.costs import compute_costs
from joulefed.planner.ledger.guard import MAX_LIMIT_RATIO
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.admission import Admission
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.options import Options, select_slots
from joulefed.planner.selection.siblings import find_unsafe_holders
from joulefed.planner.types import OFFER_DTYPE, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode

SPARE_SIGMA_COUNT = 1.0  # An offload is also a spare if its link must fade up by this many deviations.
HEADROOM_FRACTION = 0.7  # While drains recur, a job needs this part of the spare energy that was priced.
MAX_UNCOVERED_LOCAL_FRACTION = 0.05  # Of all jobs. A local job must start at the check-in to finish in time.
MIN_COVERED_FRACTION = 0.6  # Offers that cover less of a gateway's jobs would only block its slots.
LOCAL, OFFLOAD = Mode.LOCAL.value, Mode.OFFLOAD.value


class OfferPlanner:
    """Renews offers by one forecast. It sifts all candidates once, so a reply prices only a few."""

    def __init__(self, forecast: Forecast) -> None:
        state, ledger, candidates = forecast.state, forecast.state.ledger, forecast.tally.candidates
        options, times, limit_at_s = forecast.options, forecast.times, forecast.target.limit_at_s
        self._forecast, self._state, self._ledger = forecast, state, ledger
        self._discount = np.exp(-SPARE_SIGMA_COUNT * state.statistics.fading_sigma)
        gateways, prices = options.select_home(options.gateways), options.select_home(options.offload_prices)
        # A holder does not know a sibling's queues, so it could not turn down a spare for those.
        is_own = gateways == ledger.reports.relay.take(options.sensors)
        is_in_time = times.offload_at_s <= np.where(is_own, forecast.spare_limit_at_s, limit_at_s)
        max_airtime_s = forecast.ranking.find_max_airtimes(is_in_time).take(gateways)
        max_prices, is_missing = forecast.max_prices.take(gateways), np.ones(len(prices), bool)
        is_missing[: candidates.arrived_count] = False
        discounts = np.where(is_missing & is_own, self._discount, 1.0)
        now_s = max(forecast.tally.now_s, state.opened_at_s)
        slack_s = (limit_at_s - np.where(is_missing, now_s, candidates.ready_at_s)).clip(0)
        # The terms cannot express a schedule, so a farm that follows one gets no offers.
        slack_s *= (candidates.probabilities > 0) & ~forecast.is_farm_scheduled.take(options.farms)
        airtime_s = options.select_home(options.offload_airtime_s) * options.priority_scales * discounts
        can_offload = (airtime_s < max_airtime_s) & (prices * discounts <= max_prices) & (slack_s > 0)
        is_local_cheap = options.local_prices <= max_prices
        can_train = is_local_cheap & (
            options.local_airtime_s + options.train_s + options.local_delay_s < slack_s
        )
        rows = (can_offload | can_train)[: candidates.known_count].nonzero()[0]
        self._qualified = sensors = options.sensors[rows]
        self.is_unsafe_holder = find_unsafe_holders(forecast, sensors)  # By gateway.
        # By mode and sensor: the expected cost of a job that qualifies for an offer.
        self._costs_j = np.full((len(Mode), state.sensors.row_count), np.inf, np.float32)
        self._costs_j[OFFLOAD][sensors] = np.where(
            can_offload, options.select_home(options.offload_j), np.inf
        )[rows]
        self._costs_j[LOCAL][sensors] = np.where(can_train, options.local_j, np.inf)[rows]

        # The jobs that the forecast expects from missing sensors.
        is_local, can_train = times.offload_at_s > limit_at_s, times.local_at_s <= limit_at_s
        is_expected = is_missing & np.where(is_local, can_train & is_local_cheap, prices <= max_prices)
        rows = is_expected[: candidates.known_count].nonzero()[0]
        self._expected, self._counts = options.sensors[rows], candidates.probabilities[rows]
        self._is_local, self._can_train = is_local[rows], can_train[rows]
        self.lacks_offers = np.zeros(ledger.gateways.row_count, bool)  # By gateway, at the last renewal.

    def renew_offers(
        self, admission: Admission, holders: Indexes, held: Indexes, reported: Indexes
    ) -> tuple[Records, Indexes]:
        """Return the new or changed offers (OFFER_DTYPE) of `holders`, and which of the `held` to cancel."""
        jobs, reports = self._ledger.jobs, self._ledger.reports
        costs_j = self._costs_j[jobs.mode[held], held.clip(0, self._costs_j.shape[1] - 1)]
        is_kept = (costs_j < np.inf) & (jobs.holder[held] == reports.relay[held])
        is_holder = np.bincount(holders, minlength=len(self.lacks_offers)) > 0
        is_candidate = np.zeros(jobs.row_count, bool)
        is_candidate[self._qualified] = is_holder.take(reports.relay.take(self._qualified))
        if self._forecast.tally.now_s != admission.now_s:  # The forecast has not seen these reports.
            is_candidate[reported] = is_holder[reports.relay[reported]]
        # Only a release frees the slot of an offload, so no other offer replaces it before that.
        is_candidate[held] &= ~is_kept & (jobs.mode[held] == LOCAL)
        sensors = (is_candidate & (jobs.phase <= JobPhase.OFFERED.value)).nonzero()[0]
        # Before a poll at the coordinator's time, the gateway resends the check-in and gets a decision.
        poll_at_s, second_at_s = reports.poll_at_s[sensors], self._state.sensors.second_poll_at_s[sensors]
        sensors = sensors[(poll_at_s > admission.now_s) & (poll_at_s != second_at_s)]
        # A sensor that is asking may have got a job in this plan, so its offer is not renewed.
        is_repriced = jobs.limit_j[held] < costs_j
        if self._forecast.tally.demand:
            is_repriced |= jobs.model[held] != self._state.sensors.model[held]
        is_repriced &= is_kept & (reports.poll_at_s[held] > admission.now_s)
        offers = self._build_offers(admission, sensors, held[is_repriced])

        modes = np.zeros_like(jobs.mode)
        modes[held], modes[offers["sensor"]] = jobs.mode[held] * is_kept, offers["mode"]
        self._check_coverage(admission, is_holder, modes)
        return offers.compress(modes[offers["sensor"]] != 0), held[modes[held] == 0]

    def _check_coverage(self, admission: Admission, is_holder: Mask, modes: Indexes) -> None:
        """Set `lacks_offers` from each sensor's offered mode, and clear the `modes` that only block slots."""
        ledger, target, offered = self._ledger, self._forecast.target, modes.take(self._expected)
        relays, is_covered = ledger.reports.relay.take(self._expected), offered == OFFLOAD
        is_covered |= (offered == LOCAL) & self._can_train
        surpluses = np.bincount(relays, self._counts * (is_covered - MIN_COVERED_FRACTION), len(is_holder))
        free_counts = np.minimum(
            admission.farm_allowances[ledger.gateways.farm], admission.queues.free_slot_counts
        )
        if (is_blocked := is_holder & (free_counts < 1) & (surpluses < -0.1)).any():
            is_missing = self._state.arrivals.table.wake_s == np.inf
            modes[is_missing & is_blocked[ledger.reports.relay] & (modes == OFFLOAD)] = 0
        local_count = self._counts[self._is_local & ~is_covered & is_holder[relays]].sum()
        job_count = (target.quota + target.committed_count) * self._state.contacts.compute_active_fraction(
            is_holder
        )
        self.lacks_offers = is_blocked | (local_count > MAX_UNCOVERED_LOCAL_FRACTION * job_count)

    def _build_offers(self, admission: Admission, candidates: Indexes, repriced: Indexes) -> Records:
        """Return offers for the `candidates` that get one, and the offers of `repriced` with new limits."""
        forecast, state, ledger, now_s = self._forecast, self._state, self._ledger, admission.now_s
        if not len(sensors := np.append(candidates, repriced)):
            return np.empty(0, OFFER_DTYPE)
        # The promise holds for the recorded report, whatever the prediction says.
        recorded = ledger.get_balances(sensors, now_s)
        costs = compute_costs(ledger, recorded, state.find_heard_gateways())
        is_missing, budget_j = state.arrivals.table.wake_s[sensors] == np.inf, recorded.budget_j.copy()
        state.predictor.predict_balances(recorded, is_missing.nonzero()[0], now_s)
        options, spendable_j = Options(state, recorded, now_s), budget_j - state.reserve_j
        offload_j = np.maximum(options.offload_j, costs.offload_j)
        local_j = np.maximum(
            options.local_j, select_slots(costs.local_j, ledger.gateways.slot[options.local_gateways])
        )

        affordable = options.restrict_options(offload_j <= spendable_j[:, None], local_j <= spendable_j)
        is_own = options.gateways == recorded.relays[:, None]
        discounts = np.where(is_missing[:, None] & is_own, self._discount, 1.0)
        affordable.offload_prices = options.offload_prices * discounts
        limits_s = np.where(is_own, forecast.spare_limit_at_s, forecast.target.limit_at_s)
        ready_at_s = np.where(is_missing, max(now_s, state.opened_at_s), ledger.reports.poll_at_s[sensors])
        choice, _ = forecast.choose_jobs(affordable, ready_at_s, discounts, limits_s)
        quotas = np.where(options.is_last_resort | (np.arange(len(sensors)) >= len(candidates)), 0.0, np.inf)
        quotas[forecast.is_farm_scheduled[options.farms]] = 0.0
        # The gateway's real queues will test the time, so only slots and the farms' limits count here.
        admission.fill_quota(choice, np.inf, quotas)

        jobs = concatenate_records((admission.jobs, ledger.get_jobs(repriced)))
        rows, slots = match_keys(jobs["sensor"], sensors)[1], ledger.gateways.slot[jobs["gateway"]]
        estimated_j, expected_j, prices, airtime_s = (
            np.where(
                jobs["mode"] == Mode.LOCAL.value, local[rows], offload.take(rows * offload.shape[1] + slots)
            )
            for local, offload in (
                (local_j, offload_j),
                (options.local_j, options.offload_j),
                (options.local_prices, options.offload_prices),
                (affordable.local_airtime_s, affordable.offload_airtime_s),
            )
        )
        has_moved = (jobs["mode"] == LOCAL) & (jobs["gateway"] != options.local_gateways[rows])
        headroom_j = HEADROOM_FRACTION * (options.budget_j[rows] - state.reserve_j - expected_j)
        return build_records(
            OFFER_DTYPE,
            len(jobs),
            **{name: jobs[name] for name in ("sensor", "mode", "gateway")},
            holder=recorded.relays[rows],
            estimated_j=estimated_j,
            limit_j=np.minimum(MAX_LIMIT_RATIO * estimated_j, spendable_j[rows]),
            budget_j=budget_j[rows],
            priority_scale=(prices + 1e-12) / (expected_j + 1e-12).clip(0, 1e30),
            headroom_j=np.minimum(headroom_j, state.safe_headroom_j),
        ).compress((airtime_s < np.inf) & ~has_moved)

"""Offers, and the terms by which a gateway hands them over.

An offer is a job that is committed before its sensor asks for it. The sensor may turn out absent, poorer or
on a worse link, so the offers exceed the need: they cover every sensor that the forecast would choose, and
those just behind. The terms then select among them at the gateway, by the same three tests as the forecast's:
the price, the airtime and the target. They also say when the other sensors poll, and when the gateway
reports.

Offers cannot cover a sensor whose recorded budget is too low, or more sensors than there are slots. The more
of a gateway's expected jobs are uncovered, the sooner its sensors poll and it reports. In the extreme, it
relays every check-in at once.
"""

import numpy as np

from joulefed.planner.arrays import build_records, concatenate_records, match_keys
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.estimates.round_state import RoundState
from joulefed.planner.ledger.costs import compute_costs
from joulefed.planner.ledger.guard import MAX_LIMIT_RATIO
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.admission import Admission
from joulefed.planner.selection.candidates import gather_candidates
from joulefed.planner.selection.forecast import Forecast
from joulefed.planner.selection.options import ROUNDING_MARGIN_J, Availability
from joulefed.planner.types import OFFER_DTYPE, TERMS_DTYPE, Floats, Indexes, Mask, Records
from joulefed.protocol.outcomes import Mode

# An offload is offered as a spare if it ranks within this time, plus this fraction of the round, past the
# target, or if its link would have to fade up by this many standard deviations.
SPARE_S, SPARE_FRACTION, SPARE_SIGMA_COUNT = 2.0, 0.08, 0.5
# A job cannot be undone, so an offload that ranks within this fraction of its slack before the target waits
# until the target is better known.
DEFERRAL_FRACTION = 0.2
DEFERRAL_LEAD_S = 5.0
TERMS_DEFERRAL = 0.5
MIN_LIMIT_RATIO = 1.3  # An offer is replaced once its limit is less than this multiple of the expected cost.
HEADROOM_FRACTION = (
    0.7  # While drains recur, a job needs this part of the spare energy that its price assumed.
)
MIN_COVERED_FRACTION = 0.6  # Offers that cover less of a gateway's jobs would only block its slots.
MAX_UNCOVERED_LOCAL_FRACTION = 0.05  # Of the quota. A local job must start at the check-in to finish in time.
# Polls precede the last useful start by this multiple of the uncovered work, plus a fraction of the time
# left: the first for a sensor that the forecast would choose, and the second for the last spare.
UNCOVERED_WORK_FACTOR, POLL_LEAD_FRACTIONS = 2.0, (0.2, 0.05)
LATE_POLL_FRACTION = 0.25  # Of the round: the other sensors poll within this time after the target.
SPARE_PRICE_RATIO = 1.25


def compute_deferred_limits(forecast: Forecast, offload_s: Floats, now_s: float) -> Floats:
    """Return the time by which an offload of `offload_s`, without queueing, must rank to start at `now_s`."""
    limit_at_s = forecast.target.limit_at_s
    return limit_at_s - DEFERRAL_FRACTION * np.maximum(limit_at_s - now_s - DEFERRAL_LEAD_S - offload_s, 0.0)


class OfferBuilder:
    """The offers and terms in the replies to `holders`."""

    def __init__(
        self, state: RoundState, progress: Progress, forecast: Forecast, holders: Indexes, now_s: float
    ) -> None:
        self._state, self._progress, self._forecast = state, progress, forecast
        self._holders, self._now_s, self._start_at_s = holders, now_s, max(now_s, state.spec.opened_at_s)
        self._is_holder = np.zeros(state.ledger.gateways.row_count + 1, bool)  # The last is for gateway -1.
        self._is_holder[holders] = True
        target, supply, times = forecast.target, forecast.supply, forecast.ranking.finish_times
        spare_s = SPARE_S + SPARE_FRACTION * state.get_elapsed_time(target.limit_at_s)
        self._spare_limit_at_s = min(target.limit_at_s + spare_s, state.limit_at_s)
        # The jobs that the forecast expects from the holders' missing sensors.
        rows = (supply.is_missing & (np.minimum(*times) <= target.limit_at_s)).nonzero()[0]
        is_local, sensors = times.offload_at_s[rows] > target.limit_at_s, supply.sensors[rows]
        prices = np.where(is_local, supply.local_prices[rows], supply.offload_prices[rows])
        is_expected = self._is_holder[state.ledger.reports.relay[sensors]]
        is_expected &= prices <= forecast.max_prices[state.ledger.sensors.farm[sensors]]
        is_expected &= state.arrivals.table.wake_s[sensors] == np.inf
        self._expected_rows, self._is_expected_local = rows[is_expected], is_local[is_expected]
        self._is_covered: Mask = np.zeros(len(self._expected_rows), bool)
        self._lacks_slots: Mask = np.zeros(state.ledger.gateways.row_count, bool)

    def find_held_offers(self) -> Indexes:
        jobs = self._state.ledger.jobs
        sensors = (jobs.phase == JobPhase.OFFERED.value).nonzero()[0]
        held: Indexes = sensors[self._is_holder[jobs.holder[sensors]]]
        return held

    def build_offers(
        self, availability: Availability, admission: Admission, reported: Indexes, answered: Indexes
    ) -> tuple[Records, Indexes]:
        """Return the new offers, and the sensors whose offers to cancel.

        `reported` has the sensors of the reports, of which `answered` get their jobs in a decision.
        """
        state, forecast, ledger, now_s = self._state, self._forecast, self._state.ledger, self._now_s
        held, is_candidate = self.find_held_offers(), np.zeros(ledger.sensors.row_count, bool)
        sensors = np.concatenate((self._find_promising_sensors(), reported))
        is_candidate[sensors[self._is_holder[ledger.reports.relay[sensors]]]] = True
        is_candidate[answered] = False
        # Before a poll at the coordinator's time, the gateway sends the check-in again and gets a decision.
        is_candidate &= ledger.reports.poll_at_s != state.sensors.second_poll_at_s
        is_candidate &= ledger.reports.poll_at_s > now_s
        options, arrived_count = gather_candidates(state, is_candidate, availability, now_s)
        sensors, ready_at_s = options.sensors, np.full(len(options.sensors), self._start_at_s)
        ready_at_s[:arrived_count] = ledger.reports.poll_at_s[sensors[:arrived_count]]

        discounts = np.ones((len(sensors), 1))
        discounts[arrived_count:] = np.exp(-SPARE_SIGMA_COUNT * state.statistics.fading_sigma)
        verdict = forecast.judge_options(
            options._replace(offload_prices=options.offload_prices * discounts), ready_at_s, discounts
        )
        # The promise holds for the recorded report, whatever the prediction says.
        recorded = ledger.get_balances(sensors, now_s)
        costs = compute_costs(ledger, recorded, ledger.gateways.contact_at_s >= state.started_at_s)
        spendable_j = recorded.budget_j - (state.spec.settings.reserve_j + ROUNDING_MARGIN_J)
        offload_j, local_j = (
            np.maximum(options.offload_j, costs.offload_j),
            np.maximum(options.local_j[:, None], costs.local_j),
        )
        local_slots, all_rows = ledger.gateways.slot[options.local_gateways], np.arange(len(sensors))
        verdict.is_offload_cheap[:] &= offload_j <= spendable_j[:, None]
        verdict.is_local_cheap[:] &= local_j[all_rows, local_slots] <= spendable_j
        # A holder does not know a sibling's queues, so it could not turn down a spare for those.
        is_own = options.gateways == recorded.relays[:, None]
        choice = forecast.choose_jobs(
            options, verdict, np.where(is_own, self._spare_limit_at_s, forecast.target.limit_at_s)
        )

        rows = (ledger.jobs.phase[sensors] == JobPhase.OFFERED.value).nonzero()[0]
        old = ledger.get_jobs(sensors[rows])
        is_kept = np.where(
            old["mode"] == Mode.LOCAL.value,
            choice.prefers_local[rows] & (choice.options.local_airtime_s[rows] < np.inf),
            choice.options.offload_airtime_s[rows, ledger.gateways.slot[old["gateway"]]] < np.inf,
        ) & (ledger.jobs.holder[sensors[rows]] == recorded.relays[rows])
        is_kept &= (old["mode"] == Mode.LOCAL.value) | ~choice.prefers_local[rows]
        quotas = np.full(len(sensors), np.inf)
        quotas[rows[is_kept]] = 0.0
        # The gateway's real queues will test the time, so only slots and the farms' limits count here.
        offering = Admission(admission.queues.copy(), ledger.sensors.farm, admission.farm_allowances, now_s)
        offering.fill_quota(choice, np.inf, quotas)
        jobs = concatenate_records((old.compress(is_kept), offering.get_jobs()))
        is_new = np.arange(len(jobs)) >= np.count_nonzero(is_kept)
        self._lacks_slots = offering.queues.free_slot_counts == 0
        is_exhausted = self._lacks_slots | (offering.farm_allowances < 1)[ledger.gateways.farm]
        is_useful = self._find_useful_offers(jobs, is_exhausted)
        jobs, is_new = jobs.compress(is_useful), is_new[is_useful]

        rows, slots = match_keys(jobs["sensor"], sensors)[1], ledger.gateways.slot[jobs["gateway"]]
        is_local = jobs["mode"] == Mode.LOCAL.value
        estimated_j = np.where(is_local, local_j[rows, slots], offload_j[rows, slots])
        expected_j = np.where(is_local, options.local_j[rows], options.offload_j[rows, slots])
        prices = np.where(is_local, options.local_prices[rows], options.offload_prices[rows, slots])
        spare_j = options.budget_j[rows] - state.spec.settings.reserve_j - expected_j
        offers = build_records(
            OFFER_DTYPE,
            len(jobs),
            **{name: jobs[name] for name in ("sensor", "mode", "gateway")},
            holder=recorded.relays[rows],
            estimated_j=estimated_j,
            limit_j=np.minimum(MAX_LIMIT_RATIO * estimated_j, spendable_j[rows]),
            budget_j=recorded.budget_j[rows],
            priority_scale=(prices + 1e-12) / (expected_j + 1e-12),
            headroom_j=np.minimum(HEADROOM_FRACTION * spare_j, state.safe_headroom_j),
        )
        old_limit_j = ledger.jobs.limit_j[offers["sensor"]]
        is_new |= MIN_LIMIT_RATIO * old_limit_j < np.minimum(
            MIN_LIMIT_RATIO**2 * expected_j, offers["limit_j"]
        )
        is_new |= (old_limit_j < expected_j) & (rows < arrived_count)
        is_candidate[:], is_candidate[offers["sensor"]] = False, True
        return offers.compress(is_new), held[~is_candidate[held]]

    def build_terms(self, next_report_at_s: float, is_relaying: bool, cancelled: Indexes) -> Records:
        """`is_relaying` has every sensor poll at once. Otherwise they follow from what the offers cover."""
        state, forecast, start_at_s = self._state, self._forecast, self._start_at_s
        table, target, pool = state.ledger.gateways, forecast.target, forecast.pool
        latency_s, rows = self._progress.queues.latency_s, self._expected_rows[~self._is_covered]
        counts, is_local = forecast.supply.probabilities[rows], self._is_expected_local[~self._is_covered]
        is_relaying |= forecast.is_reachable and float(counts @ is_local) > MAX_UNCOVERED_LOCAL_FRACTION * (
            target.quota + forecast.committed_count
        )
        rows, counts = rows[~is_local], counts[~is_local]
        service_s = np.maximum(
            pool.offload_airtime_s[rows], (table.job_cpu_s / table.core_count)[pool.gateways[rows]]
        )
        relays = state.ledger.reports.relay[forecast.supply.sensors[rows]]
        uncovered_s = np.bincount(relays, counts * service_s, table.row_count)

        max_prices, (chosen_airtime_s, spare_airtime_s) = (
            forecast.max_prices[table.farm],
            self._find_poll_airtimes(),
        )
        offload_s = forecast.ranking.offload_tail_s + chosen_airtime_s
        slack_s = np.maximum(target.earliest_end_at_s - offload_s - latency_s - start_at_s, 0.0)
        first_poll_s = np.maximum(
            (1 - POLL_LEAD_FRACTIONS[0]) * slack_s - UNCOVERED_WORK_FACTOR * uncovered_s, 0.0
        )
        last_poll_s = (1 - POLL_LEAD_FRACTIONS[1]) * slack_s
        end_at_s = max(target.end_at_s, start_at_s)
        late_s = end_at_s + state.compute_min_interval(end_at_s) - start_at_s
        polls_s: list[Floats | float] = [
            first_poll_s,
            last_poll_s,
            late_s,
            late_s + LATE_POLL_FRACTION * state.get_elapsed_time(end_at_s),
        ]
        # The report must bring the offers for the first polls.
        due_at_s = state.round_to_steps(start_at_s + first_poll_s + UNCOVERED_WORK_FACTOR / 2 * uncovered_s)
        report_at_s = np.where(uncovered_s > 0, np.minimum(due_at_s, next_report_at_s), next_report_at_s)
        window_s = state.spec.opened_at_s + state.arrivals.window_s - start_at_s
        if not forecast.is_reachable or (forecast.is_limited_by_farms and window_s > 0):
            # The quorum, or the farms' limits, can change once every sensor has woken.
            polls_s = [
                np.minimum(poll_s, window_s) if forecast.is_reachable else window_s for poll_s in polls_s
            ]
        if is_relaying:
            polls_s, report_at_s[:] = [0.0] * len(polls_s), start_at_s
        # Only a release frees the slot of a cancelled offer.
        gateways = state.ledger.jobs.holder[cancelled]
        is_blocked = self._lacks_slots & (np.bincount(gateways, minlength=table.row_count) > BLOCKED_COUNT)
        report_at_s[is_blocked] = np.minimum(
            report_at_s[is_blocked], state.round_to_steps(np.array(start_at_s + state.step_s))
        )

        has_missing = (
            np.bincount(
                pool.gateways, forecast.supply.probabilities * forecast.supply.is_missing, table.row_count
            )
            >= 1
        )
        limits_s = compute_deferred_limits(forecast, offload_s, next_report_at_s)
        limits_s = target.limit_at_s + TERMS_DEFERRAL * (limits_s - target.limit_at_s)
        max_airtime_s = forecast.ranking.find_max_airtimes(
            pool, np.where(has_missing, limits_s, self._spare_limit_at_s)
        )
        airtimes_s = [
            chosen_airtime_s,
            spare_airtime_s + 1e-6,
            1.001 * spare_airtime_s + 2e-6,
            3 * spare_airtime_s + 1,
        ]
        terms = build_records(
            TERMS_DTYPE,
            table.row_count,
            gateway=np.arange(table.row_count),
            finish_by_s=target.limit_at_s - latency_s,
            max_airtime_s=max_airtime_s,
            max_price_j=max_prices,
            success_rate=self._progress.offload_rate,
            report_at_s=report_at_s,
            report_by_s=next_report_at_s,
            poll_airtimes_s=np.column_stack(airtimes_s),
            poll_at_s=start_at_s
            + np.column_stack([np.broadcast_to(poll_s, table.row_count) for poll_s in polls_s]),
        )
        return terms.take(self._holders)

    def _find_promising_sensors(self) -> Indexes:
        """Return the ranked sensors that could qualify for an offer. Most are far from it."""
        forecast, pool, state = self._forecast, self._forecast.pool, self._state
        limits_s = np.full(state.ledger.gateways.row_count, self._spare_limit_at_s)
        max_airtime_s = forecast.ranking.find_max_airtimes(pool, limits_s)
        if state.ledger.farms.gateways.shape[1] > 1:  # Repair may move a sensor to a sibling.
            siblings = state.ledger.farms.gateways[state.ledger.gateways.farm]
            max_airtime_s = np.where(siblings >= 0, max_airtime_s[siblings], 0.0).max(axis=1)
        max_airtime_s *= np.exp(SPARE_SIGMA_COUNT * state.statistics.fading_sigma)
        is_promising = pool.offload_airtime_s * pool.priority_scales < max_airtime_s[pool.gateways]
        is_promising |= (
            forecast.ranking.finish_times.local_at_s <= forecast.target.limit_at_s + state.arrivals.window_s
        )
        sensors: Indexes = forecast.supply.sensors[is_promising.nonzero()]
        return sensors

    def _find_useful_offers(self, jobs: Records, is_exhausted: Mask) -> Mask:
        """Note which expected jobs `jobs` cover, and return false for those that only block a slot."""
        ledger, supply, rows = self._state.ledger, self._forecast.supply, self._expected_rows
        modes = np.zeros(ledger.sensors.row_count, np.int8)
        modes[jobs["sensor"]] = jobs["mode"]
        modes, relays = modes[supply.sensors[rows]], ledger.reports.relay[supply.sensors[rows]]
        can_train = self._forecast.ranking.finish_times.local_at_s[rows] <= self._forecast.target.limit_at_s
        is_covered = np.where(modes == Mode.LOCAL.value, can_train, modes == Mode.OFFLOAD.value)
        counts = np.bincount(
            relays, supply.probabilities[rows] * (is_covered - MIN_COVERED_FRACTION), len(is_exhausted)
        )
        is_blocked = is_exhausted & (counts < -1)
        self._is_covered = is_covered & ~(is_blocked[relays] & (modes == Mode.OFFLOAD.value))
        is_missing = self._state.arrivals.table.wake_s[jobs["sensor"]] == np.inf
        is_useless: Mask = is_blocked[ledger.reports.relay[jobs["sensor"]]] & is_missing
        is_useful: Mask = ~(is_useless & (jobs["mode"] == Mode.OFFLOAD.value))
        return is_useful

    def _find_poll_airtimes(self) -> list[Floats]:
        """Return, by gateway, the longest upload that the forecast would choose, and that of a spare."""
        forecast, pool, airtimes_s = self._forecast, self._forecast.pool, []
        farms, offload_at_s = self._state.ledger.gateways.farm, forecast.ranking.finish_times.offload_at_s
        rows = ((offload_at_s <= self._spare_limit_at_s) & (pool.priority_scales > 0.5)).nonzero()[0]
        ratios = forecast.supply.offload_prices[rows] / (
            forecast.max_prices[farms[pool.gateways[rows]]] + 1e-12
        )
        for is_counted in (
            (ratios <= 1) & (offload_at_s[rows] <= forecast.target.limit_at_s),
            ratios <= SPARE_PRICE_RATIO,
        ):
            airtimes_s.append(np.zeros(len(farms)))
            np.maximum.at(
                airtimes_s[-1],
                pool.gateways[rows[is_counted]],
                1.001 * pool.offload_airtime_s[rows[is_counted]],
            )
        return airtimes_s


BLOCKED_COUNT = 2

"""The forecast of a round: which jobs, by when and up to which price, give the quorum soonest.

It ranks every candidate of the partition, finds the target time, and then the lowest price at which enough
candidates finish by it. That takes a pass over all sensors, so it is repeated only about six times in a
round. In between, `choose_jobs` decides on any sensor from the stored ranking.
"""

import copy
import math
import weakref
from functools import cached_property

import numpy as np

from joulefed.planner.arrays import find_row_minimums, rank_within_groups
from joulefed.planner.estimates.history import DEFAULT_ATTENDANCE
from joulefed.planner.selection.admission import Choice
from joulefed.planner.selection.allocation import Allocation
from joulefed.planner.selection.job_models import restrict_modes
from joulefed.planner.selection.options import Options
from joulefed.planner.selection.ranking import COUNT_TOLERANCE, FinishTimes, Ranking, compute_tolerance
from joulefed.planner.selection.tally import Tally
from joulefed.planner.selection.target import Target, TimeGrid
from joulefed.planner.types import Floats, Indexes, Mask

MAX_RANKING_COUNT = 4  # The ranking depends on the target, and the target on the ranking.
# While energy is short, a failed round spends what the next one needs. A sensor that has yet to check in then
# counts this much towards reaching the quorum.
SCARCE_PREDICTION_WEIGHT = 0.6
# An offload is a spare if it ranks within this time, plus this fraction of the round, past the target.
SPARE_S, SPARE_FRACTION = 2.0, 0.08
MAX_HARMLESS_AIRTIME_S = 8.0  # Of both transfers of a local job. The cores' backlog covers either.
MAX_TARGET_FRACTION = 0.5  # Of the time left. With a later target, the number of jobs precedes their speed.


class Forecast:
    def __init__(self, tally: Tally, previous: Target | None) -> None:
        state, progress, candidates, now_s = tally.state, tally.progress, tally.candidates, tally.now_s
        # The snapshot owns this forecast. A cycle would keep their arrays until a rare garbage collection.
        self.tally: Tally = weakref.proxy(tally)
        self.state, options, weights = state, candidates.options, candidates.probabilities
        grid, queues = TimeGrid(state.opened_at_s, state.limit_at_s), progress.queues.copy(state.slot_counts)
        committed = tally.accepted_count + grid.accumulate_curve(progress.finish_at_s, progress.yields, now_s)
        variance = grid.accumulate_curve(progress.finish_at_s, progress.variances, now_s)
        self._allowances = tally.compute_farm_allowances()
        has_terms = state.contacts.table.report_by_s < np.inf
        start_at_s = np.where(has_terms, progress.heard_at_s, max(now_s, state.opened_at_s))

        end_at_s = min(state.opened_at_s + (state.statistics.close_delay_s or math.inf), state.limit_at_s)
        if previous:
            # A late target confirms itself if sleeping sensors take the last slots, so try an earlier one.
            end_at_s = (
                (2 * now_s + previous.earliest_end_at_s) / 3 if tally.has_window_ended else previous.end_at_s
            )

        self._allocation: Allocation | None = None

        def rank_candidates(end_at_s: float) -> float:
            """Set the ranking and the target. Return the first time at which a farm's limit binds."""
            options = self._exclude_blocking_jobs(candidates.options)
            for _ in range(MAX_RANKING_COUNT):
                self.ranking = Ranking(queues, start_at_s, end_at_s, progress.offload_rate)
                self.times = times = self.ranking.estimate_finish_times(
                    options, options.home_slots, candidates.ready_at_s, options.priority_scales, weights
                )
                finish_at_s = np.minimum(*times)
                excess = self._find_excess_rows(options.farms, finish_at_s, weights)
                excess_at_s, finish_at_s[excess] = finish_at_s[excess].min(initial=np.inf), np.inf
                yields = weights * progress.estimate_yields(np.less(*times))
                curve = committed + grid.accumulate_curve(finish_at_s, yields, now_s)
                self.target = target = Target(tally, grid, curve, committed, variance)
                if tally.demand:
                    self._allocation = Allocation(tally, tally.demand, times, excess, grid, target)
                    self._allocation.postpone_target(target)
                if abs(target.end_at_s - end_at_s) <= compute_tolerance(
                    state.get_elapsed_time(target.end_at_s)
                ):
                    break
                end_at_s = target.end_at_s
            return float(excess_at_s)

        self._max_local_airtime_s = self._limit_local_airtimes()
        excess_at_s = rank_candidates(end_at_s)
        if self.target.limit_at_s >= grid.times_s[-1] and self._exclude_blocking_jobs(options) is not options:
            self._max_local_airtime_s[:] = np.inf  # The quorum needs those jobs.
            excess_at_s = rank_candidates(end_at_s)
        target, times = self.target, self.times
        spare_s = SPARE_S + SPARE_FRACTION * state.get_elapsed_time(target.limit_at_s)
        self.spare_limit_at_s = min(target.limit_at_s + spare_s, state.limit_at_s)
        self.is_limited_by_farms = bool(excess_at_s <= target.limit_at_s)
        self.lossless_count = self._count_lossless_updates()
        self.options = options  # Without those that the allocation to models rules out.
        if tally.demand and self._allocation:
            self.times, farm_prices = self._allocation.allocate_candidates(target)
            self.options = options.restrict_options(
                (self.times.offload_at_s == times.offload_at_s)[:, None],
                self.times.local_at_s == times.local_at_s,
            )
            self._allocation = None
        else:
            farm_prices = self._find_max_prices(times, target.end_at_s)
        self.max_prices = farm_prices[state.ledger.gateways.farm]  # By gateway.
        power_w = state.ledger.sensors.tx_power_w.take(options.sensors)
        # A copy that stands for an unknown sensor is no reason to turn a real one away.
        if 0 < candidates.known_count == len(power_w) and np.ptp(power_w) and not tally.demand:
            self._exclude_expensive_radios(power_w)
        peers = [(peer.reachable_count, peer.lossless_count) for peer in tally.current_peers]
        # The quorum counts as reachable while a part of the fleet is unknown.
        self.is_reachable = (
            (tally.expects_unknown_sensors and not tally.is_energy_scarce)
            or (state.contacts.is_recovering(now_s) and len(progress.gateways) > 0)
            or len(peers) < len(tally.peers)
            or tally.is_quorum_reachable(self.lossless_count, peers)
        )

    @cached_property
    def is_farm_scheduled(self) -> Mask:
        """By farm: whether its jobs follow the schedule, because the fastest ones may not fill the quorum."""
        tally, state = self.tally, self.state
        now_s = max(tally.now_s, state.opened_at_s)
        is_scheduled = np.zeros(state.ledger.farms.row_count, bool)
        # A late target means nothing while a part of the fleet is unknown.
        curve_count = sum(bool(peer.supply_curve) or not peer.farm_count for peer in tally.current_peers)
        is_known = tally.has_window_ended or (
            curve_count == len(tally.peers) and not tally.expects_unknown_sensors
        )
        if is_known and self.target.limit_at_s > now_s + MAX_TARGET_FRACTION * (state.limit_at_s - now_s):
            is_scheduled |= tally.get_expected_schedule().is_contended
        if tally.may_need_last_resorts():  # Those that have yet to wake may need the slots.
            missing = state.arrivals.find_missing_sensors()
            is_scheduled[state.ledger.sensors.farm[missing[state.ledger.find_last_resorts(missing)]]] = True
        return is_scheduled

    def choose_jobs(
        self,
        options: Options,
        ready_at_s: Floats | float,
        discounts: Floats,
        offload_limit_at_s: Floats | float,
    ) -> tuple[Choice, FinishTimes]:
        """Return the options that are cheap and in time, and when each would finish behind better sensors.

        An offload ranks as if its airtime were multiplied by `discounts`. It and the offloads' times have a
        column per slot. An option above the price is needed only after the target, so it finishes no sooner.
        """
        target, scales = self.target, options.priority_scales
        options = self._exclude_blocking_jobs(options)
        if self.tally.demand:
            options = restrict_modes(self.tally.demand, options, excludes_surplus=True)
        ranked = [
            self.ranking.estimate_finish_times(options, slot, ready_at_s, scales * column)
            for slot, column in enumerate(discounts.T)
        ]
        local_at_s, offload_at_s = np.array(ranked).transpose(1, 2, 0)
        local_at_s, max_prices = find_row_minimums(local_at_s), self.max_prices[options.local_gateways]
        is_local_cheap = options.local_prices <= max_prices
        is_cheap = options.offload_prices <= max_prices[:, None]
        can_offload = is_cheap & (offload_at_s <= offload_limit_at_s)
        can_train = is_local_cheap & (local_at_s <= target.limit_at_s)
        times = FinishTimes(
            np.where(can_train, local_at_s, np.inf),
            find_row_minimums(np.where(can_offload, offload_at_s, np.inf)),
        )
        prices = find_row_minimums(np.where(can_offload, options.offload_prices, np.inf))
        prefers_local = times.choose_modes(options.local_prices < prices, target.earliest_end_at_s)
        prices = np.where(prefers_local, options.local_prices, prices)
        lateness_s = np.minimum(*times) - target.end_at_s
        priorities = np.where(lateness_s <= 0, -1 / (prices + 1e-9), lateness_s)
        choice = Choice(options.restrict_options(can_offload, can_train), priorities, prefers_local)
        # A local job does not move to a gateway that may be down, merely to finish sooner.
        is_allowed = self.state.find_heard_gateways()[options.gateways]
        is_allowed |= options.gateways == options.local_gateways[:, None]
        choice.options.local_slot_airtime_s = np.where(is_allowed, options.local_slot_airtime_s, np.inf)
        local_at_s = np.maximum(local_at_s, target.end_at_s * ~is_local_cheap)
        return choice, FinishTimes(local_at_s, np.maximum(offload_at_s, target.end_at_s * ~is_cheap))

    def _limit_local_airtimes(self) -> Floats:
        """Return, by gateway, the airtime past which a local job would cost more offloads than it replaces.

        The ranking lets short uploads go first, but a transfer that has begun blocks those that come later.
        """
        table, candidates = self.state.ledger.gateways, self.tally.candidates
        options = candidates.options
        is_short = options.select_home(options.offload_airtime_s) < options.local_airtime_s / 2
        gateways = options.select_home(options.gateways).clip(0)
        counts = np.bincount(gateways, candidates.probabilities * is_short, table.row_count)
        has_offloads = np.minimum(counts, self.state.slot_counts) > 1
        limits_s = np.maximum(self.state.job_cpu_s / table.core_count, MAX_HARMLESS_AIRTIME_S)
        return np.where(has_offloads, limits_s, np.inf)

    def _exclude_blocking_jobs(self, options: Options) -> Options:
        limits_s = self._max_local_airtime_s[options.local_gateways]
        is_blocking = (options.local_airtime_s > limits_s) & (options.local_airtime_s < np.inf)
        return options.restrict_options(np.array(True), ~is_blocking) if is_blocking.any() else options

    def _exclude_expensive_radios(self, power_w: Floats) -> None:
        """Lower `max_prices` to those of a ranking by energy, and take the dearer jobs out of the queues.

        The stored ranking stays one by airtime, since the terms and the gateways' channels follow that.
        """
        candidates, target, farms = self.tally.candidates, self.target, self.state.ledger.gateways.farm
        options = self._exclude_blocking_jobs(candidates.options)
        ready_at_s, weights = candidates.ready_at_s, candidates.probabilities
        ranking, limit_at_s = copy.copy(self.ranking), target.limit_at_s
        times = ranking.prefer_cheap_radios(options, self.times, power_w, ready_at_s, weights, limit_at_s)
        max_prices = np.minimum(self._find_max_prices(times, limit_at_s)[farms], self.max_prices)
        prices = np.array((options.local_prices, options.select_home(options.offload_prices)))
        is_cheap = prices <= max_prices[options.select_home(options.gateways)]
        cheap_weights = weights * is_cheap.any(axis=0)
        times = ranking.estimate_finish_times(
            options, options.home_slots, ready_at_s, options.priority_scales, cheap_weights
        )
        cheap_times = FinishTimes(*np.where(is_cheap, times, np.inf))
        if (
            self._count_timely_updates(cheap_times) > self._count_timely_updates(self.times) - COUNT_TOLERANCE
        ).all():
            self.ranking, self.times, self.max_prices = ranking, times, max_prices

    def _count_timely_updates(self, times: FinishTimes) -> Floats:
        """Return the candidates' expected updates, up to the quota, by the target's end and by its limit."""
        target = self.target
        yields = self.tally.candidates.probabilities * self.tally.progress.estimate_yields(np.less(*times))
        counts: Floats = yields @ (np.minimum(*times)[:, None] <= (target.end_at_s, target.limit_at_s))
        return np.minimum(counts, target.quota)

    def _find_max_prices(self, times: FinishTimes, end_at_s: float) -> Floats:
        """Return, by farm, the lowest price up to which the timely candidates fill the quota or its limit."""
        tally, target, options = self.tally, self.target, self.tally.candidates.options
        rows = (np.minimum(*times) <= end_at_s).nonzero()[0]
        local_prices, prices = options.local_prices[rows], options.select_home(options.offload_prices)[rows]
        times = FinishTimes(times.local_at_s[rows], times.offload_at_s[rows])
        is_local = times.choose_modes(local_prices < prices, target.earliest_end_at_s)
        prices, weights = np.where(is_local, local_prices, prices), tally.candidates.probabilities[rows]
        yields = weights * tally.progress.estimate_yields(is_local)
        max_prices = np.full(len(self._allowances) + 1, np.inf)  # The last is for undeclared gateways.
        if self.is_limited_by_farms:
            excess = self._find_excess_rows(farms := options.farms[rows], prices, weights)
            np.minimum.at(max_prices, farms[excess], np.nextafter(prices[excess], 0))
            yields[excess] = 0.0
        # Too low a price is corrected at the polls, and too high a price spends energy. So while that is
        # scarce, the price starts a margin below the quorum, and rises with the check-ins.
        quota = target.quota - tally.is_energy_scarce * 2 * tally.missing_fraction * target.margin_count
        if len(rows) and yields.sum() > quota:
            order = prices.argsort()
            index = min(int(yields[order].cumsum().searchsorted(quota)), len(rows) - 1)
            np.minimum(max_prices, prices[order[index]] * (1 + 1e-5), out=max_prices)
        return max_prices

    def _count_lossless_updates(self) -> int:
        """Count the jobs that are not lost, and the candidates that could finish by the close."""
        tally, state, candidates = self.tally, self.state, self.tally.candidates
        weights = np.minimum(candidates.probabilities / DEFAULT_ATTENDANCE, 1.0)  # So 100% is reachable.
        options = candidates.options
        weights *= candidates.ready_at_s + options.duration_s <= state.limit_at_s
        # The schedule lacks the copies that stand for unknown sensors.
        job_counts, copies = tally.get_expected_schedule().job_counts, slice(candidates.known_count, None)
        weights[copies] *= np.minimum(*self.times)[copies] <= state.limit_at_s
        job_counts = job_counts + np.bincount(options.farms[copies], weights[copies], len(job_counts))
        job_counts = np.minimum(job_counts, np.bincount(options.farms, weights, len(job_counts)))
        count: float = tally.live_job_count + job_counts.sum()
        if tally.is_energy_scarce and self.target.end_at_s + state.arrivals.window_s < state.limit_at_s:
            predicted_count = candidates.probabilities[candidates.arrived_count :].sum()
            count = min(count, tally.lossless_count + int(SCARCE_PREDICTION_WEIGHT * predicted_count))
        return math.ceil(count - 1e-6) + tally.last_resort_count

    def _find_excess_rows(self, farms: Indexes, priorities: Floats, probabilities: Floats) -> Indexes:
        """Return the candidates beyond their farms' allowances: those with the highest `priorities`."""
        allowances = self._allowances
        if not (is_full := np.bincount(farms, minlength=len(allowances)) > allowances).any():
            return farms[:0]
        rows = (is_full[farms] & (probabilities > 0)).nonzero()[0]
        farms = farms[rows]
        attendance = (np.bincount(farms, probabilities[rows]) / np.bincount(farms).clip(1)).round(1)
        ranks = rank_within_groups(farms, priorities[rows])
        return rows.compress(ranks * attendance[farms] >= allowances[farms])

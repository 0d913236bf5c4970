"""The forecast of a round: which jobs, by when and up to which price, give the quorum soonest.

It ranks every candidate of the partition, finds the target time, and then the lowest price at which enough
candidates finish by it. That takes a pass over all sensors, so it is repeated only about ten times in a
round. In between, `judge_options` decides on any sensor from the stored ranking.
"""

import math
from typing import NamedTuple

import numpy as np

from joulefed.planner.arrays import find_row_minimums, rank_within_groups
from joulefed.planner.estimates.arrivals import DEFAULT_ATTENDANCE
from joulefed.planner.estimates.progress import Progress
from joulefed.planner.ledger.tables import JobPhase
from joulefed.planner.selection.admission import Choice
from joulefed.planner.selection.candidates import Candidates, predict_polls, sample_unknown_sensors
from joulefed.planner.selection.options import Availability, Options
from joulefed.planner.selection.ranking import (
    FinishTimes,
    Pool,
    Ranking,
    build_pool,
    choose_modes,
    compute_tolerance,
)
from joulefed.planner.selection.tally import Tally
from joulefed.planner.selection.target import Curves, TimeGrid, accumulate_curve, encode_curve, find_target
from joulefed.planner.types import Floats, Indexes, Mask

MAX_RANKING_COUNT = 4  # The ranking depends on the target, and the target on the ranking.
MIN_PROBABILITY = 0.05  # A sensor that is less likely to check in is left out.
# While energy is short or drains recur, a round may outlast the wake window by this fraction of it, or by
# this multiple of a job if that is less. It then chooses among all sensors.
SAVING_WINDOW_FRACTION, SAVING_JOB_COUNT = 0.5, 3.5
# While energy is short, a failed round spends what the next one needs. A sensor that has yet to check in then
# counts this much towards reaching the quorum.
SCARCE_PREDICTION_WEIGHT = 0.6
# A job cannot be undone, so an offload that ranks within this fraction of its slack before the target waits
# until the target is better known.
DEFERRAL_FRACTION, DEFERRAL_LEAD_S = 0.2, 5.0
# An offload is a spare if it ranks within this time, plus this fraction of the round, past the target.
SPARE_S, SPARE_FRACTION = 2.0, 0.08


class Supply(NamedTuple):
    """The ranked candidates. Copies that stand for unknown sensors come last."""

    sensors: Indexes
    probabilities: Floats  # Of a request before the round closes.
    is_missing: Mask
    local_prices: Floats
    offload_prices: Floats


class Verdict(NamedTuple):
    """When each option would finish behind all better sensors, and whether it is within the price."""

    local_at_s: Floats
    offload_at_s: Floats  # (n, slot_count)
    is_local_cheap: Mask
    is_offload_cheap: Mask  # (n, slot_count)


class Forecast:
    def __init__(
        self,
        tally: Tally,
        progress: Progress,
        availability: Availability,
        candidates: Candidates,
        previous_end_at_s: float | None,
    ) -> None:
        state, now_s, opened_at_s = tally.state, tally.now_s, tally.state.spec.opened_at_s
        self.state, self.progress, self._tally = state, progress, tally
        pool, supply = _gather_supply(tally, progress, availability, candidates)
        grid, queues = TimeGrid(opened_at_s, state.limit_at_s), progress.queues.copy()
        queues.free_slot_counts = availability.slot_counts
        indexes, yields = grid.find_indexes(progress.finish_at_s, now_s), progress.estimate_job_yields()
        committed = tally.accepted_count + accumulate_curve(indexes, yields)
        variance = accumulate_curve(indexes, yields * (1 - progress.probabilities))
        farms, allowances = state.ledger.gateways.farm[pool.gateways], tally.compute_farm_allowances()
        loss_rate = 1 - min(progress.offload_rate, progress.local_rate)
        start_at_s = np.where(
            state.contacts.table.report_by_s < np.inf, progress.heard_at_s, max(now_s, opened_at_s)
        )

        end_at_s = opened_at_s + (state.statistics.close_delay_s or math.inf)
        end_at_s = min(previous_end_at_s or end_at_s, state.limit_at_s)
        for _ in range(MAX_RANKING_COUNT):
            ranking = Ranking(pool, supply.probabilities, queues, start_at_s, end_at_s, progress.offload_rate)
            finish_at_s = np.minimum(*ranking.finish_times)
            excess = _find_excess_rows(farms, finish_at_s, supply.probabilities, allowances)
            excess_at_s, finish_at_s[excess] = finish_at_s[excess].min(initial=np.inf), np.inf
            yields = supply.probabilities * progress.estimate_yields(np.less(*ranking.finish_times))
            curve = committed + accumulate_curve(grid.find_indexes(finish_at_s, now_s), yields)
            target = find_target(
                tally, grid, Curves(committed, curve, variance), loss_rate, self._get_min_delay()
            )
            if abs(target.end_at_s - end_at_s) <= compute_tolerance(target.end_at_s - opened_at_s):
                break
            end_at_s = target.end_at_s
        self.pool, self.supply, self.ranking, self.target = pool, supply, ranking, target
        self.encoded_curve = (
            encode_curve(curve, target.grid_index) if curve[-1] or state.arrivals.arrived_count else b""
        )
        spare_s = SPARE_S + SPARE_FRACTION * state.get_elapsed_time(target.limit_at_s)
        self.spare_limit_at_s = min(target.limit_at_s + spare_s, state.limit_at_s)
        self.committed_count = float(committed[target.grid_index])
        self.variance = max(float(variance[target.grid_index]), 0.0)
        self.is_limited_by_farms = bool(excess_at_s <= target.limit_at_s)
        self.max_prices = self._find_max_prices(farms, allowances)  # By farm.
        self.lossless_count = self._count_lossless_updates(availability)
        self.is_reachable = self._is_quorum_reachable()

    def judge_options(
        self, options: Options, ready_at_s: Floats | float, discounts: Floats | float
    ) -> Verdict:
        """Rank each offload as if its airtime were multiplied by `discounts`."""
        shape, pool = options.gateways.shape, build_pool(options, ready_at_s)
        pool = Pool._make(column.repeat(shape[1]) for column in pool)._replace(
            gateways=np.maximum(options.gateways.ravel(), 0),
            offload_airtime_s=options.offload_airtime_s.ravel(),
            priority_scales=np.broadcast_to(options.priority_scales[:, None] * discounts, shape).ravel(),
        )
        local_at_s, offload_at_s = self.ranking.estimate_finish_times(pool)
        max_prices = self.max_prices[self.state.ledger.sensors.farm[options.sensors]]
        return Verdict(
            find_row_minimums(local_at_s.reshape(shape)),
            offload_at_s.reshape(shape),
            options.local_prices <= max_prices,
            options.offload_prices <= max_prices[:, None],
        )

    def choose_jobs(self, options: Options, verdict: Verdict, offload_limit_at_s: Floats) -> Choice:
        """Return the options that `verdict` finds cheap and in time, the cheapest first."""
        target = self.target
        can_offload = verdict.is_offload_cheap & (verdict.offload_at_s <= offload_limit_at_s)
        can_train = verdict.is_local_cheap & (verdict.local_at_s <= target.limit_at_s)
        times = FinishTimes(
            np.where(can_train, verdict.local_at_s, np.inf),
            find_row_minimums(np.where(can_offload, verdict.offload_at_s, np.inf)),
        )
        prices = find_row_minimums(np.where(can_offload, options.offload_prices, np.inf))
        prefers_local = choose_modes(times, options.local_prices < prices, target.earliest_end_at_s)
        prices, finish_at_s = np.where(prefers_local, options.local_prices, prices), np.minimum(*times)
        priorities = np.where(
            finish_at_s <= target.end_at_s, -1 / (prices + 1e-9), finish_at_s - target.end_at_s
        )
        return Choice(options.restrict_options(can_offload, can_train), priorities, prefers_local)

    def compute_deferred_limits(self, offload_s: Floats, now_s: float) -> Floats:
        """Return the time by which an offload of `offload_s`, without queueing, must rank to start now."""
        limit_at_s = self.target.limit_at_s
        return limit_at_s - DEFERRAL_FRACTION * np.maximum(
            limit_at_s - now_s - DEFERRAL_LEAD_S - offload_s, 0.0
        )

    def _get_min_delay(self) -> float:
        state, queues = self.state, self.progress.queues
        if not (self._tally.is_energy_scarce or state.has_drains):
            return 0.0
        window_s, job_s = state.arrivals.window_s, float((queues.job_cpu_s + queues.latency_s).mean())
        return window_s + min(SAVING_WINDOW_FRACTION * window_s, SAVING_JOB_COUNT * job_s)

    def _find_max_prices(self, farms: Indexes, allowances: Floats) -> Floats:
        """Return, by farm, the lowest price up to which the timely candidates fill the quota or its limit."""
        tally, target, supply, times = self._tally, self.target, self.supply, self.ranking.finish_times
        rows = (np.minimum(*times) <= target.end_at_s).nonzero()[0]
        farms, local_prices, prices = farms[rows], supply.local_prices[rows], supply.offload_prices[rows]
        times = FinishTimes(times.local_at_s[rows], times.offload_at_s[rows])
        is_local = choose_modes(times, local_prices < prices, target.earliest_end_at_s)
        np.copyto(prices, local_prices, where=is_local)
        yields = supply.probabilities[rows] * self.progress.estimate_yields(is_local)
        max_prices = np.full(len(allowances), np.inf)
        if self.is_limited_by_farms:
            excess = _find_excess_rows(farms, prices, supply.probabilities[rows], allowances)
            np.minimum.at(max_prices, farms[excess], np.nextafter(prices[excess], 0))
            yields[excess] = 0.0
        # Too low a price is corrected at the polls, and too high a price spends energy. So while that is
        # scarce, the price starts a margin below the quorum, and rises with the check-ins.
        missing_fraction = tally.missing_count / max(tally.state.arrivals.known_count, 1)
        quota = target.quota - tally.is_energy_scarce * 2 * missing_fraction * target.margin_count
        if len(rows) and yields.sum() > quota:
            order = prices.argsort()
            index = min(int(yields[order].cumsum().searchsorted(quota)), len(rows) - 1)
            np.minimum(max_prices, prices[order[index]] * (1 + 1e-5), out=max_prices)
        return max_prices

    def _count_lossless_updates(self, availability: Availability) -> int:
        """Count the jobs, and the candidates that finish by the close or could move to a sibling."""
        tally, state, supply = self._tally, self.state, self.supply
        count: float = np.count_nonzero(
            self.progress.phases != JobPhase.LOST.value
        ) + self.ranking.count_jobs(
            self.pool,
            np.minimum(supply.probabilities / DEFAULT_ATTENDANCE[0], 1.0),  # Or no fleet could reach 100%.
            state.ledger.gateways.farm,
            availability.is_live,
            state.limit_at_s,
        )
        if tally.is_energy_scarce and self.target.end_at_s + state.arrivals.window_s < state.limit_at_s:
            predicted_count = (supply.probabilities * supply.is_missing).sum()
            count = min(count, tally.lossless_count + int(SCARCE_PREDICTION_WEIGHT * predicted_count))
        return math.ceil(count - 1e-6) + tally.last_resort_count

    def _is_quorum_reachable(self) -> bool:
        """The quorum counts as reachable while a part of the fleet is unknown."""
        tally = self._tally
        peer_counts = [(peer.reachable_count, peer.lossless_count) for peer in tally.current_peers]
        return (
            (tally.expects_unknown_sensors and not tally.is_energy_scarce)
            or (tally.state.contacts.is_recovering(tally.now_s) and len(self.progress.phases) > 0)
            or len(peer_counts) < len(tally.peers)
            or tally.is_quorum_reachable(self.lossless_count, peer_counts)
        )


def _gather_supply(
    tally: Tally, progress: Progress, availability: Availability, candidates: Candidates
) -> tuple[Pool, Supply]:
    state, now_s, opened_at_s = tally.state, tally.now_s, tally.state.spec.opened_at_s
    options, relays = candidates.options, state.ledger.reports.relay
    arrived, missing = np.split(options.sensors, [candidates.arrived_count])
    poll_at_s = predict_polls(state, arrived, progress.heard_at_s, now_s)
    probabilities, wake_s = state.arrivals.predict_check_ins(
        missing, relays, progress.heard_at_s - opened_at_s
    )
    probabilities = (
        np.append(np.where(poll_at_s < state.limit_at_s, 1.0, 0.0), probabilities) * ~options.is_last_resort
    )
    parts = [(options, np.concatenate((poll_at_s, opened_at_s + wake_s)), probabilities, len(arrived))]
    if sample := sample_unknown_sensors(state, progress, availability, tally.peers, now_s):
        parts.append((*sample, np.where(sample[0].is_last_resort, 0.0, 1.0), 0))
    columns = []
    for options, ready_at_s, probabilities, arrived_count in parts:
        rows = (
            options.is_feasible & progress.is_live[options.local_gateways] & (probabilities > MIN_PROBABILITY)
        ).nonzero()[0]
        supply = Supply(
            options.sensors,
            probabilities,
            np.arange(len(probabilities)) >= arrived_count,
            options.local_prices,
            options.select_home(options.offload_prices),
        )
        columns.append([column[rows] for column in (*build_pool(options, ready_at_s), *supply)])
    joined = list(map(np.concatenate, zip(*columns, strict=True))) if sample else columns[0]
    return Pool._make(joined[: len(Pool._fields)]), Supply._make(joined[len(Pool._fields) :])


def _find_excess_rows(
    farms: Indexes, priorities: Floats, probabilities: Floats, allowances: Floats
) -> Indexes:
    """Return the candidates beyond their farms' `allowances`: those with the highest `priorities`."""
    counts = np.bincount(farms, minlength=len(allowances))
    if not (counts > allowances).any():
        return farms[:0]
    rows = (counts > allowances)[farms].nonzero()[0]
    attendance = (np.bincount(farms, probabilities, len(counts)) / np.maximum(counts, 1)).round(1)
    farms = farms[rows]
    excess: Indexes = rows[
        rank_within_groups(farms, priorities[rows]) * attendance[farms] >= allowances[farms]
    ]
    return excess

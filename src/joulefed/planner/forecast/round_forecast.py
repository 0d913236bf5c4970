"""The forecast of a round: which jobs, by when and up to which price, give the quorum soonest."""

import math
from typing import NamedTuple

import numpy as np

from joulefed.planner.forecast.candidates import Candidates, PricedPool
from joulefed.planner.forecast.curve import TimeGrid, accumulate_curve, encode_curve
from joulefed.planner.forecast.progress import Progress, estimate_progress
from joulefed.planner.forecast.target import Curves, Target, assumes_peers, find_target
from joulefed.planner.greedy import Ranking, choose_modes, compute_tolerance
from joulefed.planner.schedule import JobPhase
from joulefed.planner.standby import compute_min_interval
from joulefed.planner.tally import Tally
from joulefed.planner.types import Floats

# A forecast serves for this fraction of the elapsed time, or of the time until the target if that is less.
REFRESH_FRACTION = 0.5
# While energy is short, a failed round spends what the next one needs. A sensor that has yet to check in then
# counts this much towards reaching the quorum.
SCARCE_PREDICTION_WEIGHT = 0.6
MAX_RANKING_COUNT = 4  # The ranking depends on the target, and the target on the ranking.


class RoundForecast(NamedTuple):
    progress: Progress
    ranking: Ranking
    curves: Curves
    encoded_curve: bytes
    target: Target
    max_price: float  # The jobs up to this price are enough.
    lossless_count: int  # Updates by the deadline if no further job is lost.
    is_reachable: bool
    created_at_s: float
    expires_at_s: float
    conditions: tuple[int, ...]

    def is_current(self, tally: Tally) -> bool:
        is_recent = abs(tally.batch.now_s - self.created_at_s) < self.expires_at_s - self.created_at_s
        return is_recent and self.conditions == _get_conditions(tally)


def compute_round_forecast(
    tally: Tally, grid: TimeGrid, candidates: Candidates, batch_values: Floats, previous: RoundForecast | None
) -> RoundForecast:
    state, batch, now_s = tally.state, tally.batch, tally.batch.now_s
    statistics, opened_at_s = state.statistics, state.spec.opened_at_s
    progress, priced = estimate_progress(tally), candidates.build_pool(tally, batch_values)
    committed = _build_committed_curves(tally, grid, progress)
    end_at_s = min(opened_at_s + (statistics.close_delay_s or math.inf), state.limit_at_s)
    if previous:
        end_at_s = previous.target.end_at_s
    for _ in range(MAX_RANKING_COUNT):
        ranking = Ranking(priced.pool, progress.schedule.queues, now_s, end_at_s, progress.offload_rate)
        finish_at_s = np.minimum(*ranking.finish_times)
        yields = _estimate_yields(tally, progress, priced, ranking, finish_at_s)
        indexes = grid.find_indexes(finish_at_s)
        added = accumulate_curve(indexes, yields)
        loss_rate = 1 - min(progress.offload_rate, progress.local_rate)
        curves = Curves(
            committed.committed, committed.expected_updates + added, committed.variance + loss_rate * added
        )
        target = find_target(tally, grid, curves, state.is_energy_scarce or candidates.has_drains)
        if abs(target.end_at_s - end_at_s) <= compute_tolerance(target.end_at_s - opened_at_s):
            break
        end_at_s = target.end_at_s

    lossless_count = int(np.count_nonzero(state.jobs.status != JobPhase.LOST.value))
    lossless_count += ranking.count_jobs(priced.pool, state.limit_at_s)
    if state.is_energy_scarce and target.end_at_s + batch.arrivals.window_s < state.limit_at_s:
        airtime_s = np.minimum(priced.pool.offload_airtime_s, priced.pool.local_airtime_s)
        predicted_count = np.count_nonzero(airtime_s[len(tally.waiting.sensors) :] < np.inf)
        lossless_count = min(
            lossless_count, tally.lossless_count + int(SCARCE_PREDICTION_WEIGHT * predicted_count)
        )
    is_uncertain = batch.expects_unknown_sensors and not state.is_energy_scarce
    is_uncertain |= batch.stalls.is_recovering(now_s) and state.jobs.row_count > 0
    peer_counts = [(peer.reachable_count, peer.lossless_count) for peer in tally.current_peers]
    is_reachable = is_uncertain or len(peer_counts) < len(tally.peers)
    is_reachable = is_reachable or tally.is_quorum_reachable(lossless_count, peer_counts)
    interval_s = REFRESH_FRACTION * min(target.end_at_s - now_s, state.get_elapsed_time(now_s))
    interval_s = max(interval_s * (batch.evidence_at_s == now_s), compute_min_interval(state, now_s))
    return RoundForecast(
        progress,
        ranking,
        curves,
        encode_curve(curves.expected_updates, target.grid_index),
        target,
        _find_max_price(progress, priced, ranking, yields * (finish_at_s <= target.end_at_s), target),
        lossless_count,
        is_reachable,
        now_s,
        now_s + interval_s,
        _get_conditions(tally),
    )


def _get_conditions(tally: Tally) -> tuple[int, ...]:
    """Return values whose change outdates a forecast, among them the magnitude of the number of check-ins."""
    batch = tally.batch
    return (
        batch.has_window_ended,
        tally.state.fleet.gateway_revision,
        (batch.arrivals.arrived_count.bit_length() + 2) // 3,
        assumes_peers(tally),
    )


def _build_committed_curves(tally: Tally, grid: TimeGrid, progress: Progress) -> Curves:
    schedule, probabilities = progress.schedule, progress.probabilities
    indexes = grid.find_indexes(np.maximum(schedule.finish_at_s, tally.batch.now_s))
    yields = progress.estimate_job_yields()
    curve = tally.state.accepted_count + accumulate_curve(indexes, yields)
    return Curves(curve, curve, accumulate_curve(indexes, yields * (1 - probabilities)))


def _estimate_yields(
    tally: Tally, progress: Progress, priced: PricedPool, ranking: Ranking, finish_at_s: Floats
) -> Floats:
    """Return each candidate's expected updates: none if its gateway is silent or its farm has its share."""
    gateways = priced.pool.gateways
    yields = progress.estimate_yields(np.less(*ranking.finish_times))
    if not progress.is_live.all():
        yields *= progress.is_live[gateways]
    yields[tally.find_excess_jobs(np.maximum(tally.state.fleet.gateways.farm, 0)[gateways], finish_at_s)] = (
        0.0
    )
    return yields


def _find_max_price(
    progress: Progress, priced: PricedPool, ranking: Ranking, yields: Floats, target: Target
) -> float:
    """Return the lowest price up to which the candidates with `yields` fill the quota."""
    if yields.sum() <= target.quota or not len(rows := yields.nonzero()[0]):
        return math.inf
    local_at_s, offload_at_s = ranking.finish_times
    local_prices, offload_prices = priced.local_prices[rows], priced.offload_prices[rows]
    is_local = choose_modes(
        local_at_s[rows], offload_at_s[rows], local_prices < offload_prices, target.end_at_s
    )
    index = min(max(math.ceil(target.quota / progress.estimate_yields(is_local).mean()), 1), len(rows)) - 1
    return float(np.partition(np.where(is_local, local_prices, offload_prices), index)[index])

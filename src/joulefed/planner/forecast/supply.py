"""The partition's supply: the updates that its running jobs and its candidates can deliver by each time."""

import numpy as np

from joulefed.planner.forecast.curve import GRID_POINT_COUNT, TimeGrid, accumulate_curve
from joulefed.planner.forecast.progress import (
    Progress,
    estimate_pending_fractions,
    estimate_survival,
    simulate_jobs,
)
from joulefed.planner.greedy import Pool, Ranking
from joulefed.planner.history import JobSuccessRates, Statistics
from joulefed.planner.round_state import JobPhase, RoundState
from joulefed.planner.types import Floats, Mask, Records
from joulefed.protocol.outcomes import Mode

# Local training times vary, so this fraction is counted and the round does not wait for the slowest.
LOCAL_ON_TIME_PROBABILITY = 0.9
OUTAGE_PRIOR_ODDS = 0.001
OVERDUE_JOB_EVIDENCE = 2.0  # Log-likelihood ratio of an outage per overdue job of a silent farm.
# Reachability of the quorum is estimated from this prior, so a past period of loss cannot stop all rounds.
OPTIMISTIC_SURVIVAL = JobSuccessRates(0.9, 1.0, 0.9)
# Until a job has run, and once in this many rounds, the prior is that no job is lost.
PROBE_ROUND_COUNT = 16


class ExpectedUpdates:
    """A snapshot at `now_s`. Call `rank_pool` before reading the curves."""

    ranking: Ranking
    curve: Floats
    variance_curve: Floats
    reachable_count: float  # Updates by the deadline at optimistic survival.
    lossless_count: int  # The same if no further job is lost.

    def __init__(self, state: RoundState, grid: TimeGrid, pool: Pool, now_s: float) -> None:
        self._state, self._grid, self._pool, self.now_s = state, grid, pool, now_s
        evidence_at_s = state.stalls.get_evidence_time(now_s)
        progress = simulate_jobs(state, evidence_at_s)
        state.queues = progress.queues
        self._queues = progress.queues.copy()
        self._liveness = _estimate_farm_liveness(state, progress, evidence_at_s)[state.fleet.gateways.farm]
        job_liveness = self._liveness[progress.gateways]
        self.survival = estimate_survival(state, progress, state.statistics.survival, job_liveness > 0.5)
        optimistic = estimate_survival(
            state, progress, _get_optimistic_prior(state.statistics), job_liveness > 0.5
        )
        self._best_rate = max(self.survival.upload, self.survival.local, optimistic.upload, optimistic.local)

        offload_rates = np.where(progress.is_upload_due, 1.0, self.survival.upload) * self.survival.gateway
        rates = np.where(progress.is_local, self.survival.local, offload_rates)
        fractions = estimate_pending_fractions(state, progress, rates, evidence_at_s)
        weights = (
            rates * fractions * job_liveness * np.where(progress.is_local, LOCAL_ON_TIME_PROBABILITY, 1.0)
        )
        indexes = grid.find_indexes(np.maximum(progress.finish_at_s, now_s))
        self.committed_curve = state.accepted_count + accumulate_curve(indexes, weights)
        self._committed_variance_curve = accumulate_curve(indexes, weights * (1 - rates * fractions))
        # An uploaded job may only be delayed by the backhaul, so it counts as possible until the end.
        possible = np.where(
            progress.is_upload_due, state.jobs.status == JobPhase.RUNNING.value, fractions * self._best_rate
        )
        self._optimistic_count = state.accepted_count + float(possible.sum())

    def rank_pool(self, target_at_s: float) -> None:
        self.ranking = Ranking(self._pool, self._queues, self.now_s, target_at_s, self.survival.upload)
        local_at_s, offload_at_s = self.ranking.finish_times
        indexes = self._grid.find_indexes(np.minimum(local_at_s, offload_at_s))
        liveness, is_local = self._liveness[self._pool.gateways], local_at_s < offload_at_s
        local_counts = accumulate_curve(indexes, liveness * is_local)
        offload_counts = accumulate_curve(indexes, liveness) - local_counts
        local_rate, offload_rate = self.survival.local, self.survival.upload * self.survival.gateway
        self.curve = (
            self.committed_curve
            + LOCAL_ON_TIME_PROBABILITY * local_rate * local_counts
            + offload_rate * offload_counts
        )
        self.variance_curve = self._committed_variance_curve + local_rate * (1 - local_rate) * local_counts
        self.variance_curve += offload_rate * (1 - offload_rate) * offload_counts
        candidate_count = self._count_candidates(indexes < GRID_POINT_COUNT)
        self.reachable_count = self._optimistic_count + self._best_rate * candidate_count
        self.lossless_count = self._state.jobs.row_count - self._state.lost_count + candidate_count

    def estimate_yields(self, jobs: Records) -> Floats:
        """Return the expected number of updates from each of the new `jobs`."""
        local_rate, offload_rate = self.survival.local, self.survival.upload * self.survival.gateway
        return np.where(
            jobs["mode"] == Mode.LOCAL.value, LOCAL_ON_TIME_PROBABILITY * local_rate, offload_rate
        )

    def record_jobs(self, jobs: Records) -> None:
        indexes = self._grid.find_indexes(jobs["finish_at_s"])
        self.committed_curve = self.committed_curve + accumulate_curve(indexes, self.estimate_yields(jobs))

    def _count_candidates(self, is_in_time: Mask) -> int:
        """Count the sensors that finish in time, and those that repair could move to an unused slot."""
        fleet, pool = self._state.fleet, self._pool
        count = int(np.count_nonzero(is_in_time))
        if fleet.farms.gateways.shape[1] == 1:
            return count
        table = fleet.gateways
        has_slot = self.ranking.finish_times.offload_at_s < np.inf
        is_excess = ~is_in_time & (pool.offload_airtime_s < np.inf)
        free_counts = table.count_free_slots(np.arange(table.row_count))
        unused_counts = np.maximum(free_counts - np.bincount(pool.gateways, has_slot, table.row_count), 0)
        excess_counts = np.bincount(pool.gateways, is_excess, table.row_count)
        farms = np.maximum(table.farm, 0)
        return count + int(
            np.minimum(np.bincount(farms, unused_counts), np.bincount(farms, excess_counts)).sum()
        )


def _get_optimistic_prior(statistics: Statistics) -> JobSuccessRates:
    is_probe = statistics.survival == JobSuccessRates() or statistics.round_number % PROBE_ROUND_COUNT == 0
    return JobSuccessRates(1.0, 1.0, 1.0) if is_probe else OPTIMISTIC_SURVIVAL


def _estimate_farm_liveness(state: RoundState, progress: Progress, now_s: float) -> Floats:
    """Return the probability that each farm is connected, from the messages that it has failed to send.

    A last element, of 1, serves the undeclared gateways, whose farm is -1.
    """
    fleet, contact_at_s = state.fleet, state.farms.contact_at_s
    job_farms = fleet.gateways.farm[progress.gateways]
    is_missed = progress.is_overdue & (state.jobs.status == JobPhase.RUNNING.value)
    is_missed &= progress.finish_at_s > contact_at_s[job_farms]
    evidence = OVERDUE_JOB_EVIDENCE * np.bincount(job_farms, is_missed, fleet.farms.row_count)
    if window_s := state.arrivals.learned_window_s:
        silence_s = np.maximum(min(now_s - 1, state.spec.opened_at_s + window_s) - contact_at_s, 0)
        evidence = evidence + np.minimum(
            state.farms.known_count * silence_s / window_s, state.count_missing_sensors()
        )
    return np.append(1 / (1 + OUTAGE_PRIOR_ODDS * np.expm1(np.minimum(evidence, 30))), 1.0)

"""Base of the policies that collect check-ins and plan once, when the wake window ends."""

import math
from abc import abstractmethod

import numpy as np
from msgspec.structs import replace

from joulefed.planner.decisions import NO_JOBS, keep_best_jobs
from joulefed.planner.options import Options
from joulefed.planner.policies.base import Policy, Selection
from joulefed.planner.repair import repair_jobs
from joulefed.planner.round_state import CheckInBatch, RoundState
from joulefed.planner.tally import Tally
from joulefed.planner.types import Floats, Indexes, Mask, PartitionForecast, Records
from joulefed.protocol.outcomes import DecisionReason

OVER_SELECTION = 1.3
MIN_POLL_INTERVAL_S = 2.0
POLL_BACKOFF_FRACTION = 0.2  # Of the elapsed time, while the end of the window is unknown.
POLL_SPREAD_S = 1.0
MAX_WINDOW_FRACTION = 0.5  # Of the deadline: a longer wake window is not waited for.


class WindowedPolicy(Policy):
    """Partitions share `OVER_SELECTION * quorum` jobs in proportion to their candidates.

    The plan is postponed while the candidates cannot reach the quorum. Sensors that check in after the plan
    get the jobs for which there was no candidate.
    """

    def __init__(self, state: RoundState) -> None:
        super().__init__(state)
        self._is_candidate: Mask = np.zeros(state.sensors.row_count, bool)  # With a job or without.

    @abstractmethod
    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        """Return at most `job_count` jobs. Every sensor of `options` has a feasible option."""

    def repair_best_jobs(
        self, options: Options, priorities: Floats, prefers_local: Mask, job_count: int, now_s: float
    ) -> Records:
        """Repair the `job_count` jobs with the lowest `priorities`, and replace those that are dropped."""
        order, queues = priorities.argsort(kind="stable"), self.state.get_queues()
        selected_count = job_count
        while True:
            rows = order[:selected_count]
            jobs, _ = repair_jobs(
                options.select_rows(rows), prefers_local[rows], queues, now_s, self.state.limit_at_s
            )
            if len(jobs) >= job_count or selected_count >= len(order):
                return keep_best_jobs(jobs, jobs["finish_at_s"], job_count)
            selected_count += selected_count - len(jobs)  # The excess at least doubles.

    def load_declarations(self) -> None:
        self._is_candidate = np.pad(
            self._is_candidate, (0, self.state.sensors.row_count - len(self._is_candidate))
        )

    def record_batch(self, batch: CheckInBatch) -> None:
        is_eligible, sensors = self._find_eligible_sensors(batch.options), batch.options.sensors
        # The plan takes the gateways' capacity, which must not change the partitions' shares of it.
        self._is_candidate[sensors] = is_eligible | (
            self._is_candidate[sensors] & (self.state.jobs.row_count > 0)
        )

    def select_jobs(self, tally: Tally) -> Selection:
        state, spec, batch = self.state, self.state.spec, tally.batch
        elapsed_s = state.get_elapsed_time(batch.now_s)
        is_due = batch.arrivals.is_complete(elapsed_s) or elapsed_s >= self._get_max_window()
        if not (is_due or state.jobs.row_count):
            return self._postpone_plan(batch, DecisionReason.AWAITING_PLAN)
        dismissal = Selection(NO_JOBS, batch.options.reasons, np.full(len(batch.is_first), np.inf))
        if state.jobs.row_count >= OVER_SELECTION * spec.quorum:
            return dismissal
        own_count, has_binding_shares = self._count_reachable_jobs(tally)
        total_count = own_count + sum(peer.reachable_count for peer in tally.current_peers)
        if (
            total_count + tally.last_resort_count < spec.quorum
            and len(tally.current_peers) == len(tally.peers)
            and not state.jobs.row_count
        ):
            return self._postpone_plan(batch, DecisionReason.QUORUM_UNREACHABLE)
        job_count = math.ceil(OVER_SELECTION * spec.quorum * own_count / max(total_count, 1) - 1e-9)
        if (job_count := job_count - state.jobs.row_count) <= 0:
            return dismissal
        jobs, is_limited = self._choose_within_shares(tally, job_count, has_binding_shares)
        if is_limited and len(jobs) < job_count:  # A farm's share is lifted if no other farm wakes.
            return self._postpone_plan(batch, DecisionReason.AWAITING_PLAN)._replace(jobs=jobs)
        return dismissal._replace(jobs=jobs)

    def build_partition_forecast(self, tally: Tally) -> PartitionForecast:
        return replace(tally.build_partition_forecast(), reachable_count=self._count_reachable_jobs(tally)[0])

    def _get_max_window(self) -> float:
        return MAX_WINDOW_FRACTION * self.state.spec.settings.deadline_s

    def _find_eligible_sensors(self, options: Options) -> Mask:
        return options.is_feasible if self.allows_offload else options.local_airtime_s < np.inf

    def _count_reachable_jobs(self, tally: Tally) -> tuple[int, bool]:
        """Return how many candidates could have a job within capacity, and whether shares limit them."""
        state, options = self.state, tally.batch.options
        is_candidate, can_train = self._is_candidate.copy(), state.sensors.can_train.copy()
        is_candidate[options.sensors] |= self._find_eligible_sensors(options)
        can_train[options.sensors] = options.local_airtime_s < np.inf
        sensors = (is_candidate & (state.sensors.job_index < 0)).nonzero()[0]
        counts = state.farm_job_counts + state.fleet.count_possible_jobs(sensors, can_train[sensors])
        shared_count = int(np.minimum(counts, tally.farm_share).sum())
        # Unlike the tally, this counts the candidates that the plan has dismissed.
        total_count = shared_count + sum(peer.reachable_count for peer in tally.current_peers)
        if shared_count < counts.sum() and (
            total_count >= OVER_SELECTION * state.spec.quorum
            or tally.has_binding_shares
            or self._awaits_partition(tally)
        ):
            return shared_count, True
        return int(counts.sum()), False

    def _awaits_partition(self, tally: Tally) -> bool:
        """Return whether the farms of another partition have yet to wake, and are still waited for."""
        return self.state.get_elapsed_time(tally.batch.now_s) < self._get_max_window() and any(
            peer.farm_count and not (peer.round_id == self.state.spec.round_id and peer.arrived_count)
            for peer in tally.peers
        )

    def _choose_within_shares(self, tally: Tally, job_count: int, is_binding: bool) -> tuple[Records, bool]:
        """Return the jobs, and whether a farm's share limited them."""
        options, farms, is_limited = self._gather_options(tally), self.state.fleet.sensors.farm, False
        while len(options.sensors):
            jobs = self.choose_jobs(options, job_count, tally.batch.now_s)
            excess = tally.find_excess_jobs(farms[jobs["sensor"]], jobs["finish_at_s"])
            if not (len(excess) and is_binding):
                return jobs, is_limited
            is_kept = ~np.isin(farms[options.sensors], farms[jobs["sensor"][excess]])
            is_kept |= np.isin(options.sensors, np.delete(jobs["sensor"], excess))
            options, is_limited = options.select_rows(is_kept.nonzero()[0]), True
        return NO_JOBS, is_limited

    def _gather_options(self, tally: Tally) -> Options:
        """Return the options of the batch and, for the first plan, of all other waiting sensors."""
        state, batch = self.state, tally.batch
        options = batch.options.select_rows(state.find_jobless_rows(batch.options))
        if not state.jobs.row_count:
            sensors: Indexes = tally.waiting.sensors[: len(tally.waiting.sensors) - len(options.sensors)]
            others = state.build_options(
                state.ledger.get_balances(sensors, batch.now_s), batch.liveness, batch.now_s
            )
            options = Options._make(np.concatenate(pair) for pair in zip(options, others, strict=True))
        return options.select_rows(self._find_eligible_sensors(options).nonzero()[0])

    def _postpone_plan(self, batch: CheckInBatch, reason: DecisionReason) -> Selection:
        state, options, now_s = self.state, batch.options, batch.now_s
        elapsed_s = state.get_elapsed_time(now_s)
        wait_s = min(batch.arrivals.learned_window_s or 0.0, self._get_max_window()) - elapsed_s
        if wait_s <= 0:
            is_overdue = batch.arrivals.learned_window_s is not None
            wait_s = max(MIN_POLL_INTERVAL_S, POLL_BACKOFF_FRACTION * (-wait_s if is_overdue else elapsed_s))
        # Short uploads are served first, so their sensors poll first.
        spread_s = np.minimum(options.offload_airtime_s.min(axis=1) / 4, POLL_SPREAD_S)
        is_waiting = self._find_eligible_sensors(options)
        polls_again = is_waiting & (now_s + wait_s < state.limit_at_s)
        poll_at_s = np.where(polls_again, now_s + wait_s + spread_s, np.inf)
        return Selection(NO_JOBS, np.where(is_waiting, reason.value, options.reasons), poll_at_s)

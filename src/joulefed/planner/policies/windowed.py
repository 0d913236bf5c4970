"""Base of the policies that collect check-ins and plan once, when the wake window ends."""

import math
from abc import abstractmethod
from collections.abc import Sequence
from typing import ClassVar

import numpy as np

from joulefed.planner.budget import LedgerUpdate
from joulefed.planner.decisions import NO_JOBS, keep_earliest_jobs
from joulefed.planner.options import Options
from joulefed.planner.policies.base import Policy, Selection
from joulefed.planner.repair import repair_jobs
from joulefed.planner.round_state import RoundState
from joulefed.planner.table import Table
from joulefed.planner.types import Floats, Mask, PartitionForecast, Records
from joulefed.protocol.outcomes import DecisionReason

OVER_SELECTION = 1.3
MIN_POLL_INTERVAL_S = 2.0
POLL_BACKOFF_FRACTION = 0.2  # Of the elapsed time, while the end of the window is unknown.
POLL_SPREAD_S = 1.0
MAX_WINDOW_FRACTION = 0.5  # Of the deadline: a longer wake window is not waited for.


class Candidates(Table):
    """Sensors that wait for the plan."""

    COLUMNS: ClassVar = {"can_train": ("?", False), "is_waiting": ("?", False)}
    can_train: Mask
    is_waiting: Mask


class WindowedPolicy(Policy):
    """Partitions share `OVER_SELECTION * quorum` jobs in proportion to their candidates.

    The plan is postponed while the candidates cannot reach the quorum. Sensors that check in after the plan
    get the jobs for which there was no candidate.
    """

    allows_offload = True

    def __init__(self, state: RoundState) -> None:
        super().__init__(state)
        self._candidates = Candidates()
        self._dismissed_count = 0
        self._waiting_job_count: int | None = 0

    @abstractmethod
    def choose_jobs(self, options: Options, job_count: int, now_s: float) -> Records:
        """Return at most `job_count` jobs. Every sensor of `options` has a feasible option."""

    def repair_best_jobs(
        self, options: Options, priorities: Floats, prefers_local: Mask, job_count: int, now_s: float
    ) -> Records:
        """Repair the `job_count` jobs with the lowest `priorities`, and replace those that are dropped."""
        order, state = priorities.argsort(kind="stable"), self.state
        selected_count = job_count
        while True:
            rows = order[:selected_count]
            jobs = repair_jobs(
                options.select_rows(rows), prefers_local[rows], state.queues, now_s, state.limit_at_s
            )
            if len(jobs) >= job_count or selected_count >= len(order):
                return keep_earliest_jobs(jobs, job_count)
            selected_count += selected_count - len(jobs)  # The excess at least doubles.

    def observe_check_ins(self, update: LedgerUpdate, options: Options, is_first: Mask, now_s: float) -> None:
        candidates, can_train = self._candidates, options.local_airtime_s < np.inf
        candidates.ensure_rows(self.state.sensors.row_count)
        is_waiting = options.is_feasible if self.allows_offload else can_train
        if self.state.jobs.row_count:
            is_waiting = is_waiting & (is_first | candidates.is_waiting[options.sensors])
        if (candidates.is_waiting[options.sensors] != is_waiting).any():
            self._waiting_job_count = None
        candidates.is_waiting[options.sensors] = is_waiting
        candidates.can_train[options.sensors] = can_train

    def select_jobs(self, options: Options, now_s: float, peers: Sequence[PartitionForecast]) -> Selection:
        state, spec = self.state, self.state.spec
        elapsed_s = state.get_elapsed_time(now_s)
        is_due = state.arrivals.is_complete(elapsed_s) or elapsed_s >= self._get_max_window()
        if not (is_due or state.jobs.row_count):
            return self._postpone_plan(options, DecisionReason.AWAITING_PLAN, now_s)
        own_count = self._count_reachable_jobs()
        current_peers = [peer for peer in peers if peer.round_id == spec.round_id]
        total_count = own_count + sum(peer.reachable_count for peer in current_peers)
        if total_count < spec.quorum and len(current_peers) == len(peers) and not state.jobs.row_count:
            return self._postpone_plan(options, DecisionReason.QUORUM_UNREACHABLE, now_s)
        share = math.ceil(OVER_SELECTION * spec.quorum * own_count / max(total_count, 1) - 1e-9)
        jobs = NO_JOBS
        if share > state.jobs.row_count and self._waiting_job_count:
            jobs = self.choose_jobs(self._gather_options(options, now_s), share - state.jobs.row_count, now_s)
        return Selection(jobs, options.reasons, np.full(len(options.sensors), np.inf))

    def record_decisions(self, decisions: Records, jobs: Records) -> None:
        if self.state.jobs.row_count and self._waiting_job_count != 0:
            self._candidates.is_waiting[jobs["sensor"]] = False
            self._dismissed_count += self._count_waiting_jobs()
            self._candidates.is_waiting[:] = False
            self._waiting_job_count = 0

    def get_outlook(self, now_s: float) -> PartitionForecast:
        state = self.state
        reachable_count = float(self._count_reachable_jobs())
        return PartitionForecast(
            state.spec.round_id, state.accepted_count, reachable_count, has_forecast=True
        )

    def end_round(self, now_s: float) -> None:
        statistics = self.state.statistics
        statistics.reachable_count = statistics.sustainable_count = (
            self._count_reachable_jobs() / OVER_SELECTION
        )

    def _get_max_window(self) -> float:
        return MAX_WINDOW_FRACTION * self.state.spec.settings.deadline_s

    def _count_reachable_jobs(self) -> int:
        if self._waiting_job_count is None:
            self._waiting_job_count = self._count_waiting_jobs()
        return self.state.jobs.row_count + self._dismissed_count + self._waiting_job_count

    def _count_waiting_jobs(self) -> int:
        """Return how many waiting sensors could have a job, given each farm's free capacity."""
        candidates = self._candidates
        offload_only = (candidates.is_waiting & ~candidates.can_train).nonzero()[0]
        local_count = int(np.count_nonzero(candidates.is_waiting)) - len(offload_only)
        return local_count + self.state.fleet.count_possible_offloads(offload_only)

    def _gather_options(self, batch: Options, now_s: float) -> Options:
        """Return the options of all waiting sensors. The ledger does not hold the reports of `batch` yet."""
        is_other = self._candidates.is_waiting.copy()
        is_other[batch.sensors] = False
        others = self.state.build_options(self.state.ledger.get_balances(is_other.nonzero()[0], now_s), now_s)
        options = Options._make(np.concatenate(pair) for pair in zip(batch, others, strict=True))
        is_feasible = options.is_feasible if self.allows_offload else options.local_airtime_s < np.inf
        return options.select_rows((is_feasible & self._candidates.is_waiting[options.sensors]).nonzero()[0])

    def _postpone_plan(self, options: Options, reason: DecisionReason, now_s: float) -> Selection:
        state = self.state
        elapsed_s = state.get_elapsed_time(now_s)
        wait_s = min(state.arrivals.learned_window_s or 0.0, self._get_max_window()) - elapsed_s
        if wait_s <= 0:
            is_overdue = state.arrivals.learned_window_s is not None
            wait_s = max(MIN_POLL_INTERVAL_S, POLL_BACKOFF_FRACTION * (-wait_s if is_overdue else elapsed_s))
        # Short uploads are served first, so their sensors poll first.
        spread_s = np.minimum(options.offload_airtime_s.min(axis=1) / 4, POLL_SPREAD_S)
        is_waiting = self._candidates.is_waiting[options.sensors]
        polls_again = is_waiting & (now_s + wait_s < state.limit_at_s)
        poll_at_s = np.where(polls_again, now_s + wait_s + spread_s, np.inf)
        return Selection(NO_JOBS, np.where(is_waiting, reason.value, options.reasons), poll_at_s)

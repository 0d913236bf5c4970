"""`incremental`: greedy and repair on each batch of check-ins, against a forecast of the whole round."""

from collections.abc import Sequence

import numpy as np

from joulefed.planner.budget import LedgerUpdate
from joulefed.planner.decisions import NO_JOBS, keep_earliest_jobs
from joulefed.planner.forecast.backhaul import store_backhaul_estimates
from joulefed.planner.forecast.next_round import forecast_next_round
from joulefed.planner.forecast.progress import simulate_jobs, store_survival
from joulefed.planner.forecast.round_forecast import RoundForecast
from joulefed.planner.forecast.supply import ExpectedUpdates
from joulefed.planner.forecast.target import Target
from joulefed.planner.greedy import FinishTimes, Ranking
from joulefed.planner.options import Options
from joulefed.planner.policies.base import Policy, Selection
from joulefed.planner.repair import repair_jobs
from joulefed.planner.round_state import RoundState
from joulefed.planner.standby import schedule_polls
from joulefed.planner.types import Mask, PartitionForecast, Records
from joulefed.protocol.outcomes import DecisionReason

# Airtime on an idle channel is otherwise lost, so there a sensor ranks as if its airtime were this fraction.
IDLE_PRIORITY_SCALE = 0.65
BUSY_BACKLOG_S = 2.0  # The bonus falls linearly to none at this backlog.
# An assignment cannot be undone, so an offload that ranks within this fraction of its slack before the
# target waits on standby until the target is better known.
DEFERRAL_FRACTION = 0.2
DEFERRAL_LEAD_S = 5.0
SAFE_DURATION_FRACTION = 0.8  # Of the round's likely duration.


class IncrementalPolicy(Policy):
    """Admits a job that finishes by the target time behind all better sensors, present or to come."""

    def __init__(self, state: RoundState) -> None:
        super().__init__(state)
        self._forecast = RoundForecast(state)

    def observe_check_ins(self, update: LedgerUpdate, options: Options, is_first: Mask, now_s: float) -> None:
        self._forecast.drains.record_reports(update)
        self._forecast.record_check_ins(options, is_first, now_s)

    def select_jobs(self, options: Options, now_s: float, peers: Sequence[PartitionForecast]) -> Selection:
        state = self.state
        reasons, poll_at_s = options.reasons.copy(), np.full(len(options.sensors), np.inf)
        rows = (options.is_feasible & (state.sensors.job_index[options.sensors] < 0)).nonzero()[0]
        if not len(rows):
            return Selection(NO_JOBS, reasons, poll_at_s)
        if len(rows) < len(reasons):
            options = options.select_rows(rows)
        supply, target = self._forecast.update_target(now_s, peers)
        local_at_s, offload_at_s = self._rank_check_ins(options, supply.ranking, now_s)
        jobs = NO_JOBS
        if target.is_reachable and target.quota > 0:
            jobs = self._admit_jobs(options, FinishTimes(local_at_s, offload_at_s), supply, target, now_s)
        times = FinishTimes(local_at_s, offload_at_s.min(axis=1))
        poll_at_s[rows] = schedule_polls(state, options, times, target, now_s)
        if target.is_reachable:
            reasons[poll_at_s < np.inf] = DecisionReason.STANDBY.value
        else:
            reasons[rows] = DecisionReason.QUORUM_UNREACHABLE.value
        return Selection(jobs, reasons, poll_at_s)

    def record_decisions(self, decisions: Records, jobs: Records) -> None:
        self._forecast.record_decisions(decisions, jobs)

    def get_outlook(self, now_s: float) -> PartitionForecast:
        return self._forecast.build_outlook(now_s)

    def end_round(self, now_s: float) -> None:
        state, settings = self.state, self.state.spec.settings
        progress = simulate_jobs(state, now_s)
        store_survival(state, progress)
        store_backhaul_estimates(state, progress)
        self._forecast.drains.store_rates()
        statistics = state.statistics
        statistics.reachable_count, statistics.sustainable_count = None, 0.0
        if settings.lowest_quorum < settings.quorum:
            statistics.reachable_count, statistics.sustainable_count = forecast_next_round(
                state, self._forecast.sensors, now_s
            )

    def _rank_check_ins(self, options: Options, ranking: Ranking, now_s: float) -> FinishTimes:
        """Return the finish times of local jobs, of shape (n,), and of offloads, of shape (n, slot_count)."""
        slot_count = options.gateways.shape[1]
        gateways = np.maximum(options.gateways.ravel(), 0)
        backlog_s = self.state.queues.estimate_backlog(gateways, now_s)
        scales = IDLE_PRIORITY_SCALE + (1 - IDLE_PRIORITY_SCALE) * np.minimum(backlog_s / BUSY_BACKLOG_S, 1.0)
        candidates, sensors = self._forecast.candidates, options.sensors.repeat(slot_count)
        scales *= candidates.priority_scale[sensors]
        pool = candidates.build_pool(self.state, sensors, np.full(len(sensors), now_s), scales)
        pool = pool._replace(gateways=gateways, offload_airtime_s=options.offload_airtime_s.ravel())
        local_at_s, offload_at_s = ranking.estimate_finish_times(pool)
        return FinishTimes(
            local_at_s.reshape(-1, slot_count).min(axis=1), offload_at_s.reshape(-1, slot_count)
        )

    def _admit_jobs(
        self, options: Options, times: FinishTimes, supply: ExpectedUpdates, target: Target, now_s: float
    ) -> Records:
        queues, gateways = self.state.queues, options.gateways
        duration_s = options.offload_airtime_s + queues.service_s[gateways] + queues.delivery_s[gateways]
        slack_s = np.maximum(target.at_s - now_s - DEFERRAL_LEAD_S - duration_s, 0.0)
        can_offload = times.offload_at_s <= target.at_s - DEFERRAL_FRACTION * slack_s
        can_train = times.local_at_s <= target.at_s
        rows = (can_train | can_offload.any(axis=1)).nonzero()[0]
        if not len(rows):
            return NO_JOBS
        # The cheaper mode is preferred if both are sure to be in time, and otherwise the faster.
        offload_at_s, opened_at_s = times.offload_at_s.min(axis=1), self.state.spec.opened_at_s
        sure_at_s = opened_at_s + SAFE_DURATION_FRACTION * (target.likely_at_s - opened_at_s)
        prefers_local = np.where(
            np.maximum(times.local_at_s, offload_at_s) <= sure_at_s,
            options.local_j < np.where(can_offload, options.offload_j, np.inf).min(axis=1),
            times.local_at_s < offload_at_s,
        )
        options = options._replace(
            local_airtime_s=np.where(can_train, options.local_airtime_s, np.inf),
            offload_airtime_s=np.where(can_offload, options.offload_airtime_s, np.inf),
        )
        jobs = repair_jobs(
            options.select_rows(rows), prefers_local[rows], self.state.queues, now_s, target.at_s
        )
        yields = supply.estimate_yields(jobs)
        if yields.sum() > target.quota:
            jobs = keep_earliest_jobs(jobs, int(np.ceil(target.quota / yields.mean())))
        jobs["reason"] = self._forecast.candidates.job_reason[jobs["sensor"]]
        return jobs

"""The planner of one partition: the only entry point for the coordinator and the simulator."""

from collections.abc import Mapping, Sequence
from typing import ClassVar, NamedTuple, Self

import numpy as np

from joulefed.planner.arrays import match_keys
from joulefed.planner.arrivals import extend_window_history
from joulefed.planner.budget import Ledger, LedgerUpdate
from joulefed.planner.checkpoint import decode_checkpoint, encode_checkpoint
from joulefed.planner.costs import compute_costs
from joulefed.planner.decisions import NO_JOBS, build_sit_outs, overwrite_decisions
from joulefed.planner.fleet import DeclaredFleet
from joulefed.planner.history import SensorHistory, Statistics
from joulefed.planner.options import Options
from joulefed.planner.policies.base import Policy
from joulefed.planner.policies.batch import BatchPolicy
from joulefed.planner.policies.greedy import GreedyPolicy
from joulefed.planner.policies.incremental import IncrementalPolicy
from joulefed.planner.policies.local_only import FedCsPolicy, RandomPolicy
from joulefed.planner.round_state import JobPhase, RoundState
from joulefed.planner.table import Table
from joulefed.planner.types import (
    Explanation,
    Floats,
    Indexes,
    PartitionForecast,
    Plan,
    Records,
    Reports,
    RoundSpec,
)
from joulefed.protocol.outcomes import DecisionReason, PolicyName


class _Observation(NamedTuple):
    update: LedgerUpdate
    options: Options | None  # None between rounds.
    now_s: float


class Planner:
    """`build_plan` proposes and `apply_plan` commits. Replay calls every mutator, but not `build_plan`."""

    POLICIES: ClassVar[Mapping[PolicyName, type[Policy]]] = {
        PolicyName.INCREMENTAL: IncrementalPolicy,
        PolicyName.BATCH: BatchPolicy,
        PolicyName.RANDOM: RandomPolicy,
        PolicyName.FEDCS: FedCsPolicy,
        PolicyName.GREEDY: GreedyPolicy,
    }

    def __init__(self, seed: int = 0) -> None:
        self.fleet = DeclaredFleet()
        self.ledger = Ledger(self.fleet)
        self._history = SensorHistory()
        self._statistics = Statistics(seed)
        self._policy: Policy | None = None
        self._observation: _Observation | None = None  # Lets `apply_plan` reuse the work of `build_plan`.

    @property
    def round_state(self) -> RoundState | None:
        return self._policy.state if self._policy else None

    def declare_gateways(self, gateways: Records) -> None:
        """Insert or replace `gateways` (GATEWAY_DTYPE)."""
        self._observation = None
        self.fleet.declare_gateways(gateways)
        if self.round_state:
            self.round_state.load_declarations()

    def declare_sensors(self, sensors: Records) -> None:
        """Insert or replace `sensors` (SENSOR_DTYPE). A sensor is declared before its first report."""
        self._observation = None
        old_count = self.fleet.sensors.row_count
        self.fleet.declare_sensors(sensors)
        sensor_count = self.fleet.sensors.row_count
        self.ledger.reports.ensure_rows(sensor_count)
        self._history.ensure_rows(sensor_count)
        self._history.seen_round_number[old_count:] = self._statistics.round_number
        self._history.served_round_number[old_count:] = self._statistics.round_number
        if self.round_state:
            self.round_state.load_declarations()

    def open_round(self, spec: RoundSpec) -> None:
        self._observation = None
        statistics, arrival_s = self._statistics, self._history.arrival_s
        arrival_times_s = arrival_s[arrival_s < spec.settings.period_s]
        statistics.wake_windows_s = extend_window_history(statistics.wake_windows_s, arrival_times_s)
        arrival_s[:] = np.inf
        statistics.round_number += 1
        statistics.round_id, statistics.opened_at_s = spec.round_id, float(spec.opened_at_s)
        self.ledger.record_round(spec)
        gateways = self.fleet.gateways
        gateways.previous_job_count[:] = gateways.job_count
        gateways.job_count[:] = 0
        state = RoundState(spec, self.fleet, self.ledger, self._history, self._statistics)
        self._policy = self.POLICIES[spec.settings.policy](state)

    def end_round(self, is_published: bool, now_s: float) -> None:
        """Learn from the round, which closed at `now_s`. Does nothing between rounds."""
        if self._policy is None:
            return
        state, history, jobs = self._policy.state, self._history, self._policy.state.jobs
        self._policy.end_round(now_s)
        if is_published:
            self._statistics.close_delay_s = float(state.get_elapsed_time(now_s))
            served = jobs.decisions["sensor"][jobs.status == JobPhase.ACCEPTED.value]
            history.served_round_number[served] = self._statistics.round_number
        for reason in (DecisionReason.STANDBY, DecisionReason.AWAITING_PLAN):
            history.reason[history.reason == reason.value] = DecisionReason.NOT_NEEDED.value
        self._policy = self._observation = None

    def build_plan(
        self, reports: Reports, now_s: float, peers: Sequence[PartitionForecast] = (), *, is_open: bool = True
    ) -> Plan:
        """Decide on `reports`. No budget, job or capacity changes, so the plan may be discarded.

        `peers` holds the other partitions' latest outlooks. `is_open=False` assigns nothing.
        """
        update, options, _ = self._observe_reports(reports, now_s)
        sensors, budget_j = update.balances.sensors, update.balances.budget_j
        if self._policy is None or options is None or not is_open:
            return Plan(
                NO_JOBS, build_sit_outs(sensors, budget_j, DecisionReason.ROUND_NOT_OPEN.value, np.inf)
            )
        state = self._policy.state
        jobs, reasons, poll_at_s = self._policy.select_jobs(options, now_s, peers)
        decisions = build_sit_outs(sensors, budget_j, reasons, poll_at_s)
        if len(jobs):
            rows, job_rows = match_keys(sensors, jobs["sensor"])
            overwrite_decisions(decisions, rows, jobs.take(job_rows))
        job_indexes = state.sensors.job_index[sensors]
        if len(rows := (job_indexes >= 0).nonzero()[0]):
            overwrite_decisions(decisions, rows, state.jobs.decisions.take(job_indexes[rows]))
        return Plan(jobs, decisions)

    def apply_plan(self, reports: Reports, plan: Plan, now_s: float) -> None:
        update = self._observe_reports(reports, now_s).update
        self._observation = None
        self.ledger.apply_update(update)
        history, sensors = self._history, update.balances.sensors
        history.seen_round_number[sensors] = self._statistics.round_number
        if self._statistics.opened_at_s is not None:
            elapsed_s = max(now_s - self._statistics.opened_at_s, 0.0)
            history.arrival_s[sensors] = np.minimum(history.arrival_s[sensors], elapsed_s)
        # A poll after the round has closed does not replace the explanation of that round's decision.
        is_repeated = history.decided_round_id[sensors] == self._statistics.round_id
        is_closed = plan.decisions["reason"] == DecisionReason.ROUND_NOT_OPEN.value
        self._record_explanations(plan.decisions.compress(~(is_repeated & is_closed)))
        if self._policy:
            if len(plan.assignments):
                self._policy.state.record_jobs(plan.assignments, now_s)
                self._record_explanations(plan.assignments)
            self._policy.record_decisions(plan.decisions, plan.assignments)

    def record_updates(self, sensors: Indexes, now_s: float) -> None:
        """Record that the open round has accepted the updates of `sensors`."""
        if self.round_state and len(sensors):
            self.round_state.end_jobs(sensors, JobPhase.ACCEPTED, now_s)

    def record_lost_jobs(self, sensors: Indexes, now_s: float) -> None:
        """Record that the jobs of `sensors` will yield no update. Their energy and slots stay charged."""
        if self.round_state and len(sensors):
            self.round_state.end_jobs(sensors, JobPhase.LOST, now_s)

    def get_job_gateways(self, sensors: Indexes) -> Indexes:
        """Return the gateway of each sensor's job in the open round; -1 without a job."""
        gateways = np.full(len(sensors), -1)
        if state := self.round_state:
            indexes = state.sensors.job_index[sensors]
            gateways[indexes >= 0] = state.jobs.decisions["gateway"][indexes[indexes >= 0]]
        return gateways

    def get_outlook(self, now_s: float) -> PartitionForecast:
        if self._policy:
            return self._policy.get_outlook(now_s)
        count = self._statistics.reachable_count
        return PartitionForecast(
            self._statistics.round_id,
            reachable_count=count or 0.0,
            has_forecast=count is not None,
            sustainable_count=self._statistics.sustainable_count,
            sensor_count=self.fleet.sensors.row_count,
        )

    def explain_sensor(self, sensor: int, now_s: float) -> Explanation:
        balances, history = self.ledger.get_balances(np.array([sensor]), now_s), self._history
        costs = compute_costs(self.fleet, balances)
        has_link = costs.local_j.min() < np.inf
        return Explanation(
            round_id=int(history.decided_round_id[sensor]),
            reported_j=float(self.ledger.reports.energy_j[sensor]),
            report_age_s=float(now_s - balances.measured_at_s[0]),
            budget_j=float(balances.budget_j[0]),
            local_j=float(costs.local_j.min()) if has_link else None,
            offload_j=float(costs.offload_j.min()) if has_link else None,
            mode=int(history.mode[sensor]),
            reason=int(history.reason[sensor]),
            gateway=int(history.gateway[sensor]),
        )

    def get_gateway_job_counts(self) -> Indexes:
        """Return each gateway's number of offloads in the current or last round."""
        table = self.fleet.gateways
        return table.job_count[: table.row_count if table.farm[-1] >= 0 else 0].copy()

    def get_budgets(self, now_s: float) -> Floats:
        """Return every sensor's budget before the reserve is subtracted; NaN without a report."""
        return self.ledger.get_balances(np.arange(self.fleet.sensors.row_count), now_s).budget_j

    def export_state(self) -> bytes:
        """Return a checkpoint. It omits the open round, so call this between rounds."""
        return encode_checkpoint(self._statistics, self._get_tables())

    @classmethod
    def import_state(cls, data: bytes) -> Self:
        planner = cls()
        planner._statistics = decode_checkpoint(data, planner._get_tables())
        return planner

    def _get_tables(self) -> dict[str, Table]:
        return {
            "sensors": self.fleet.sensors,
            "gateways": self.fleet.gateways,
            "farms": self.fleet.farms,
            "reports": self.ledger.reports,
            "expiries": self.ledger.expiries,
            "history": self._history,
        }

    def _observe_reports(self, reports: Reports, now_s: float) -> _Observation:
        cached = self._observation
        if cached and cached.now_s == now_s and _are_equal(cached.update.reports, reports):
            return cached
        update, options = self.ledger.build_update(reports, now_s), None
        if self._policy:
            state = self._policy.state
            options = state.build_options(update.balances, now_s)
            self._policy.observe_check_ins(
                update, options, state.record_arrivals(options.sensors, now_s), now_s
            )
        self._observation = _Observation(update, options, now_s)
        return self._observation

    def _record_explanations(self, decisions: Records) -> None:
        history, sensors = self._history, decisions["sensor"].copy()
        history.decided_round_id[sensors] = self._statistics.round_id
        history.mode[sensors] = decisions["mode"]
        history.reason[sensors] = decisions["reason"]
        history.gateway[sensors] = decisions["gateway"]


def _are_equal(left: Reports, right: Reports) -> bool:
    return left is right or (
        left.rows.tobytes() == right.rows.tobytes() and np.array_equal(left.goodput_bps, right.goodput_bps)
    )
